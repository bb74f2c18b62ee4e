#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/bytes.h"
#include "channel/frame.h"
#include "hypervisor/vcpu.h"

namespace cutover {

// Who is told when an operation ends. The stream only stores it.
struct Caller {
  enum class Kind : uint64_t { kProgram, kApi, kRebind, kSignal };

  Cookie cookie{};
  Kind kind = Kind::kProgram;
};

struct LoggedOperation {
  Caller caller;
  Operation operation;
};

// The operations of one stream that are not yet acknowledged, with a cursor between those that have
// been transmitted and those that have not. Payloads are kept apart, so that an acknowledgment
// reads only adjacent records.
class SendLog {
 public:
  // A position, counted from the oldest operation and from its payload.
  struct Cursor {
    uint32_t count = 0;
    uint32_t payload_offset = 0;

    uint32_t GetSizeBytes() const {
      return (count * uint32_t{sizeof(LoggedOperation)}) + payload_offset;
    }
    void Advance(const Operation& operation) {
      ++count;
      payload_offset += static_cast<uint32_t>(operation.GetPayloadBytes());
    }
  };

  bool IsEmpty() const { return records_.IsEmpty(); }
  uint32_t GetSizeBytes() const { return records_.GetSize() + payloads_.GetSize(); }
  uint32_t GetUntransmittedBytes() const { return GetSizeBytes() - transmitted_.GetSizeBytes(); }
  // The data that the results of its reads will have.
  uint32_t GetReadBytes() const { return read_bytes_; }
  // What the transmitted operations take of the stream's window.
  uint32_t GetWindowUsedBytes() const { return window_used_bytes_; }
  // The part of that for their results.
  uint32_t GetTransmittedReadBytes() const {
    return window_used_bytes_ - (transmitted_.count * uint32_t{sizeof(Operation)}) -
           transmitted_.payload_offset;
  }
  Sequence GetAcknowledged() const { return acknowledged_; }
  Sequence GetLastTransmitted() const { return acknowledged_ + transmitted_.count; }
  Sequence GetLastAppended() const { return acknowledged_ + GetCount(); }
  bool HasTransmitted() const { return transmitted_.count > 0; }

  // From the oldest on. Valid until the log is changed.
  std::span<const LoggedOperation> GetOperations() const {
    return {reinterpret_cast<const LoggedOperation*>(records_.GetBytes().data()), GetCount()};
  }

  bool CanTransmit(uint32_t window_bytes) const {
    return transmitted_.count < GetCount() && window_used_bytes_ < window_bytes;
  }

  uint64_t GetMemoryBytes() const { return records_.GetCapacity() + payloads_.GetCapacity(); }
  // What appending an operation with `payload_bytes` would allocate.
  size_t GetGrowthBytes(size_t payload_bytes) const {
    return records_.GetGrowthBytes(sizeof(LoggedOperation)) +
           payloads_.GetGrowthBytes(payload_bytes);
  }
  void Append(const Caller& caller, const Operation& operation, ByteSpan payload);

  // Appends the next operations to `packet` while they fit the window and `max_packet_bytes`.
  // Returns how many.
  uint16_t Transmit(ByteQueue& packet, size_t max_packet_bytes, uint32_t window_bytes);

  // As Transmit, for the transmitted operations in `range`. `cursor` must not be past the range's
  // start, and is left after the last operation that was appended.
  uint16_t Retransmit(Cursor& cursor, SequenceRange range, ByteQueue& packet,
                      size_t max_packet_bytes) const;

  // The last transmitted operation that starts in the first `size_bytes` of the window.
  Sequence FindLastWithin(uint32_t size_bytes) const;

  // Makes every operation untransmitted.
  void Rewind() {
    transmitted_ = {};
    window_used_bytes_ = 0;
  }

  // Removes the oldest `count` operations, which must exist.
  void RemoveOldest(uint32_t count);

  // They load the memory that an acknowledgment and Transmit will touch first.
  void PrefetchOldest() const;
  void PrefetchUntransmitted() const;

  // An export holds each operation above `sequence`, followed by its payload.
  uint32_t GetExportBytes(Sequence sequence) const;
  // Stops once it has appended `max_bytes` or more. Returns the `sequence` for the next export.
  Sequence Export(Sequence sequence, std::string& output, uint64_t max_bytes = UINT64_MAX) const;

  // Follows another log: drops operations up to `acknowledged`, then appends `records`. Returns
  // false if they are malformed.
  bool Import(Sequence acknowledged, ByteSpan records);

 private:
  uint32_t GetCount() const { return records_.GetSize() / sizeof(LoggedOperation); }
  const Operation& GetOperationAt(const Cursor& cursor) const {
    return GetOperations()[cursor.count].operation;
  }
  // Moves `cursor` forward until it is past the operations up to `sequence`.
  void SeekPast(Cursor& cursor, Sequence sequence) const;
  // Appends operations from `cursor` to `packet` and advances it, while they are among the first
  // `end_count`, fit the packet, and have used less than `window_bytes`. Returns what they used.
  uint32_t CopyOperations(Cursor& cursor, uint32_t end_count, uint32_t window_bytes,
                          ByteQueue& packet, size_t max_packet_bytes) const;

  ByteQueue records_;
  ByteQueue payloads_;
  Sequence acknowledged_ = 0;
  Cursor transmitted_;
  uint32_t window_used_bytes_ = 0;
  uint32_t read_bytes_ = 0;
};

}  // namespace cutover

#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "channel/frame.h"
#include "channel/packet_hole.h"
#include "hypervisor/guest_memory.h"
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
// reads only adjacent records. A large one has a buffer of its own, which packets share, so the log
// copies it only once.
class SendLog {
 public:
  static constexpr size_t kMinSharedPayloadBytes = 2048;

  // A position, counted from the oldest operation and from its payload.
  struct Cursor {
    uint32_t count = 0;
    uint32_t payload_offset = 0;
    // The shared payloads among those before it.
    uint32_t shared_count = 0;
    uint32_t shared_bytes = 0;

    uint32_t GetSizeBytes() const {
      return (count * uint32_t{sizeof(LoggedOperation)}) + payload_offset;
    }
    void Advance(const Operation& operation) {
      ++count;
      const auto payload_bytes = static_cast<uint32_t>(operation.GetPayloadBytes());
      payload_offset += payload_bytes;
      if (payload_bytes < kMinSharedPayloadBytes) return;
      ++shared_count;
      shared_bytes += payload_bytes;
    }
  };

  bool IsEmpty() const { return records_.IsEmpty(); }
  uint32_t GetSizeBytes() const { return records_.GetSize() + payloads_.GetSize() + shared_bytes_; }
  uint32_t GetTransmittedBytes() const { return transmitted_.GetSizeBytes(); }
  uint32_t GetUntransmittedBytes() const { return GetSizeBytes() - GetTransmittedBytes(); }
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

  uint64_t GetMemoryBytes() const {
    return records_.GetCapacity() + payloads_.GetCapacity() +
           (shared_payloads_ == nullptr ? 0 : shared_payloads_->size() * kPageSize);
  }
  // What appending an operation with `payload_bytes` would allocate. Shared payloads are counted
  // ahead, in steps that double, as a queue's storage is.
  size_t GetGrowthBytes(size_t payload_bytes) const {
    return records_.GetGrowthBytes(sizeof(LoggedOperation)) +
           (payload_bytes < kMinSharedPayloadBytes ? payloads_.GetGrowthBytes(payload_bytes)
                                                   : GetSharedGrowthBytes(payload_bytes));
  }
  void Append(const Caller& caller, const Operation& operation, ByteSpan payload);

  // Appends the next operations to `packet` while they fit the window and `max_packet_bytes`.
  // Returns how many. Each shared payload is left as a hole, which is appended to `holes`.
  uint16_t Transmit(ByteQueue& packet, std::vector<PacketHole>& holes, size_t max_packet_bytes,
                    uint32_t window_bytes);

  // As Transmit, with no holes, for the transmitted operations in `range`. `cursor` must not be
  // past the range's start, and is left after the last operation that was appended.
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
  const uint8_t* GetPayloadAt(const Cursor& cursor, size_t size_bytes) const {
    return size_bytes < kMinSharedPayloadBytes
               ? payloads_.GetBytes().data() + cursor.payload_offset - cursor.shared_bytes
               : (*shared_payloads_)[cursor.shared_count].GetData();
  }
  size_t GetSharedGrowthBytes(size_t payload_bytes) const {
    const size_t size_bytes = shared_bytes_ + payload_bytes;
    return size_bytes <= counted_shared_bytes_ ? 0 : 2 * size_bytes;
  }
  void AppendSharedPayload(ByteSpan payload);
  // Moves `cursor` forward until it is past the operations up to `sequence`.
  void SeekPast(Cursor& cursor, Sequence sequence) const;
  // Appends operations from `cursor` to `packet` and advances it, while they are among the first
  // `end_count`, fit the packet, and have used less than `window_bytes`. Returns what they used.
  // `holes` may be null.
  uint32_t CopyOperations(Cursor& cursor, uint32_t end_count, uint32_t window_bytes,
                          ByteQueue& packet, std::vector<PacketHole>* holes,
                          size_t max_packet_bytes) const;

  ByteQueue records_;
  // Those that are not shared.
  ByteQueue payloads_;
  uint32_t shared_bytes_ = 0;
  uint32_t counted_shared_bytes_ = 0;
  Sequence acknowledged_ = 0;
  Cursor transmitted_;
  uint32_t window_used_bytes_ = 0;
  uint32_t read_bytes_ = 0;
  // Null until the first, since even an empty deque allocates.
  std::unique_ptr<std::deque<SharedPayload>> shared_payloads_;
};

}  // namespace cutover

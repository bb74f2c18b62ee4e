#pragma once

#include <cstdint>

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
// been transmitted and those that have not.
class SendLog {
 public:
  // A position, counted from the oldest operation.
  struct Cursor {
    uint32_t count = 0;
    uint32_t offset = 0;
  };

  bool IsEmpty() const { return records_.IsEmpty(); }
  uint32_t GetSizeBytes() const { return records_.GetSize(); }
  uint32_t GetUntransmittedBytes() const { return records_.GetSize() - transmitted_.offset; }
  Sequence GetAcknowledged() const { return acknowledged_; }
  Sequence GetLastTransmitted() const { return acknowledged_ + transmitted_.count; }
  Sequence GetLastAppended() const { return acknowledged_ + count_; }
  bool HasTransmitted() const { return transmitted_.count > 0; }
  bool HasGrantAccess() const { return grant_access_count_ > 0; }

  bool CanTransmit(uint32_t window_bytes) const {
    return transmitted_.count < count_ && window_used_bytes_ < window_bytes;
  }

  void Append(const LoggedOperation& logged, ByteSpan payload);

  // Appends the next operations to `packet` while they fit the window and `max_packet_bytes`.
  // Returns how many.
  uint16_t Transmit(ByteQueue& packet, size_t max_packet_bytes, uint32_t window_bytes);

  // As Transmit, for the transmitted operations in `range`. `cursor` must not be past the range's
  // start, and is left after the last operation that was appended.
  uint16_t Retransmit(Cursor& cursor, SequenceRange range, ByteQueue& packet,
                      size_t max_packet_bytes) const;

  // The last transmitted operation whose record starts in the log's first `size_bytes`.
  Sequence FindLastWithin(uint32_t size_bytes) const;

  // Makes every operation untransmitted.
  void Rewind() {
    transmitted_ = {};
    window_used_bytes_ = 0;
  }

  // Removes the oldest operation, which must exist.
  LoggedOperation PopAcknowledged();

  // The records of the operations above `sequence`.
  ByteSpan GetRecordsAfter(Sequence sequence) const;

  // Follows another log: drops operations up to `acknowledged`, then appends `records`. Returns
  // false if they are malformed.
  bool Import(Sequence acknowledged, ByteSpan records);

 private:
  LoggedOperation ReadRecordAt(size_t offset) const;
  // Copies the operation at `cursor` and advances it. Returns false if it does not fit.
  bool CopyOperation(Cursor& cursor, const Operation& operation, ByteQueue& packet,
                     size_t max_packet_bytes) const;

  ByteQueue records_;
  uint32_t count_ = 0;
  Sequence acknowledged_ = 0;
  Cursor transmitted_;
  uint32_t window_used_bytes_ = 0;
  uint32_t grant_access_count_ = 0;
};

}  // namespace cutover

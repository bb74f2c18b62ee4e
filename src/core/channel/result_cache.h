#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "channel/frame.h"

namespace cutover {

// Results this small never wait for the link's window. They are repeated in every frame until they
// are confirmed, so that the next frame repairs the loss of one.
inline constexpr uint32_t kMaxSmallResultBytes = 512;

// The results of one stream that its sender has not yet confirmed, so that a duplicate is answered
// without running it again. A plain success is implied by the acknowledgment and is not stored.
class ResultCache {
 public:
  struct Part {
    ByteSpan records;
    // The sequence after which the next part starts.
    Sequence last_sequence = 0;
    bool is_last = false;
  };

  ByteSpan GetRecords() const { return records_.GetBytes(); }
  bool HasUntransmitted() const { return transmitted_bytes_ < records_.GetSize(); }

  uint64_t GetMemoryBytes() const { return records_.GetCapacity(); }
  // What appending a result with `data_bytes` would allocate.
  size_t GetGrowthBytes(size_t data_bytes) const {
    return records_.GetGrowthBytes(sizeof(ResultHeader) + data_bytes);
  }
  void Append(Sequence sequence, ResultCode code, ByteSpan data);
  void DropConfirmed(Sequence confirmed);

  // Appends the next results to `packet` while they fit, and fills in the header's acknowledgment.
  void Transmit(Sequence applied, ByteQueue& packet, size_t max_packet_bytes, StreamHeader& header);

  // As Transmit, for the transmitted results in `range`. The header acknowledges up to the last
  // one that fits.
  void Retransmit(SequenceRange range, ByteQueue& packet, size_t max_packet_bytes,
                  StreamHeader& header) const;
  Sequence GetLastTransmitted() const { return last_transmitted_; }

  void Rewind() { transmitted_bytes_ = last_transmitted_ = 0; }

  // About `max_bytes` of the results after `sequence`.
  Part GetPart(Sequence sequence, uint64_t max_bytes) const;

  // Replaces the contents, or adds to them. Returns false if they are then malformed.
  bool Import(ByteSpan records, Sequence applied, bool keeps_contents);

 private:
  ByteQueue records_;
  uint32_t transmitted_bytes_ = 0;
  Sequence last_transmitted_ = 0;
};

}  // namespace cutover

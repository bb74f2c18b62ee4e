#include "channel/result_cache.h"

#include <algorithm>

namespace cutover {
namespace {

// Appends the results in `range` while they fit, and fills in the header's acknowledgment. Returns
// the sequence of the last one, or that before `range` if there is none.
Sequence CopyResults(ByteSpan records, SequenceRange range, ByteQueue& packet,
                     size_t max_packet_bytes, StreamHeader& header) {
  Sequence last_result = header.result_base = range.first - 1;
  header.acknowledged = range.last;
  ResultView result;
  for (ByteReader reader(records);
       !reader.IsEmpty() && ReadResult(reader, result) && result.header.sequence <= range.last;) {
    if (result.header.sequence < range.first) continue;
    const uint32_t record_bytes = sizeof(ResultHeader) + result.header.length;
    if (packet.GetSize() + record_bytes > max_packet_bytes) {
      header.acknowledged = result.header.sequence - 1;
      break;
    }
    packet.Append(result.header);
    packet.Append(result.data);
    header.result_bytes += record_bytes;
    last_result = result.header.sequence;
  }
  return last_result;
}

}  // namespace

void ResultCache::Append(Sequence sequence, ResultCode code, ByteSpan data) {
  records_.Append(
      ResultHeader{sequence, static_cast<uint32_t>(data.size()), static_cast<uint32_t>(code)});
  records_.Append(data);
}

void ResultCache::DropConfirmed(Sequence confirmed) {
  if (records_.IsEmpty()) return;
  uint32_t dropped_bytes = 0;
  ResultView result;
  for (ByteReader reader(records_.GetBytes());
       ReadResult(reader, result) && result.header.sequence <= confirmed;) {
    dropped_bytes += sizeof(ResultHeader) + result.header.length;
  }
  records_.ConsumeAndShrink(dropped_bytes);
  transmitted_bytes_ -= std::min(transmitted_bytes_, dropped_bytes);
}

void ResultCache::Transmit(Sequence applied, ByteQueue& packet, size_t max_packet_bytes,
                           StreamHeader& header) {
  if (records_.GetSize() <= kMaxSmallResultBytes) Rewind();
  const Sequence last_result =
      CopyResults(records_.GetBytes().subspan(transmitted_bytes_), {last_transmitted_ + 1, applied},
                  packet, max_packet_bytes, header);
  transmitted_bytes_ += header.result_bytes;
  last_transmitted_ = last_result;
}

void ResultCache::Retransmit(SequenceRange range, ByteQueue& packet, size_t max_packet_bytes,
                             StreamHeader& header) const {
  CopyResults(records_.GetBytes(), range, packet, max_packet_bytes, header);
}

ResultCache::Part ResultCache::GetPart(Sequence sequence, uint64_t max_bytes) const {
  size_t start = 0;
  size_t end = 0;
  ResultView result;
  for (ByteReader reader(GetRecords()); end - start < max_bytes && ReadResult(reader, result);) {
    end += sizeof(ResultHeader) + result.header.length;
    if (result.header.sequence <= sequence) start = end;
    sequence = std::max(sequence, result.header.sequence);
  }
  return {GetRecords().subspan(start, end - start), sequence, end == records_.GetSize()};
}

bool ResultCache::Import(ByteSpan records, Sequence applied, bool keeps_contents) {
  if (!keeps_contents) records_.Clear();
  records_.Append(records);
  Rewind();
  if (AreResultsValid(GetRecords(), applied)) return true;
  records_.Clear();
  return false;
}

}  // namespace cutover

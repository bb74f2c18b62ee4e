#include "channel/result_cache.h"

#include <algorithm>

namespace cutover {
namespace {

// Results this small are repeated in every frame until they are confirmed, so that the next frame
// repairs the loss of one.
constexpr uint32_t kMaxRepeatedBytes = 512;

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
  if (records_.GetSize() <= kMaxRepeatedBytes) Rewind();
  header.result_base = last_transmitted_;
  header.acknowledged = applied;
  ResultView result;
  for (ByteReader reader(records_.GetBytes().subspan(transmitted_bytes_));
       !reader.IsEmpty() && ReadResult(reader, result);) {
    const uint32_t record_bytes = sizeof(ResultHeader) + result.header.length;
    if (packet.GetSize() + record_bytes > max_packet_bytes) {
      header.acknowledged = result.header.sequence - 1;
      return;
    }
    packet.Append(result.header);
    packet.Append(result.data);
    header.result_bytes += record_bytes;
    transmitted_bytes_ += record_bytes;
    last_transmitted_ = result.header.sequence;
  }
}

bool ResultCache::Import(ByteSpan records, Sequence applied) {
  if (!AreResultsValid(records, applied)) return false;
  records_.Clear();
  records_.Append(records);
  Rewind();
  return true;
}

}  // namespace cutover

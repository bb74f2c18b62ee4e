#include "datagram/reassembler.h"

#include <algorithm>
#include <utility>

#include "datagram/record_sequencer.h"

namespace cutover {

void Reassembler::Record::Add(uint8_t index, ByteSpan fragment) {
  if (index < next_index || size_bytes + fragment.size() > kMaxDatagramBytes) return;
  if (index > next_index) {
    if (early_fragments.emplace(index, AsText(fragment)).second) size_bytes += fragment.size();
    return;
  }
  if (index == 0) prefix.Prepare(std::min(fragment.size() * fragment_count, kMaxDatagramBytes));
  size_bytes += fragment.size();
  prefix.Append(fragment);
  while (const auto early = early_fragments.extract(++next_index)) {
    prefix.Append(AsBytes(early.mapped()));
  }
}

std::optional<ByteSpan> Reassembler::AddFragment(const DatagramHeader& header, ByteSpan fragment,
                                                 ByteQueue& buffer) {
  if (header.fragment_index >= header.fragment_count || fragment.empty()) return std::nullopt;
  std::erase_if(records_, [&](const Record& record) {
    if (record.sequence == header.sequence) return record.fragment_count != header.fragment_count;
    return std::min(header.sequence - record.sequence, record.sequence - header.sequence) >=
           kMaxReorderDistance;
  });
  auto record = std::ranges::find(records_, header.sequence, &Record::sequence);
  if (record == records_.end()) {
    if (records_.size() == kMaxRecordCount) records_.erase(records_.begin());
    buffer.Clear();
    record = records_.insert(records_.end(), {.sequence = header.sequence,
                                              .fragment_count = header.fragment_count,
                                              .prefix = std::exchange(buffer, {})});
  }
  record->Add(header.fragment_index, fragment);
  if (record->next_index < record->fragment_count) return std::nullopt;
  buffer = std::move(record->prefix);
  records_.erase(record);
  return buffer.GetBytes();
}

}  // namespace cutover

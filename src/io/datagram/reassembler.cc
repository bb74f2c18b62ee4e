#include "datagram/reassembler.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "datagram/record_sequencer.h"

namespace cutover {

std::optional<std::string> Reassembler::AddFragment(const DatagramHeader& header,
                                                    ByteSpan fragment) {
  if (header.fragment_index >= header.fragment_count) return std::nullopt;
  std::erase_if(records_, [&](const Record& record) {
    return std::min(header.sequence - record.sequence, record.sequence - header.sequence) >=
           kMaxReorderDistance;
  });
  auto record = std::ranges::find(records_, header.sequence, &Record::sequence);
  if (record == records_.end()) {
    if (records_.size() == kMaxRecordCount) records_.erase(records_.begin());
    record = records_.insert(records_.end(), {.sequence = header.sequence});
  }
  if (header.fragment_count != record->fragments.size()) {
    record->size = 0;
    record->fragments.assign(header.fragment_count, {});
  }
  std::string& slot = record->fragments[header.fragment_index];
  if (!slot.empty() || record->size + fragment.size() > kMaxDatagramBytes) return std::nullopt;
  slot = AsText(fragment);
  record->size += fragment.size();
  if (std::ranges::any_of(record->fragments, &std::string::empty)) return std::nullopt;
  std::string bytes = absl::StrJoin(record->fragments, "");
  records_.erase(record);
  return bytes;
}

}  // namespace cutover

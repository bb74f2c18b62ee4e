#include "channel/reorder_buffer.h"

#include <algorithm>
#include <utility>

namespace cutover {

bool ReorderBuffer::Add(const StreamFrame& frame) {
  const StreamHeader& header = frame.header;
  const Sequence last = header.first_sequence + header.operation_count - 1;
  const bool is_new = last > last_announced_;
  last_announced_ = std::max(last_announced_, last);
  if (header.operation_count == 0) return is_new;
  if (size_bytes_ + frame.operations.size() > max_bytes_) return true;
  Entry& held = frames_[header.first_sequence];
  if (last > held.last) {
    size_bytes_ = size_bytes_ - held.operations.size() + frame.operations.size();
    held = {last, std::string(AsText(frame.operations))};
  }
  return true;
}

std::optional<ReorderBuffer::HeldFrame> ReorderBuffer::TakeNext(Sequence applied) {
  if (frames_.empty() || frames_.begin()->first > applied + 1) return std::nullopt;
  auto node = frames_.extract(frames_.begin());
  HeldFrame held{{node.key(), node.mapped().last}, std::move(node.mapped().operations)};
  size_bytes_ -= held.operations.size();
  return held;
}

std::vector<SequenceRange> ReorderBuffer::ListGaps(Sequence applied) const {
  std::vector<SequenceRange> gaps;
  Sequence covered = applied;
  for (const auto& [first, held] : frames_) {
    if (first > covered + 1) gaps.push_back({covered + 1, first - 1});
    if (gaps.size() == kMaxReportedGaps) return gaps;
    covered = std::max(covered, held.last);
  }
  if (last_announced_ > covered) gaps.push_back({covered + 1, last_announced_});
  return gaps;
}

}  // namespace cutover

#include "channel/reorder_buffer.h"

#include <algorithm>
#include <utility>

namespace cutover {

bool ReorderBuffer::Add(const StreamFrame& frame, TimePoint now) {
  const StreamHeader& header = frame.header;
  return Add({header.first_sequence, header.first_sequence + header.operation_count - 1},
             frame.operations, now);
}

bool ReorderBuffer::Add(SequenceRange range, ByteSpan content, TimePoint now) {
  const bool is_new = range.last > last_announced_;
  if (is_new) {
    last_announced_ = range.last;
    announcement_time_ = now;
  }
  if (range.last < range.first) return is_new;
  if (size_bytes_ + content.size() > max_bytes_) return true;
  Entry& held = frames_[range.first];
  if (range.last > held.last) {
    size_bytes_ = size_bytes_ - held.operations.size() + content.size();
    held = {range.last, std::string(AsText(content)), now};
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

std::vector<SequenceRange> ReorderBuffer::ListGaps(Sequence applied, TimePoint time) const {
  std::vector<SequenceRange> gaps;
  size_t overdue_count = 0;
  Sequence covered = applied;
  for (const auto& [first, held] : frames_) {
    if (first > covered + 1) gaps.push_back({covered + 1, first - 1});
    if (held.arrival_time <= time) overdue_count = gaps.size();
    covered = std::max(covered, held.last);
    if (overdue_count >= kMaxReportedGaps) break;
  }
  if (last_announced_ > covered) gaps.push_back({covered + 1, last_announced_});
  if (announcement_time_ <= time) overdue_count = gaps.size();
  gaps.resize(std::min(overdue_count, kMaxReportedGaps));
  return gaps;
}

}  // namespace cutover

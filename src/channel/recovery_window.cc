#include "channel/recovery_window.h"

#include <algorithm>

namespace cutover {
namespace {

constexpr size_t kMinSegmentCount = 4;
// A distant host gets a further segment for each such part of the round trip.
constexpr Duration kRoundTripPerSegment = 500us;
// The outage may have been a lasting rise of the round trip, so the window grows without bound.
constexpr Duration kGrowthInterval = 25ms;

}  // namespace

RecoveryWindow::RecoveryWindow(Duration round_trip, size_t segment_bytes)
    : segment_bytes_(segment_bytes),
      initial_segment_count_(kMinSegmentCount + (round_trip / kRoundTripPerSegment)) {}

std::optional<TimePoint> RecoveryWindow::AddSentBytes(size_t size_bytes, TimePoint now) {
  partial_segment_bytes_ += size_bytes;
  if (partial_segment_bytes_ < segment_bytes_) return std::nullopt;
  partial_segment_bytes_ = 0;
  // The pings of one flush need distinct times.
  if (HasUnansweredPings()) now = std::max(now, unanswered_pings_.back() + Duration(1));
  return unanswered_pings_.emplace_back(now);
}

void RecoveryWindow::OnPong(TimePoint ping_time, TimePoint now) {
  open_time_ = std::min(open_time_, now);
  max_segment_count_ = initial_segment_count_ + ((now - open_time_) / kGrowthInterval);
  std::erase_if(unanswered_pings_, [&](TimePoint time) { return time <= ping_time; });
}

}  // namespace cutover

#include "channel/congestion_window.h"

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

// After an outage, a distant host gets a further segment for each such part of the round trip.
constexpr uint64_t kReopenSegmentCount = 4;
constexpr Duration kRoundTripPerSegment = 500us;

constexpr Duration kNegligibleReordering = 5ms;
constexpr double kHeavyLoss = 1.0 / 6;
constexpr double kNegligibleLoss = 1.0 / 16;

Duration GetMaxQueueDelay(const RoundTripEstimator& path) {
  return CongestionWindow::kMaxQueueDelay + path.GetReorderWindow() / 2;
}

}  // namespace

void CongestionWindow::Reopen(TimePoint now) {
  confirmed_bytes_ = sent_bytes_;
  limit_bytes_ = max_segment_bytes_;
  is_reopening_ = true;
  growth_eighths_ = 0;
  last_blocked_ = now;
  // The path may be new, and its longer round trip would count as a queue.
  base_round_trip_ = reference_round_trip_ = Duration::max();
}

bool CongestionWindow::OnPong(Pong pong, const RoundTripEstimator& path) {
  confirmed_bytes_ = pong.sent_bytes = std::clamp(pong.sent_bytes, confirmed_bytes_, sent_bytes_);
  const bool has_queue_grown = DetectQueueGrowth(path);
  bool is_congested = false;
  if (std::exchange(is_reopening_, false)) {
    limit_bytes_ =
        max_segment_bytes_ * (kReopenSegmentCount + (path.GetRoundTrip() / kRoundTripPerSegment));
  } else if (pong.arrival_time > round_.start.arrival_time &&
             (has_queue_grown ||
              pong.ping_time >= round_.start.arrival_time + 2 * path.GetReorderWindow())) {
    is_congested = EndRound(pong, path, has_queue_grown);
  } else {
    return false;
  }
  round_ = {.start = pong, .reorder_window = path.GetReorderWindow()};
  return is_congested;
}

bool CongestionWindow::EndRound(const Pong& pong, const RoundTripEstimator& path,
                                bool has_queue_grown) {
  // Until the reorder window was known, late bytes counted as lost.
  if (path.GetReorderWindow() > 2 * round_.reorder_window + kNegligibleReordering) {
    limit_bytes_ = kUnlimited;
    had_heavy_loss_ = false;
  }
  const double loss = MeasureExcessLoss(pong, path.GetReorderWindow());
  const bool has_heavy_loss = loss > kHeavyLoss;
  // One round of it may be a short partition, so that sets no limit.
  const bool is_loss_confirmed = std::exchange(had_heavy_loss_, has_heavy_loss) || IsLimited();
  // The base drifts upward, so that it follows a change of path.
  if (!has_queue_grown) base_round_trip_ += (GetSustainedRoundTrip() - base_round_trip_) / 256;
  if (has_queue_grown || (has_heavy_loss && is_loss_confirmed)) {
    // The queue may be another sender's, so its part of the round trip at most halves the limit.
    const Duration round_trip = std::min(
        path.GetRoundTrip(),
        std::max(base_round_trip_ + GetMaxQueueDelay(path), path.GetLatestRoundTrip() / 2));
    const double capacity_bytes = delivered_bytes_per_second_ * ToSeconds(round_trip);
    limit_bytes_ =
        std::max(GetMinLimitBytes(), std::min(limit_bytes_, static_cast<uint64_t>(capacity_bytes)));
    growth_eighths_ = 0;
    last_blocked_ = pong.arrival_time;
    return true;
  }
  if (pong.arrival_time - last_blocked_ > kLimitLifetime) limit_bytes_ = kUnlimited;
  if (IsLimited() && last_blocked_ >= round_.start.ping_time) {
    const Duration queue_delay = GetSustainedRoundTrip() - reference_round_trip_;
    RaiseLimit(loss <= kNegligibleLoss && queue_delay < GetMaxQueueDelay(path) / 4);
  }
  return false;
}

// Returns the fraction of the round's bytes that was lost beyond what chance explains.
double CongestionWindow::MeasureExcessLoss(const Pong& pong, Duration reorder_window) {
  const Pong& start = round_.start;
  const auto sent_bytes = static_cast<double>(pong.sent_bytes - start.sent_bytes);
  // A count that has restarted wraps around, and shows no loss.
  const auto received_bytes = static_cast<double>(pong.received_bytes - start.received_bytes);
  const double lost_bytes =
      pong.received_bytes == 0 ? 0 : std::max(sent_bytes - received_bytes, 0.0);
  // What is lost at a rate that the link has just delivered is not lost to congestion.
  if (sent_bytes <= delivered_bytes_per_second_ * ToSeconds(pong.ping_time - start.ping_time)) {
    random_loss_ += (lost_bytes - random_loss_ * sent_bytes) /
                    (sent_bytes + static_cast<double>(max_segment_bytes_));
  }
  const double round_seconds = ToSeconds(pong.arrival_time - start.arrival_time);
  delivered_bytes_per_second_ = (sent_bytes - lost_bytes) / round_seconds;
  // The ping may have overtaken this fraction, and a few packets are too small a sample.
  const double late_fraction = ToSeconds(reorder_window) / 4 / round_seconds;
  return (lost_bytes - static_cast<double>(GetMinLimitBytes())) / std::max(sent_bytes, 1.0) -
         late_fraction - random_loss_;
}

// One rise of the round trip may be a new path, a pause or another sender's queue. Only a second on
// top of it counts, and only while it continues.
bool CongestionWindow::DetectQueueGrowth(const RoundTripEstimator& path) {
  const Duration latest = path.GetLatestRoundTrip();
  if (base_round_trip_ == Duration::max()) recent_round_trips_.fill(latest);
  std::shift_right(recent_round_trips_.begin(), recent_round_trips_.end(), 1);
  recent_round_trips_.front() = latest;
  const Duration sample = GetSustainedRoundTrip();
  base_round_trip_ = std::min(base_round_trip_, sample);
  reference_round_trip_ = std::min(reference_round_trip_, sample);
  const Duration max_delay = GetMaxQueueDelay(path);
  if (sample - reference_round_trip_ <= max_delay) return false;
  return std::exchange(reference_round_trip_, sample) - base_round_trip_ > max_delay / 2 &&
         latest - sample > max_delay / 32;
}

// The additive part lets links that share a bottleneck converge to equal shares.
void CongestionWindow::RaiseLimit(bool has_spare_capacity) {
  growth_eighths_ = has_spare_capacity ? std::min(growth_eighths_ + 1, 8) : 0;
  limit_bytes_ += (GetMinLimitBytes() / 4) + (limit_bytes_ / 8 * growth_eighths_);
}

}  // namespace cutover

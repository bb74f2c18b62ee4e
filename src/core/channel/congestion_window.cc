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
// A round that loses more has contained a short partition.
constexpr double kMaxRandomLoss = 0.5;

constexpr double kMinUtilization = 0.875;
// A round that loses more than this fraction multiplies an unused limit by kDecayFactor.
constexpr double kMinDecayLoss = 0.03;
constexpr double kDecayFactor = 0.875;
// The pacing rate is this multiple of the limit per round trip.
constexpr double kPacingGain = 1.25;
constexpr Duration kMinPacingBurst = 1ms;
// A reduction leaves this fraction of the sustained rate, which bounds the cost of a wrong one.
constexpr double kMinSustainedRateFraction = 0.875;

}  // namespace

void CongestionWindow::Reopen(TimePoint now) {
  confirmed_bytes_ = sent_bytes_;
  limit_bytes_ = max_segment_bytes_;
  is_reopening_ = true;
  growth_eighths_ = 0;
  last_blocked_ = now;
  // The path may be new, and its longer round trip would count as a queue.
  queue_detector_.ResetBaseRoundTrip();
}

void CongestionWindow::AdvancePacing(TimePoint now, Duration round_trip) {
  if (!IsLimited() || limit_bytes_ == 0 || is_reopening_ || round_trip == Duration::zero()) {
    return pacing_bucket_.reset();
  }
  if (!pacing_bucket_) pacing_bucket_.emplace();
  const double rate = kPacingGain * static_cast<double>(limit_bytes_) / ToSeconds(round_trip);
  const Duration burst = FromSeconds(static_cast<double>(GetMinLimitBytes()) / rate);
  pacing_bucket_->Advance(now, rate, std::max(burst, kMinPacingBurst));
  pacing_time_ = now;
}

// Returns the bytes that the other host has received since the previous pong's ping.
uint64_t CongestionWindow::ConfirmBytes(Pong& pong) {
  pong.sent_bytes = std::clamp(pong.sent_bytes, confirmed_bytes_, sent_bytes_);
  const uint64_t start_bytes = std::exchange(confirmed_bytes_, pong.sent_bytes);
  const uint64_t received_bytes =
      pong.received_bytes - std::exchange(peer_received_bytes_, pong.received_bytes);
  // A count that has restarted wraps around.
  const bool is_count_valid =
      pong.received_bytes != 0 && received_bytes <= sent_bytes_ - start_bytes;
  return is_count_valid ? received_bytes : pong.sent_bytes - start_bytes;
}

bool CongestionWindow::OnPong(Pong pong, const RoundTripEstimator& path) {
  const uint64_t delivered_bytes = ConfirmBytes(pong);
  const bool has_queue_grown = queue_detector_.OnPong(pong.ping_time, delivered_bytes, path);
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
    heavy_loss_expiry_time_ = {};
  }
  const double loss = MeasureExcessLoss(pong, path.GetReorderWindow());
  const bool has_heavy_loss = loss > kHeavyLoss;
  const double missing_bytes = GetMissingBytes(pong);
  // A ping can overtake a whole burst, which then arrives as a surplus in the next round.
  const double suspect_bytes =
      std::exchange(heavy_loss_bytes_, has_heavy_loss ? missing_bytes : 0.0);
  if (suspect_bytes > 0 && -missing_bytes > suspect_bytes / 2) heavy_loss_expiry_time_ = {};
  // One round of it may be a short partition, so that sets no limit. The second need not be the
  // next, since bursts alternate with their repairs.
  const bool is_loss_confirmed = pong.arrival_time < heavy_loss_expiry_time_ || IsLimited();
  if (has_heavy_loss)
    heavy_loss_expiry_time_ =
        pong.arrival_time + kLimitLifetime + 2 * (pong.arrival_time - round_.start.arrival_time);
  const bool has_queue =
      has_queue_grown || queue_detector_.HasStandingQueue(path, /*has_loss=*/missing_bytes > 0);
  if (!has_queue) queue_detector_.RaiseBaseRoundTrip();
  if (has_queue || (has_heavy_loss && is_loss_confirmed)) {
    LowerLimit(path);
    growth_eighths_ = 0;
    last_blocked_ = pong.arrival_time;
    return true;
  }
  if (pong.arrival_time - last_blocked_ > kLimitLifetime) limit_bytes_ = kUnlimited;
  if (IsLimited() && last_blocked_ >= round_.start.ping_time) AdjustLimit(pong, path, loss);
  return false;
}

// Follows a round without congestion in which a stream has waited for room.
void CongestionWindow::AdjustLimit(const Pong& pong, const RoundTripEstimator& path,
                                   double excess_loss) {
  const auto sent_bytes = static_cast<double>(pong.sent_bytes - round_.start.sent_bytes);
  const auto limit_bytes = static_cast<double>(limit_bytes_);
  const double used_bytes = sent_bytes / ToSeconds(pong.arrival_time - round_.start.arrival_time) *
                            ToSeconds(std::max(path.GetRoundTrip(), path.GetLatestRoundTrip()));
  const double needed_bytes =
      std::max({used_bytes / kMinUtilization, static_cast<double>(GetMinLimitBytes()),
                queue_detector_.GetSustainedBytesPerSecond() * ToSeconds(path.GetRoundTrip())});
  // A limit far above the bytes in flight no longer paces their bursts. A stream that waits for
  // each repair then has a low mean rate, at which the overflow of a queue looks like random loss.
  if (GetMissingBytes(pong) > kMinDecayLoss * sent_bytes && needed_bytes < limit_bytes) {
    limit_bytes_ = static_cast<uint64_t>(std::max(needed_bytes, kDecayFactor * limit_bytes));
    growth_eighths_ = 0;
    return;
  }
  RaiseLimit(used_bytes >= kMinUtilization * limit_bytes && excess_loss <= kNegligibleLoss &&
             queue_detector_.GetRecentRise() < QueueDetector::GetMaxQueueDelay(path) / 4);
}

// The round's sent bytes less its received ones. Negative if late bytes of the last have arrived.
double CongestionWindow::GetMissingBytes(const Pong& pong) const {
  const Pong& start = round_.start;
  // The other host does not count, or its count has restarted.
  if (pong.received_bytes == 0 || pong.received_bytes < start.received_bytes) return 0;
  return static_cast<double>(pong.sent_bytes - start.sent_bytes) -
         static_cast<double>(pong.received_bytes - start.received_bytes);
}

// Returns the fraction of the round's bytes that was lost beyond what chance explains.
double CongestionWindow::MeasureExcessLoss(const Pong& pong, Duration reorder_window) {
  const Pong& start = round_.start;
  const auto sent_bytes = static_cast<double>(pong.sent_bytes - start.sent_bytes);
  const double lost_bytes = std::max(GetMissingBytes(pong), 0.0);
  // What is lost at a rate that the link has just delivered is not lost to congestion.
  if (sent_bytes <= delivered_bytes_per_second_ * ToSeconds(pong.ping_time - start.ping_time) &&
      lost_bytes <= kMaxRandomLoss * sent_bytes) {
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

void CongestionWindow::LowerLimit(const RoundTripEstimator& path) {
  // The queue may be another sender's, so its part of the round trip at most halves the limit.
  const Duration round_trip =
      std::min(path.GetRoundTrip(),
               std::max(queue_detector_.GetBaseRoundTrip() + QueueDetector::GetMaxQueueDelay(path),
                        path.GetLatestRoundTrip() / 2));
  const double capacity_bytes =
      std::max(delivered_bytes_per_second_ * ToSeconds(round_trip),
               kMinSustainedRateFraction * queue_detector_.GetSustainedBytesPerSecond() *
                   ToSeconds(path.GetLatestRoundTrip()));
  limit_bytes_ =
      std::max(GetMinLimitBytes(), std::min(limit_bytes_, static_cast<uint64_t>(capacity_bytes)));
}

// The additive part lets links that share a bottleneck converge to equal shares.
void CongestionWindow::RaiseLimit(bool has_spare_capacity) {
  growth_eighths_ = has_spare_capacity ? std::min(growth_eighths_ + 1, 8) : 0;
  limit_bytes_ += (GetMinLimitBytes() / 4) + (limit_bytes_ / 8 * growth_eighths_);
}

}  // namespace cutover

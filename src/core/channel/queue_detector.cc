#include "channel/queue_detector.h"

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

// Time constants of the sustained rate. A rate that builds no queue is proven sooner.
constexpr Duration kRateAveragingTime = 1s;
constexpr Duration kRateAveragingTimeWithoutQueue = 200ms;
// Covers the variance of the traffic, and the dip of the delivery rate while a round trip rises.
constexpr double kRateMargin = 1.25;
constexpr double kMinOwnQueueFraction = 0.75;
constexpr int kStandingQueueFactor = 4;

constexpr uint32_t kPersistentRiseCount = 4;
constexpr Duration kPersistentRiseDuration = 1500ms;

// Half of a stream's default window.
constexpr double kMinWindowLimitedBytes = 128 << 10;
// At a steady rate, the bytes in flight grow as the round trip does. These two tell that apart.
constexpr double kMaxSteadyBytesRatio = 1.6;
constexpr int kWindowLimitedRiseFactor = 3;

}  // namespace

bool QueueDetector::OnPong(TimePoint ping_time, uint64_t delivered_bytes,
                           const RoundTripEstimator& path) {
  const Duration latest = path.GetLatestRoundTrip();
  if (base_round_trip_ == Duration::max()) recent_round_trips_.fill(latest);
  std::shift_right(recent_round_trips_.begin(), recent_round_trips_.end(), 1);
  recent_round_trips_.front() = latest;
  base_round_trip_ = std::min(base_round_trip_, GetSustainedRoundTrip());

  const Duration max_delay = GetMaxQueueDelay(path);
  const TimePoint pong_time = ping_time + latest;
  const Duration ping_interval = ping_time - std::exchange(last_ping_time_, ping_time);
  UpdateOwnQueueDelay(static_cast<double>(delivered_bytes), ping_interval);
  UpdateSteadyBytes(static_cast<double>(delivered_bytes), ping_interval);
  UpdateSustainedRate(static_cast<double>(delivered_bytes),
                      pong_time - std::exchange(last_pong_time_, pong_time), max_delay);
  if (!DetectRise(ping_time, max_delay)) return false;
  const double queue_seconds = ToSeconds(GetQueueDelay());
  const bool is_persistent = rise_count_ >= kPersistentRiseCount &&
                             ping_time - first_rise_time_ >= kPersistentRiseDuration;
  if (own_queue_seconds_ < kMinOwnQueueFraction * queue_seconds && !is_persistent &&
      !IsWindowLimited())
    return false;
  own_queue_seconds_ = queue_seconds;
  has_own_queue_ = true;
  return true;
}

bool QueueDetector::HasStandingQueue(const RoundTripEstimator& path, bool has_loss) const {
  const int factor = has_loss ? 1 : kStandingQueueFactor;
  return has_own_queue_ && own_queue_seconds_ > ToSeconds(factor * GetMaxQueueDelay(path));
}

void QueueDetector::UpdateOwnQueueDelay(double delivered_bytes, Duration ping_interval) {
  // Behind its own queue, the sustained rate is the link's capacity.
  const double drained_seconds = (has_own_queue_ ? 1 : kRateMargin) * ToSeconds(ping_interval);
  const double added_seconds = delivered_bytes / std::max(sustained_bytes_per_second_, 1.0);
  own_queue_seconds_ = std::clamp(own_queue_seconds_ + added_seconds - drained_seconds, 0.0,
                                  ToSeconds(recent_round_trips_.front() - base_round_trip_));
  if (own_queue_seconds_ == 0) has_own_queue_ = false;
}

void QueueDetector::UpdateSteadyBytes(double delivered_bytes, Duration ping_interval) {
  const Duration round_trip = recent_round_trips_.front();
  const double size_bytes =
      delivered_bytes * ToSeconds(round_trip) / ToSeconds(std::max<Duration>(ping_interval, 1us));
  if (size_bytes * kMaxSteadyBytesRatio > steady_bytes_ &&
      size_bytes < steady_bytes_ * kMaxSteadyBytesRatio) {
    steady_round_trip_ = std::min(steady_round_trip_, round_trip);
  } else {
    steady_bytes_ = size_bytes;
    steady_round_trip_ = round_trip;
  }
}

bool QueueDetector::IsWindowLimited() const {
  return steady_bytes_ >= kMinWindowLimitedBytes &&
         GetSustainedRoundTrip() >= kWindowLimitedRiseFactor * steady_round_trip_;
}

void QueueDetector::UpdateSustainedRate(double delivered_bytes, Duration pong_interval,
                                        Duration max_delay) {
  // A pause or an idle time says nothing of the capacity, so it takes the longer time constant too.
  const bool is_delayed =
      std::max(recent_round_trips_.front() - base_round_trip_, pong_interval / 2) > max_delay;
  const double seconds =
      ToSeconds(is_delayed ? kRateAveragingTime : kRateAveragingTimeWithoutQueue);
  sustained_bytes_per_second_ = (sustained_bytes_per_second_ * seconds + delivered_bytes) /
                                (seconds + ToSeconds(pong_interval));
}

// One rise of the round trip may be a new path, a pause or another sender's queue. Only a second on
// top of it counts, and only while it continues.
bool QueueDetector::DetectRise(TimePoint ping_time, Duration max_delay) {
  const Duration sample = GetSustainedRoundTrip();
  reference_round_trip_ = std::min(reference_round_trip_, sample);
  if (sample < peak_round_trip_ - max_delay) rise_count_ = 0;
  if (GetRecentRise() <= max_delay) return false;
  if (rise_count_++ == 0) first_rise_time_ = ping_time;
  peak_round_trip_ = sample;
  return std::exchange(reference_round_trip_, sample) - base_round_trip_ > max_delay / 2 &&
         recent_round_trips_.front() - sample > max_delay / 32;
}

}  // namespace cutover

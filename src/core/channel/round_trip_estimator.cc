#include "channel/round_trip_estimator.h"

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

// The peak round trip and the reorder window halve in this time, unless a sample renews them.
constexpr Duration kHalfLife = 1s;
// Longer than a queue can stand before the streams in it are late.
constexpr Duration kMinRoundTripPeriod = 100ms;

}  // namespace

// A spurious timeout repeats only a few operations, so a deviation that comes from pauses and not
// from reordering is worth no more than max_retransmit_timeout.
Duration RoundTripEstimator::GetRetransmitTimeout(const ChannelOptions& options) const {
  const Duration max_margin = std::max(options.max_retransmit_timeout, max_reordering_);
  return smoothed_ + std::max(options.min_retransmit_timeout, std::min(4 * deviation_, max_margin));
}

// A rare straggler is cheaper to repeat than to wait for after each loss.
Duration RoundTripEstimator::GetReorderWindow() const {
  return std::min(max_reordering_, smoothed_ + 4 * deviation_);
}

// RFC 6298's estimator. A pause of either host ends with a burst of long samples that say nothing
// about the link, so such outliers are capped, and only one counts per timeout.
void RoundTripEstimator::AddSample(Duration sample, TimePoint now, const ChannelOptions& options) {
  const Duration timeout = GetRetransmitTimeout(options);
  if (sample > timeout) {
    if (now < next_outlier_) return;
    next_outlier_ = now + timeout;
  }
  sample = std::clamp<Duration>(sample, 1us, 2 * timeout);
  // An idle time is no evidence that the link has improved, so it counts as one half-life at most.
  const Duration age = std::min(now - std::exchange(last_sample_time_, now), kHalfLife);
  peak_ = std::max(sample, peak_ - peak_ / 2 * (age / 1us) / (kHalfLife / 1us));
  if (smoothed_ == Duration::zero()) {
    smoothed_ = sample;
    deviation_ = sample / 2;
    return;
  }
  const Duration error = sample - smoothed_;
  deviation_ += (std::chrono::abs(error) - deviation_) / 4;
  smoothed_ += error / 8;
}

bool RoundTripEstimator::AddPong(TimePoint ping_time, TimePoint now) {
  const bool is_in_order = !IsOvertaken(ping_time);
  if (is_in_order) {
    latest_ping_time_ = ping_time;
    latest_ = now - ping_time;
  }
  if (now >= period_end_) {
    earlier_min_ = std::exchange(recent_min_, Duration::max());
    period_end_ = now + kMinRoundTripPeriod;
  }
  recent_min_ = std::min(recent_min_, now - ping_time);
  const Duration reordering = now - ping_time - latest_;
  if (now >= next_decay_) max_reordering_ /= 2;
  if (now >= next_decay_ || reordering >= max_reordering_ / 2) next_decay_ = now + kHalfLife;
  max_reordering_ = std::max(max_reordering_, reordering);
  return is_in_order;
}

}  // namespace cutover

#include "congestion/rate_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace cutover {
namespace {

constexpr Duration kTargetDelay = 100us;
// The first rate sends this much per kInitialInterval and a quarter of the round trip.
constexpr double kInitialBytes = 64 << 10;
constexpr Duration kInitialInterval = 2ms;
// A decrease must also drain the queue that the noise may hide, within kDrainTime.
constexpr double kMinDecrease = 0.04;
constexpr double kMaxDecrease = 0.14;
constexpr Duration kDrainTime = 2ms;
// Batches that are already queued keep their pace, and the probes lag behind them. So a queue may
// outlast a sufficient decrease by this many rounds.
constexpr int kResponseRounds = 3;
// Senders that probe for capacity stay within this much of the target.
constexpr Duration kMinPauseExcess = 400us;
// A queue that pauses do not end in this time is held by senders that do not see it.
constexpr Duration kMaxPauseTime = 20ms;
// The share of a decrease that remains once the queue has drained.
constexpr double kLastingShare = 0.57;
// A round adds at least the geometric mean of this and the rate. Slower senders so gain more in
// proportion, and all converge to their shares.
constexpr double kIncreaseBytesPerSecond = 5000;
// About how long a round lasts on a noisy path if the sender is on time.
constexpr Duration kNoisyRoundTime = 20ms;
// A rate counts as used from this share.
constexpr double kUsedFraction = 0.75;
// The same for a rate whose window was full: a host that runs half of the time needs twice the
// rate.
constexpr double kPausedUsedFraction = 0.5;
// A path is empty if its queue is within the target over this.
constexpr int kEmptyPathDivisor = 4;
// Acknowledgments that a pause has bunched up average out over this many rounds.
constexpr double kAveragedRounds = 8;
constexpr double kForeignRateDivisor = 16;
constexpr Duration kForeignQueueTime = 200ms;
// Other hosts' pages see a queue only after its delay, and need several rounds to yield.
constexpr int kForeignQueueRoundTrips = 16;
constexpr int kForeignDecayRounds = 512;
// The foreign delay is this multiple of the queue, and follows a shorter queue within a few rounds.
constexpr double kForeignDelayMargin = 1.5;
constexpr int kForeignTrackingRounds = 16;
// Senders that share a link cause this much noise by their batches alone.
constexpr Duration kMaxQuietNoise = 1ms;
constexpr Duration kIdleHalfLife = 200ms;

Duration GetForeignTolerance(Duration queue_delay) {
  return FromSeconds(kForeignDelayMargin * ToSeconds(queue_delay));
}

}  // namespace

RateController::RateController(Duration round_trip)
    : initial_rate_(std::max(kInitialBytes / ToSeconds(round_trip / 4 + kInitialInterval),
                             kMinBytesPerSecond)),
      rate_(initial_rate_) {}

void RateController::OnPossibleQueue(double rate) {
  if (IsInSlowStart()) rate_ = safe_rate_ = std::min(rate_, rate / kUsedFraction);
}

void RateController::OnIdleEnded(Duration idle_time, TimePoint now) {
  const double decayed_rate = rate_ * std::exp2(-ToSeconds(idle_time) / ToSeconds(kIdleHalfLife));
  if (decayed_rate < kMinBytesPerSecond) safe_rate_ = capacity_ = 0;
  episode_.reset();
  rate_ = std::max(decayed_rate, std::min(rate_, initial_rate_));
  last_response_time_ = now;
  StartRound(now);
}

bool RateController::OnSignal(const QueueSignal& signal, bool are_channels_congested,
                              TimePoint now) {
  // A queue too shallow to reach the target shows only as loss.
  const bool has_loss = signal.loss_time > last_response_time_;
  // TCP's own congestion control then keeps the pages to their fair share.
  const bool competes = foreign_delay_ > kTargetDelay && rate_ < required_rate_ / kUsedFraction &&
                        !are_channels_congested;
  const bool has_queue = !competes && (signal.queue_delay > GetTargetDelay(signal) || has_loss);
  if (has_queue) PauseForQueue(signal, now);
  if (signal.start_time < round_start_ && (!has_queue || episode_)) return false;
  recent_bytes_ += round_bytes_ - (recent_bytes_ / kAveragedRounds);
  recent_seconds_ += ToSeconds(now - round_start_) - (recent_seconds_ / kAveragedRounds);

  bool has_decreased = false;
  if (has_queue) {
    has_decreased = OnQueue(signal, are_channels_congested, now);
    if (signal.noise <= kMaxQuietNoise) RaiseSafeRateToDelivered(now);
  } else {
    episode_.reset();
    const int64_t missed_round_count = signal.noise > kMaxQuietNoise && IsPathEmpty(signal)
                                           ? round_lateness_ / kNoisyRoundTime
                                           : 0;
    for (int64_t step = 0; step <= missed_round_count && WasRateUsed(signal, now); ++step) {
      IncreaseRate(GetWeight(signal));
    }
  }
  if (has_loss || has_decreased) last_response_time_ = now;
  foreign_delay_ -= foreign_delay_ / kForeignDecayRounds;
  // Senders that kept the tolerance for a queue that has gone would refill it, and each would then
  // take the others' pages for foreign traffic.
  const Duration unused_delay = foreign_delay_ - GetForeignTolerance(signal.queue_delay);
  if (!competes && unused_delay > Duration::zero()) {
    foreign_delay_ -= unused_delay / kForeignTrackingRounds;
  }
  StartRound(now);
  return has_decreased;
}

bool RateController::WasRateUsed(const QueueSignal& signal, TimePoint now) const {
  if (!was_window_full_)
    return round_bytes_ >= kUsedFraction * rate_ * ToSeconds(now - round_start_);
  return IsPathEmpty(signal) && GetAverageDeliveryRate() >= kPausedUsedFraction * rate_;
}

bool RateController::IsPathEmpty(const QueueSignal& signal) const {
  return !signal.is_masked && signal.queue_delay <= GetTargetDelay(signal) / kEmptyPathDivisor;
}

bool RateController::IsLimiting() const {
  return GetAverageDeliveryRate() >= (1 + kUsedFraction) / 2 * rate_;
}

double RateController::GetAverageDeliveryRate() const {
  return recent_seconds_ > 0 ? recent_bytes_ / recent_seconds_ : 0;
}

// On a noisy path a sender yields to the noise and not to other senders. A low weight would only
// leave capacity unused, and a high one would lengthen its own queue.
double RateController::GetWeight(const QueueSignal& signal) const {
  return signal.noise > kMaxQuietNoise ? 1 : weight_;
}

void RateController::IncreaseRate(double weight) {
  const double distance = rate_ < safe_rate_ ? (safe_rate_ - rate_) / 4 : (rate_ - safe_rate_) / 16;
  // Well beyond the safe rate, the queue that set it is gone or was noise.
  const double surplus = std::max(rate_ - safe_rate_ / kUsedFraction, 0.0) / 4;
  const double step = std::sqrt(rate_ * weight * kIncreaseBytesPerSecond);
  rate_ += IsInSlowStart() ? rate_ : ((distance + surplus) * std::min(weight, 1.0)) + step;
}

// Channels that rise at once overflow a buffer before several decreases have made room for them.
// They take a part of the link, so the queue needs more than its own delay to drain.
void RateController::PauseForQueue(const QueueSignal& signal, TimePoint now) {
  const Duration excess = signal.queue_delay - GetTargetDelay(signal) - kMinPauseExcess;
  if (excess <= Duration::zero() || signal.noise > kMaxQuietNoise) return;
  pause_end_ =
      std::min(now + (2 * excess), (episode_ ? episode_->start_time : now) + kMaxPauseTime);
}

bool RateController::OnQueue(const QueueSignal& signal, bool are_channels_congested,
                             TimePoint now) {
  const Duration delay = signal.queue_delay;
  // Another sender's queue fluctuates, so each episode may end before it has proved anything.
  const bool is_starved = required_rate_ <= peak_rate_ && rate_ < required_rate_ / 4;
  if (is_starved && !was_window_full_ && !are_channels_congested) foreign_delay_ = delay;
  if (episode_) {
    episode_->delivered_bytes += round_bytes_;
  } else {
    episode_ = {.start_time = now,
                .start_rate = rate_,
                .overload_rate = rate_,
                .ends_slow_start = IsInSlowStart()};
  }
  const bool is_draining =
      delay < std::exchange(episode_->last_delay, delay) - (now - round_start_) / 16;
  // The first rate is low enough for a slow link, and is no estimate of the capacity. At low
  // rates this rule decides the shares, so a heavier sender leaves the queue to lighter ones.
  const double expected_rate = std::max(capacity_, 4 * initial_rate_ * GetWeight(signal));
  const bool is_noise = ++episode_->round_count < 3 * std::log2(expected_rate / rate_) &&
                        now - episode_->start_time < kForeignQueueTime / 4;
  // On a noisy path a host may have been descheduled, which delays a whole round of probes at any
  // rate. So a queue must show twice.
  const bool may_be_pause =
      signal.noise > kMaxQuietNoise && episode_->round_count == 1 && !IsInSlowStart();
  if (is_draining || may_be_pause || (is_noise && !IsOverloaded(signal))) return false;
  // A path that does not even deliver the rate proves nothing about whose queue it has.
  if (was_window_full_) episode_->overload_rate = rate_;
  if (rate_ > std::max(episode_->overload_rate / kForeignRateDivisor, kMinBytesPerSecond)) {
    DecreaseRate(signal, now);
    return true;
  }
  if (!are_channels_congested &&
      now - episode_->start_time >= kForeignQueueTime + (kForeignQueueRoundTrips * delay)) {
    foreign_delay_ = GetForeignTolerance(delay);
    safe_rate_ = capacity_ = 0;
  }
  return false;
}

void RateController::DecreaseRate(const QueueSignal& signal, TimePoint now) {
  // The excess should drain in about the time that it took to notice.
  const double excess = std::max(ToSeconds(signal.queue_delay - GetTargetDelay(signal)), 0.0) /
                        ToSeconds(now - signal.start_time);
  const bool has_loss = signal.loss_time > last_response_time_;
  // Until a decrease can have had its effect, the next one replaces it and does not add to it.
  const bool replaces_decrease =
      episode_->round_count <= kResponseRounds && !episode_->ends_slow_start && !has_loss;
  const double base_rate = replaces_decrease ? episode_->start_rate : rate_;
  const double decrease =
      has_loss ? kMaxDecrease
               : std::min(kMinDecrease + (ToSeconds(signal.noise) / ToSeconds(kDrainTime)),
                          kMaxDecrease);
  const double factor = IsInSlowStart() ? 0.5 : std::max((1 - decrease) / (1 + excess), 0.5);
  // Each sender drains the queue alike, and a heavier one then takes more of its rate back.
  const double lasting_decrease = kLastingShare * decrease / std::sqrt(GetWeight(signal));
  safe_rate_ = base_rate * (IsInSlowStart() ? kUsedFraction : 1 - lasting_decrease);
  peak_rate_ = std::max(peak_rate_, safe_rate_);
  capacity_ = std::max(safe_rate_, capacity_ - (capacity_ - safe_rate_) / 4);
  // An overloaded path has shown its capacity, which may be far lower.
  // On a noisy path one round may be a pause.
  const double delivered_rate =
      std::max(round_bytes_ / ToSeconds(now - round_start_),
               signal.noise > kMaxQuietNoise ? GetAverageDeliveryRate() : 0);
  const double max_rate =
      IsOverloaded(signal) ? std::max(kUsedFraction * delivered_rate, rate_ / 4) : rate_;
  rate_ = std::max(std::min(base_rate * factor, max_rate), kMinBytesPerSecond);
}

// A quiet bottleneck is busy while its queue stands, so it delivers this sender's share. Decreases
// below that only drain the queue.
void RateController::RaiseSafeRateToDelivered(TimePoint now) {
  if (now == episode_->start_time || IsInSlowStart() || rate_ >= episode_->start_rate) return;
  const double delivered_rate = episode_->delivered_bytes / ToSeconds(now - episode_->start_time);
  safe_rate_ = std::max(safe_rate_, (1 - (kLastingShare * kMaxDecrease)) *
                                        std::min(delivered_rate, episode_->start_rate));
}

// True if the path has not delivered the rate, and has a queue that no noise explains.
bool RateController::IsOverloaded(const QueueSignal& signal) const {
  return was_window_full_ &&
         signal.queue_delay > kInitialInterval + 4 * signal.noise + foreign_delay_;
}

Duration RateController::GetTargetDelay(const QueueSignal& signal) const {
  return kTargetDelay + signal.noise + foreign_delay_;
}

void RateController::StartRound(TimePoint now) {
  round_start_ = now;
  round_bytes_ = 0;
  round_lateness_ = {};
  was_window_full_ = false;
}

}  // namespace cutover

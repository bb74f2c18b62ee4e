#include "congestion/queue_estimator.h"

#include <algorithm>
#include <span>

namespace cutover {
namespace {

constexpr size_t kMinSampleCount = 3;
constexpr Duration kJitterPerSample = 100us;
// The least of many samples varies by about half the jitter. A wider margin, for pauses or for a
// long path, would hide a queue that peers notice.
constexpr Duration kMaxNoiseMargin = 5ms;
constexpr int kSettlingSampleCount = 32;
constexpr size_t kMaxUnansweredCount = 256;

}  // namespace

void QueueEstimator::OnProbeSent(TimePoint send_time) {
  if (unanswered_times_.size() < kMaxUnansweredCount) unanswered_times_.push_back(send_time);
}

void QueueEstimator::AddSample(TimePoint send_time, Duration round_trip) {
  std::erase(unanswered_times_, send_time);
  // Jitter reorders probes, so only one that is overtaken by more than that is lost.
  while (!unanswered_times_.empty() && unanswered_times_.front() < send_time - 4 * jitter_) {
    loss_time_ = unanswered_times_.front();
    unanswered_times_.pop_front();
  }
  if (GetLatestSendTime() == TimePoint::min()) base_ = recent_.front().delay = round_trip;
  base_ = std::min(base_, round_trip);
  // RFC 3550's jitter, in which one long pause counts for little.
  const Duration change = std::chrono::abs(round_trip - recent_.front().delay);
  jitter_ += (std::min(change, 4 * jitter_ + base_ + 10us) - jitter_) / 16;
  // The sender's own load adds to the jitter, and must not excuse the queue that it causes.
  sample_count_ += sample_count_ < kSettlingSampleCount ? 1 : 0;
  const bool is_settled = sample_count_ == kSettlingSampleCount;
  least_jitter_ =
      is_settled ? std::min(jitter_, least_jitter_ + (jitter_ - least_jitter_) / 512) : jitter_;
  std::shift_right(recent_.begin(), recent_.end(), 1);
  recent_.front() = {send_time, round_trip};
}

QueueSignal QueueEstimator::GetSignal(Duration base_round_trip) const {
  // The more a path jitters, the more probes it takes until one of them is not delayed.
  const auto samples = std::span(recent_).first(
      std::min<size_t>(kMinSampleCount + least_jitter_ / kJitterPerSample, recent_.size()));
  const Duration delay = std::ranges::min(samples, {}, &Sample::delay).delay;
  return {.start_time = std::ranges::min(samples, {}, &Sample::send_time).send_time,
          .queue_delay = std::max(delay - base_round_trip, Duration::zero()),
          .noise = std::min({2 * jitter_, 4 * least_jitter_, jitter_ / 2 + kMaxNoiseMargin}) +
                   std::min(base_round_trip / 2, kMaxNoiseMargin),
          .loss_time = loss_time_};
}

}  // namespace cutover

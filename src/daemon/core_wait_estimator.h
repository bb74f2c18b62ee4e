#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "system/scheduler_times.h"

namespace cutover {

// One outlier, such as a pause of the process, must not move an average for long.
inline Duration LimitOutlier(Duration sample, Duration average) {
  return std::min(sample, 2 * average + 100us);
}

// Estimates how long a loop waits for a core that other threads are using. Late wake-ups show that
// at no cost. But a hypervisor that is slow to run an idle core causes them too, and they miss the
// wait after a preemption. So while they are late, the thread's time in the run queue bounds the
// estimate on both sides (journal/batching.md).
class CoreWaitEstimator {
 public:
  Duration GetWait() const {
    if (HasIdleCores()) return Duration::zero();
    if (!run_queue_delay_) return wake_delay_ - kIdleWakeDelay;
    return std::clamp(wake_delay_ - kIdleWakeDelay, *run_queue_delay_ / 2, *run_queue_delay_);
  }
  // True if sleeps end about on time, so no other thread is waiting for this one's core.
  bool HasIdleCores() const { return wake_delay_ <= kIdleWakeDelay; }

  // `delay` is how long after its deadline a sleep ended.
  void OnWake(Duration delay) {
    wake_delay_ += (LimitOutlier(delay, 4 * wake_delay_) - wake_delay_) / 32;
  }

  void OnFlush() { ++flush_count_; }

  bool IsSampleDue(TimePoint now) const {
    return !HasIdleCores() && flush_count_ > 0 && now >= next_sample_time_;
  }

  void AddSample(const SchedulerTimes& times, TimePoint now) {
    next_sample_time_ = now + kSampleInterval;
    if (times.run_time == Duration::zero()) return;
    const Duration delay = (times.run_queue_time - run_queue_time_) / flush_count_;
    run_queue_delay_ = (run_queue_delay_.value_or(0s) + std::min(delay, kMaxRunQueueDelay)) / 2;
    run_queue_time_ = times.run_queue_time;
    flush_count_ = 0;
  }

 private:
  // What it takes to wake an idle core.
  static constexpr Duration kIdleWakeDelay = 100us;
  static constexpr Duration kSampleInterval = 20ms;
  static constexpr Duration kMaxRunQueueDelay = 2ms;

  Duration wake_delay_{};
  // For each flush.
  std::optional<Duration> run_queue_delay_;
  Duration run_queue_time_{};
  int64_t flush_count_ = 0;
  TimePoint next_sample_time_;
};

}  // namespace cutover

#pragma once

#include <algorithm>
#include <cstddef>

#include "base/clock.h"
#include "base/random.h"

namespace cutover {

// Delay-based congestion control for one client's transactions. A fleet has so many clients that
// even their smallest windows can fill the store's queue, so a slow answer also pauses background
// transactions (journal/etcd-overload.md).
class AdmissionWindow {
 public:
  static constexpr size_t kMinSize = 4;
  static constexpr size_t kInitialSize = 8;
  static constexpr size_t kMaxSize = 1024;
  static constexpr Duration kTargetLatency = 100ms;
  static constexpr Duration kMaxMeanPause = 2s;

  // The number of transactions that may be unanswered.
  size_t GetSize(TimePoint now) const {
    return now > last_answer_time_ + kIdleTimeout ? std::min(size_, kInitialSize) : size_;
  }

  TimePoint GetPauseEnd() const { return pause_end_; }

  // `has_backlog` says that transactions are waiting for the window.
  void RecordAnswer(TimePoint start_time, TimePoint now, bool has_backlog, Random& random) {
    size_ = GetSize(now);
    last_answer_time_ = now;
    const Duration excess = now - start_time - kTargetLatency;
    if (excess <= Duration::zero()) {
      if (has_backlog) size_ = std::min(size_ + 1, kMaxSize);
    } else if (start_time >= last_decrease_time_) {
      last_decrease_time_ = now;
      size_ = std::max(size_ / 2, kMinSize);
      const Duration mean = std::min(kPauseGain * excess, kMaxMeanPause);
      const TimePoint end = now + mean / 2 + Duration(random.DrawBelow(mean.count()));
      // If each slow answer extended the pause, normal transactions would starve background ones.
      pause_end_ = now < pause_end_ ? std::min(pause_end_, end) : end;
    }
  }

 private:
  static constexpr int kPauseGain = 4;
  static constexpr Duration kIdleTimeout = 1s;

  size_t size_ = kInitialSize;
  TimePoint last_answer_time_;
  TimePoint last_decrease_time_;
  TimePoint pause_end_;
};

}  // namespace cutover

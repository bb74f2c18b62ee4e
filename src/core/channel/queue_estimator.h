#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/clock.h"

namespace cutover {

// Tells from round trips how long packets queue in the network. A standing queue delays every
// sample, and a late wake-up only some, so it takes the least of the last few.
class QueueEstimator {
 public:
  void AddSample(Duration round_trip) {
    if (sample_count_ == 0) recent_.fill(base_ = round_trip);
    recent_.at(sample_count_++ % recent_.size()) = round_trip;
    // The base drifts upward, so that it follows a change of path.
    base_ = round_trip < base_ ? round_trip : base_ + GetQueueDelay() / 1024;
  }

  Duration GetBaseRoundTrip() const { return base_; }
  Duration GetQueueDelay() const { return std::max(std::ranges::min(recent_) - base_, Duration{}); }

 private:
  std::array<Duration, 4> recent_{};
  Duration base_{};
  uint64_t sample_count_ = 0;
};

}  // namespace cutover

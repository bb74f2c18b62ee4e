#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/clock.h"
#include "cutover/v1/types.pb.h"

namespace cutover {

// Sums the time for which pages waited on each bottleneck, for operators.
class BottleneckTracker {
 public:
  // From `now` on the pages wait on `bottleneck`; BOTTLENECK_UNSPECIFIED is for none.
  void SetCurrent(v1::Bottleneck bottleneck, TimePoint now) {
    const Duration elapsed = now - std::exchange(start_, now);
    const v1::Bottleneck ended = std::exchange(current_, bottleneck);
    if (ended == v1::BOTTLENECK_UNSPECIFIED) return;
    total_times_.at(ended) += elapsed;
    recent_times_.at(ended) += elapsed;
    if (recent_times_.at(ended) < kRecentTime) return;
    for (Duration& time : recent_times_) time /= 2;
  }
  v1::Bottleneck GetCurrent() const { return current_; }

  // The one with the most time in all.
  v1::Bottleneck GetOverall() const { return FindLongest(total_times_); }
  // The same for about the last second; BOTTLENECK_UNSPECIFIED until one has had kMinRecentTime.
  v1::Bottleneck GetRecent() const {
    const v1::Bottleneck longest = FindLongest(recent_times_);
    return std::ranges::max(recent_times_) < kMinRecentTime ? v1::BOTTLENECK_UNSPECIFIED : longest;
  }

 private:
  using Times = std::array<Duration, v1::Bottleneck_ARRAYSIZE>;

  static constexpr Duration kRecentTime = 1s;
  // Longer than the start of a path's connections, during which its window is full.
  static constexpr Duration kMinRecentTime = 200ms;

  // A page thread needs a core to send a batch, and again to read the reply. The second wait passes
  // for the destination's, so the source is taken to have caused as much again.
  static v1::Bottleneck FindLongest(Times times) {
    const Duration hidden_time =
        std::min(times[v1::BOTTLENECK_SOURCE], times[v1::BOTTLENECK_DESTINATION]);
    times[v1::BOTTLENECK_SOURCE] += hidden_time;
    times[v1::BOTTLENECK_DESTINATION] -= hidden_time;
    return static_cast<v1::Bottleneck>(std::ranges::max_element(times) - times.begin());
  }

  v1::Bottleneck current_ = v1::BOTTLENECK_UNSPECIFIED;
  TimePoint start_;
  Times total_times_{};
  Times recent_times_{};
};

}  // namespace cutover

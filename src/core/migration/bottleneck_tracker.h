#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/clock.h"
#include "cutover/v1/types.pb.h"

namespace cutover {

// Sums the time for which one attempt's pages waited on each bottleneck, for operators.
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

  // The one with the most time in all, and in about the last second.
  v1::Bottleneck GetOverall() const { return FindLongest(total_times_); }
  v1::Bottleneck GetRecent() const { return FindLongest(recent_times_); }

 private:
  using Times = std::array<Duration, v1::Bottleneck_ARRAYSIZE>;

  static constexpr Duration kRecentTime = 1s;

  static v1::Bottleneck FindLongest(const Times& times) {
    return static_cast<v1::Bottleneck>(std::ranges::max_element(times) - times.begin());
  }

  v1::Bottleneck current_ = v1::BOTTLENECK_UNSPECIFIED;
  TimePoint start_;
  Times total_times_{};
  Times recent_times_{};
};

}  // namespace cutover

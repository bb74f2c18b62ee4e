#pragma once

#include <cmath>

#include "base/clock.h"

namespace cutover {

// An exponentially weighted mean of rates, over the time for which they were measured.
class RateAverage {
 public:
  void AddSample(double rate, Duration duration, Duration window) {
    const double decay = std::exp(-ToSeconds(duration) / ToSeconds(window));
    size_bytes_ = size_bytes_ * decay + rate * ToSeconds(duration);
    seconds_ = seconds_ * decay + ToSeconds(duration);
    measured_time_ += duration;
  }

  // 0 before the first sample.
  double GetRate() const { return seconds_ > 0 ? size_bytes_ / seconds_ : 0; }
  Duration GetMeasuredTime() const { return measured_time_; }

 private:
  double size_bytes_ = 0;
  double seconds_ = 0;
  Duration measured_time_{};
};

}  // namespace cutover

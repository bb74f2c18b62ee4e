#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace cutover {

// Estimates the time that one host still needs, from the rate at which it has lately copied. It
// averages over a part of the time that it predicts, so a long drain's estimate is steady, and a
// fast start does not hide a slow end.
class RateEstimator {
 public:
  // `copied_bytes` is a running total. Time until the next sample counts only if `is_copying`.
  void AddSample(TimePoint now, uint64_t copied_bytes, uint64_t remaining_bytes, bool is_copying) {
    if (was_copying_) {
      const double seconds = ToSeconds(now - last_time_);
      const Duration window = std::clamp(
          EstimateTime(remaining_bytes, 0).value_or(kMaxWindow * 4) / 4, kMinWindow, kMaxWindow);
      const double weight = std::exp(-seconds / ToSeconds(window));
      copy_seconds_ = copy_seconds_ * weight + seconds;
      measured_bytes_ = measured_bytes_ * weight + static_cast<double>(copied_bytes) -
                        static_cast<double>(last_bytes_);
    }
    last_time_ = now;
    last_bytes_ = copied_bytes;
    was_copying_ = is_copying;
  }

  // Uses `bandwidth_bytes_per_second`, unless it is 0, until a rate is measured.
  std::optional<Duration> EstimateTime(uint64_t remaining_bytes,
                                       uint64_t bandwidth_bytes_per_second) const {
    const bool is_measured = copy_seconds_ >= kMinCopySeconds && measured_bytes_ > 0;
    const double rate = is_measured ? measured_bytes_ / copy_seconds_
                                    : static_cast<double>(bandwidth_bytes_per_second);
    if (rate < 1 || static_cast<double>(remaining_bytes) / rate > kMaxSeconds) return std::nullopt;
    return FromSeconds(static_cast<double>(remaining_bytes) / rate);
  }

 private:
  static constexpr double kMinCopySeconds = 0.4;
  static constexpr double kMaxSeconds = 1e9;
  static constexpr Duration kMinWindow = 1s;
  static constexpr Duration kMaxWindow = 30s;

  TimePoint last_time_;
  uint64_t last_bytes_ = 0;
  bool was_copying_ = false;
  // Exponentially weighted sums.
  double copy_seconds_ = 0;
  double measured_bytes_ = 0;
};

}  // namespace cutover

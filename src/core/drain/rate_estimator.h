#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace cutover {

// Estimates the time that one host still needs, from the rate at which it has copied so far.
class RateEstimator {
 public:
  // `copied_bytes` is a running total. Time until the next sample counts only if `is_copying`.
  void AddSample(TimePoint now, uint64_t copied_bytes, bool is_copying) {
    if (was_copying_) {
      copy_time_ += now - last_time_;
      measured_bytes_ += static_cast<double>(copied_bytes) - static_cast<double>(last_bytes_);
    }
    last_time_ = now;
    last_bytes_ = copied_bytes;
    was_copying_ = is_copying;
  }

  // Uses `bandwidth_bytes_per_second`, unless it is 0, until a rate is measured.
  std::optional<Duration> EstimateTime(uint64_t remaining_bytes,
                                       uint64_t bandwidth_bytes_per_second) const {
    const bool is_measured = copy_time_ >= kMinCopyTime && measured_bytes_ > 0;
    const double rate = is_measured ? measured_bytes_ / ToSeconds(copy_time_)
                                    : static_cast<double>(bandwidth_bytes_per_second);
    if (rate < 1 || static_cast<double>(remaining_bytes) / rate > kMaxSeconds) return std::nullopt;
    return FromSeconds(static_cast<double>(remaining_bytes) / rate);
  }

 private:
  static constexpr Duration kMinCopyTime = 400ms;
  static constexpr double kMaxSeconds = 1e9;

  TimePoint last_time_;
  uint64_t last_bytes_ = 0;
  bool was_copying_ = false;
  Duration copy_time_{};
  double measured_bytes_ = 0;
};

}  // namespace cutover

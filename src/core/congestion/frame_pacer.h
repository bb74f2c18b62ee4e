#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/clock.h"

namespace cutover {

// A transport paces this much faster than the scheduler's rates, and so recovers from a late
// thread.
inline constexpr double kPacingGain = 1.05;

// In bytes per second: for the frames to one destination, and for all frames of the host.
struct PacingRates {
  double path = 0;
  double host = 0;
};

// Keeps the frames of several connections from overlapping on a link. Thread-safe.
class FramePacer {
 public:
  // Returns the start, not before `earliest`, of an exclusive interval of length `duration`.
  TimePoint ReserveInterval(TimePoint earliest, Duration duration) {
    TimePoint idle_time = idle_time_.load();
    while (!idle_time_.compare_exchange_weak(idle_time, std::max(idle_time, earliest) + duration)) {
    }
    return std::max(idle_time, earliest);
  }

 private:
  std::atomic<TimePoint> idle_time_{TimePoint()};
};

// Returns when a frame may start. Both rates must be above 0.
inline TimePoint ReserveFrame(FramePacer& host, FramePacer& path, const PacingRates& rates,
                              uint64_t size_bytes, TimePoint now) {
  const double paced_bytes = static_cast<double>(size_bytes) / kPacingGain;
  return path.ReserveInterval(host.ReserveInterval(now, FromSeconds(paced_bytes / rates.host)),
                              FromSeconds(paced_bytes / rates.path));
}

}  // namespace cutover

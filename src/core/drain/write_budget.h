#pragma once

#include <algorithm>
#include <cstddef>

#include "base/clock.h"

namespace cutover {

// Limits the mean size and the byte rate of one host's writes. etcd retains a number of revisions,
// and all that were written since its last compaction, so its size depends on both. A leaky bucket
// that drains with time, but by at most kBytesPerWrite for each write.
class WriteBudget {
 public:
  static constexpr double kBytesPerWrite = 64 << 10;
  static constexpr double kBytesPerSecond = 32 << 10;
  static constexpr double kBurstBytes = 2 << 20;

  void RecordWrite(TimePoint now, size_t size_bytes) {
    const double drained_bytes =
        std::min(kBytesPerWrite, ToSeconds(now - write_time_) * kBytesPerSecond);
    // Urgent writes ignore the budget. The upper limit bounds the delay that they cause.
    level_bytes_ = std::clamp(level_bytes_ + static_cast<double>(size_bytes) - drained_bytes, 0.0,
                              kBurstBytes * 3 / 2);
    write_time_ = now;
  }

  // When the next write may start; kNever if small writes must first lower the level.
  TimePoint GetNextWriteTime() const {
    const double excess_bytes = level_bytes_ - kBurstBytes;
    if (excess_bytes <= 0) return TimePoint::min();
    if (excess_bytes > kBytesPerWrite) return kNever;
    return write_time_ + FromSeconds(excess_bytes / kBytesPerSecond);
  }

  // True if one more large write might delay the one after it.
  bool IsLow() const { return level_bytes_ > kBurstBytes / 2; }

 private:
  double level_bytes_ = 0;
  TimePoint write_time_;
};

}  // namespace cutover

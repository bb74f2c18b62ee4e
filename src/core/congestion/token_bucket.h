#pragma once

#include <algorithm>

#include "base/clock.h"

namespace cutover {

// Counts the bytes that were sent ahead of a rate. Idle time earns no burst.
class TokenBucket {
 public:
  // Accounts for the time up to `now` at the previous rate. The sender may make up for `lateness`,
  // by which it has missed the time of its next send.
  void Advance(TimePoint now, double bytes_per_second, Duration lateness) {
    excess_bytes_ = std::max(excess_bytes_ - (bytes_per_second_ * ToSeconds(now - time_)),
                             -bytes_per_second * ToSeconds(lateness));
    bytes_per_second_ = bytes_per_second;
    time_ = now;
  }

  // A negative size corrects an estimate.
  void AddBytes(double size_bytes) { excess_bytes_ += size_bytes; }

  double GetRate() const { return bytes_per_second_; }
  // When the rate will have carried all bytes so far. Only valid after Advance.
  TimePoint GetIdleTime() const { return time_ + FromSeconds(excess_bytes_ / bytes_per_second_); }

 private:
  TimePoint time_;
  double bytes_per_second_ = 0;
  double excess_bytes_ = 0;
};

}  // namespace cutover

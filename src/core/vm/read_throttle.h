#pragma once

#include <algorithm>
#include <optional>

#include "base/clock.h"
#include "cutover/v1/guest.pb.h"

namespace cutover {

// Paces the READ_GRANT calls of a migrating VM's clients in the order of their arrival. Even with
// one call each, many clients would otherwise store more data in a round than FINAL can hold.
class ReadThrottle {
 public:
  // Returns false if `call` must wait until `start_time`, which the first attempt sets.
  bool AdmitCall(const v1::GuestCall& call, std::optional<TimePoint>& start_time, TimePoint now) {
    if (call.operation() != v1::GuestCall::READ_GRANT) return true;
    if (!start_time.has_value()) {
      start_time = std::max(next_start_time_, now - kBurstDuration);
      next_start_time_ =
          *start_time + (std::min(call.length(), kMaxLength) * GetDurationPerByte(now));
    }
    return *start_time <= now;
  }

  // Lowers the rate for `duration`, for a link that is slower than it. A lower limit that is still
  // in force remains, since one round may pass within the link's burst.
  void LimitRate(double bytes_per_second, TimePoint now, Duration duration) {
    slow_duration_per_byte_ = std::max(GetDurationPerByte(now), FromSeconds(1 / bytes_per_second));
    slow_end_time_ = now + duration;
  }

 private:
  Duration GetDurationPerByte(TimePoint now) const {
    return now < slow_end_time_ ? slow_duration_per_byte_ : kDurationPerByte;
  }

  // 8 MB/s, in bursts of 32 KB.
  static constexpr Duration kDurationPerByte = std::chrono::nanoseconds(125);
  static constexpr Duration kBurstDuration = 4ms;
  // A longer read is refused.
  static constexpr uint32_t kMaxLength = 4096;

  TimePoint next_start_time_ = TimePoint::min();
  Duration slow_duration_per_byte_{};
  TimePoint slow_end_time_ = TimePoint::min();
};

}  // namespace cutover

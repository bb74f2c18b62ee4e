#pragma once

#include <cstdint>

#include "base/clock.h"

namespace cutover {

// Counts the links that a host hears from, in consecutive windows.
class ActiveLinkCounter {
 public:
  static constexpr Duration kWindow = 5ms;

  // `last_heard` is when the packet's link was heard before `now`.
  void OnPacket(TimePoint last_heard, TimePoint now) {
    if (now - window_start_ >= kWindow) {
      last_count_ = now - window_start_ < 2 * kWindow ? count_ : 0;
      count_ = 0;
      window_start_ = now;
    }
    if (last_heard < window_start_) ++count_;
  }

  // That of the window before the latest packet's, or 0 once that is long ago.
  uint32_t GetCount(TimePoint now) const {
    return now - window_start_ < 2 * kWindow ? last_count_ : 0;
  }

 private:
  TimePoint window_start_;
  uint32_t count_ = 0;
  uint32_t last_count_ = 0;
};

}  // namespace cutover

#pragma once

#include <algorithm>

#include "base/clock.h"
#include "cutover/internal/wire.pb.h"

namespace cutover {

// A VM's monotonic clock, as an offset from its host's. On a destination it continues from its
// value at the seal, so it loses only the time that FINAL was in transit.
class GuestClock {
 public:
  TimePoint ToGuestTime(TimePoint host_time) const { return ShiftTime(host_time, offset_); }
  TimePoint ToHostTime(TimePoint guest_time) const { return ShiftTime(guest_time, -offset_); }

  void Export(TimePoint now, wire::VmState& state) const {
    state.mutable_clock()->set_host_time_ns(now.time_since_epoch().count());
    state.mutable_clock()->set_guest_time_ns(ToGuestTime(now).time_since_epoch().count());
  }

  // Returns `source_deadline`, a time on the source's clock or kNever, on this host's.
  TimePoint Import(const wire::VmState& state, TimePoint source_deadline, TimePoint now) {
    offset_ = ClampTime(TimePoint(Duration(state.clock().guest_time_ns()))) - now;
    return ShiftTime(source_deadline,
                     now - ClampTime(TimePoint(Duration(state.clock().host_time_ns()))));
  }

 private:
  // Times come from guests and from the network, and no sum of three may overflow.
  static TimePoint ClampTime(TimePoint time) {
    return std::clamp(time, TimePoint(Duration::min() / 4), TimePoint(Duration::max() / 4));
  }

  static TimePoint ShiftTime(TimePoint time, Duration offset) {
    return time == kNever ? kNever : ClampTime(time) + offset;
  }

  Duration offset_{};
};

}  // namespace cutover

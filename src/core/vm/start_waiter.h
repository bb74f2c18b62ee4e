#pragma once

#include <functional>
#include <utility>

#include "base/timer.h"
#include "vm/hypervisor.h"

namespace cutover {

// Waits until it is known whether this host can run a new guest.
class StartWaiter {
 public:
  // `done` runs from a timer, and may destroy this object.
  StartWaiter(TimerQueue& timers, const Hypervisor& hypervisor,
              std::function<void(const absl::Status&)> done)
      : hypervisor_(hypervisor), done_(std::move(done)), timer_(timers, [this] { CheckGuest(); }) {
    timer_.StartAfter(kPollInterval);
  }

 private:
  static constexpr Duration kPollInterval = 1ms;

  void CheckGuest() {
    if (hypervisor_.IsStarting()) return timer_.StartAfter(kPollInterval);
    const std::optional<v1::GuestExit> exit = hypervisor_.GetExit();
    std::exchange(done_, nullptr)(
        exit
            ? absl::ResourceExhaustedError("the host cannot run the guest: " + exit->crash_reason())
            : absl::OkStatus());
  }

  const Hypervisor& hypervisor_;
  std::function<void(const absl::Status&)> done_;
  Timer timer_;
};

}  // namespace cutover

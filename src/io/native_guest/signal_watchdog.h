#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/timer.h"
#include "native_guest/runner_process.h"

namespace cutover {

// Detects a runner that does not handle a signal. One that does needs microseconds of CPU time and
// never sleeps first. No limit is on elapsed time, because a runner may wait for a core or for
// swap, or be frozen, through no fault of its guest.
class SignalWatchdog {
 public:
  // `on_suspended` is called at each check that finds the runner held in the kernel. It then
  // handles every signal that was sent before that call, before its guest executes another
  // instruction.
  SignalWatchdog(
      TimerQueue& timers, std::function<void()> on_timeout,
      std::function<void()> on_suspended = [] {})
      : on_timeout_(std::move(on_timeout)),
        on_suspended_(std::move(on_suspended)),
        timer_(timers, [this] { CheckProcess(); }),
        probe_timer_(timers, [this] { FinishProbe(); }) {}

  // `process` must exist until Stop.
  void Start(const RunnerProcess& process);
  void Stop();

 private:
  void CheckProcess();
  void FinishProbe();

  std::function<void()> on_timeout_;
  std::function<void()> on_suspended_;
  Timer timer_;
  Timer probe_timer_;
  const RunnerProcess* process_ = nullptr;
  std::optional<Duration> last_cpu_time_;
  Duration used_cpu_time_{};
  uint32_t sleeping_check_count_ = 0;
};

}  // namespace cutover

#include "native_guest/signal_watchdog.h"

namespace cutover {
namespace {

constexpr Duration kCheckInterval = 50ms;
constexpr Duration kProbeInterval = 1ms;
constexpr Duration kMaxCpuTime = 500ms;
// The signals of one check cost even a frozen runner some CPU time, but less than this.
constexpr Duration kMinCountedCpuTime = 1ms;
constexpr uint32_t kMaxSleepingCheckCount = 10;

}  // namespace

void SignalWatchdog::Start(const RunnerProcess& process) {
  Stop();
  process_ = &process;
  last_cpu_time_.reset();
  used_cpu_time_ = {};
  sleeping_check_count_ = 0;
  timer_.StartAfter(kCheckInterval);
}

void SignalWatchdog::Stop() {
  if (probe_timer_.IsActive()) process_->SendSignal(SIGCONT);
  probe_timer_.Stop();
  timer_.Stop();
}

void SignalWatchdog::CheckProcess() {
  const char state = process_->ReadState();
  // The freezer of cgroup v1 shows state D, and a debugger's stop state t.
  if (state == 'D' || state == 't') on_suspended_();
  // Another program may have stopped the runner.
  process_->SendSignal(SIGCONT);
  const Duration cpu_time = process_->ReadCpuTime();
  const Duration increase = cpu_time - last_cpu_time_.value_or(cpu_time);
  last_cpu_time_ = cpu_time;
  if (increase >= kMinCountedCpuTime) used_cpu_time_ += increase;
  if (used_cpu_time_ > kMaxCpuTime || sleeping_check_count_ > kMaxSleepingCheckCount) {
    on_timeout_();
  } else if (state == 'S') {
    // A task that cgroup v2 has frozen shows state S too, but only one that sleeps obeys SIGSTOP.
    process_->SendSignal(SIGSTOP);
    probe_timer_.StartAfter(kProbeInterval);
  } else {
    timer_.StartAfter(kCheckInterval);
  }
}

void SignalWatchdog::FinishProbe() {
  const char state = process_->ReadState();
  if (state == 'R') {
    // It waits for a core. Another program's SIGCONT may have cancelled the stop.
    if (process_->ReadCpuTime() - *last_cpu_time_ < kMinCountedCpuTime) {
      return probe_timer_.StartAfter(kProbeInterval);
    }
  } else if (state == 'T') {
    ++sleeping_check_count_;
  } else if (state == 'S') {
    on_suspended_();
  }
  process_->SendSignal(SIGCONT);
  timer_.StartAfter(kCheckInterval);
}

}  // namespace cutover

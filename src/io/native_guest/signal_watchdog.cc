#include "native_guest/signal_watchdog.h"

namespace cutover {
namespace {

constexpr Duration kCheckInterval = 50ms;
constexpr Duration kMaxCpuTime = 500ms;
constexpr uint32_t kMaxSleepingCheckCount = 10;

}  // namespace

void SignalWatchdog::Start(const RunnerProcess& process) {
  process_ = &process;
  first_check_cpu_time_.reset();
  sleeping_check_count_ = 0;
  timer_.StartAfter(kCheckInterval);
}

void SignalWatchdog::CheckProcess() {
  // Another program may have stopped the runner.
  process_->SendSignal(SIGCONT);
  const Duration cpu_time = process_->ReadCpuTime();
  if (!first_check_cpu_time_) first_check_cpu_time_ = cpu_time;
  if (process_->IsSleeping()) ++sleeping_check_count_;
  if (cpu_time - *first_check_cpu_time_ > kMaxCpuTime ||
      sleeping_check_count_ > kMaxSleepingCheckCount) {
    on_timeout_();
  } else {
    timer_.StartAfter(kCheckInterval);
  }
}

}  // namespace cutover

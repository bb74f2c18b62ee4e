#include "rpc/accept_barrier.h"

#include <utility>

namespace cutover {

void AcceptBarrier::PostTask(std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  posted_tasks_.push_back(std::move(task));
  SetAlarm();
}

void AcceptBarrier::Stop() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
}

void AcceptBarrier::OnAlarm() {
  if (!std::exchange(has_accepted_call_, false)) {
    for (const auto& task : std::exchange(waiting_tasks_, {})) task();
  }
  const std::lock_guard lock(mutex_);
  is_alarm_set_ = false;
  for (auto& task : std::exchange(posted_tasks_, {})) waiting_tasks_.push_back(std::move(task));
  if (!waiting_tasks_.empty()) SetAlarm();
}

void AcceptBarrier::SetAlarm() {
  if (is_stopped_ || std::exchange(is_alarm_set_, true)) return;
  alarm_.Set(&queue_, gpr_inf_past(GPR_CLOCK_MONOTONIC), this);
}

}  // namespace cutover

#include "etcd/completion_loop.h"

#include <grpc/support/time.h>
#include <pthread.h>

#include <utility>

namespace cutover {
namespace {

gpr_timespec ConvertDeadline(TimePoint deadline, TimePoint now) {
  if (deadline == kNever) return gpr_inf_future(GPR_CLOCK_MONOTONIC);
  if (deadline <= now) return gpr_inf_past(GPR_CLOCK_MONOTONIC);
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                      gpr_time_from_nanos((deadline - now).count(), GPR_TIMESPAN));
}

}  // namespace

CompletionLoop::CompletionLoop() : thread_([this] { Run(); }) {}

void CompletionLoop::Post(std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  if (is_stopped_) return;
  tasks_.push_back(std::move(task));
  WakeLocked();
}

void CompletionLoop::Stop() {
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(is_stopped_, true)) return;
    WakeLocked();
  }
  thread_.join();
}

void* CompletionLoop::CreateTag(std::shared_ptr<grpc::ClientContext> context,
                                std::function<void(bool)> done) {
  auto operation = std::make_unique<Operation>(Operation{std::move(context), std::move(done)});
  void* tag = operation.get();
  operations_.emplace(tag, std::move(operation));
  return tag;
}

void CompletionLoop::Run() {
  pthread_setname_np(pthread_self(), "etcd-client");
  while (true) {
    void* tag = nullptr;
    bool is_ok = false;
    const gpr_timespec deadline = ConvertDeadline(timers_.GetNextDeadline(), clock_.Now());
    if (queue_.AsyncNext(&tag, &is_ok, deadline) == grpc::CompletionQueue::GOT_EVENT) {
      if (tag != &wake_alarm_) {
        operations_.extract(tag).mapped()->done(is_ok);
      } else if (!RunPostedTasks()) {
        break;
      }
    }
    timers_.FireDueTimers();
  }
  CancelOperations();
}

void CompletionLoop::WakeLocked() {
  if (std::exchange(is_wake_pending_, true)) return;
  wake_alarm_.Set(&queue_, gpr_inf_past(GPR_CLOCK_MONOTONIC), &wake_alarm_);
}

bool CompletionLoop::RunPostedTasks() {
  std::vector<std::function<void()>> tasks;
  {
    const std::lock_guard lock(mutex_);
    if (is_stopped_) return false;
    is_wake_pending_ = false;
    tasks.swap(tasks_);
  }
  for (const auto& task : tasks) task();
  return true;
}

void CompletionLoop::CancelOperations() {
  for (const auto& [tag, operation] : operations_) operation->context->TryCancel();
  queue_.Shutdown();
  void* tag = nullptr;
  bool is_ok = false;
  while (queue_.Next(&tag, &is_ok)) operations_.erase(tag);
  tasks_.clear();
}

}  // namespace cutover

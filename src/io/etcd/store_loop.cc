#include "etcd/store_loop.h"

#include <algorithm>
#include <utility>

namespace cutover {

StoreLoop::StoreLoop(EtcdClient& etcd)
    : store_(etcd.CreateStore([this](std::function<void()> task) {
        const std::lock_guard lock(mutex_);
        tasks_.push_back(std::move(task));
        task_posted_.notify_one();
      })) {}

void StoreLoop::RunUntil(const std::function<bool()>& is_done) {
  while (!is_done()) {
    std::vector<std::function<void()>> tasks;
    {
      std::unique_lock lock(mutex_);
      // kNever would overflow in the conversion to a timespec.
      const TimePoint deadline = std::min(timers_.GetNextDeadline(), clock_.Now() + 3600s);
      task_posted_.wait_until(lock, deadline, [this] { return !tasks_.empty(); });
      tasks.swap(tasks_);
    }
    for (const auto& task : tasks) task();
    timers_.FireDueTimers();
  }
}

}  // namespace cutover

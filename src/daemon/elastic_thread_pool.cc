#include "daemon/elastic_thread_pool.h"

#include <spdlog/spdlog.h>

#include <system_error>
#include <thread>
#include <utility>

#include "memory/memory_limits.h"

namespace cutover {

ElasticThreadPool::ElasticThreadPool(size_t max_thread_count)
    : max_thread_count_(max_thread_count) {
  const std::lock_guard lock(mutex_);
  StartThread(/*is_permanent=*/true);
}

void ElasticThreadPool::Post(std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  if (is_stopped_) return;
  tasks_.push_back(std::move(task));
  if (std::exchange(has_idle_thread_, false)) return task_posted_.notify_one();
  if (thread_count_ == max_thread_count_ || !CheckAddressSpaceForThread().ok()) return;
  try {
    StartThread(/*is_permanent=*/false);
  } catch (const std::system_error& error) {
    spdlog::error("cannot start a worker thread, so a call waits: {}", error.what());
  }
}

void ElasticThreadPool::StartThread(bool is_permanent) {
  std::thread thread([this, is_permanent] { RunTasks(is_permanent); });
  cores_.ApplyToThread(thread.native_handle());
  thread.detach();
  ++thread_count_;
}

void ElasticThreadPool::Stop() {
  std::unique_lock lock(mutex_);
  is_stopped_ = true;
  tasks_.clear();
  task_posted_.notify_one();
  thread_ended_.wait(lock, [this] { return thread_count_ == 0; });
}

void ElasticThreadPool::RunTasks(bool is_permanent) {
  std::unique_lock lock(mutex_);
  while (!tasks_.empty() || (is_permanent && !is_stopped_)) {
    if (tasks_.empty()) {
      has_idle_thread_ = true;
      task_posted_.wait(lock);
      has_idle_thread_ = false;
      continue;
    }
    std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
    task = nullptr;
    lock.lock();
  }
  --thread_count_;
  thread_ended_.notify_all();
}

}  // namespace cutover

#include "daemon/elastic_thread_pool.h"

#include <spdlog/spdlog.h>

#include <system_error>
#include <thread>

#include "memory/memory_limits.h"

namespace cutover {

void ElasticThreadPool::Post(std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  if (is_stopped_) return;
  tasks_.push_back(std::move(task));
  if (thread_count_ == max_thread_count_) return;
  if (thread_count_ > 0 && !HasAddressSpaceForThread()) return;
  try {
    std::thread thread([this] { RunTasks(); });
    cores_.ApplyToThread(thread.native_handle());
    thread.detach();
    ++thread_count_;
  } catch (const std::system_error& error) {
    spdlog::error("cannot start a worker thread, so a call waits or is cancelled: {}",
                  error.what());
    if (thread_count_ == 0) tasks_.clear();
  }
}

void ElasticThreadPool::Stop() {
  std::unique_lock lock(mutex_);
  is_stopped_ = true;
  tasks_.clear();
  thread_ended_.wait(lock, [this] { return thread_count_ == 0; });
}

void ElasticThreadPool::RunTasks() {
  std::unique_lock lock(mutex_);
  while (!tasks_.empty()) {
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

#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <functional>
#include <mutex>

#include "system/core_set.h"

namespace cutover {

// Runs tasks that block. One thread starts at once, because its stack may not fit later. Any other
// exists only while it has a task.
// Thread-safe.
class ElasticThreadPool {
 public:
  explicit ElasticThreadPool(size_t max_thread_count);
  ElasticThreadPool(const ElasticThreadPool&) = delete;
  ElasticThreadPool& operator=(const ElasticThreadPool&) = delete;
  ~ElasticThreadPool() { Stop(); }

  // The task waits if no thread is idle and no other can be created.
  void Post(std::function<void()> task);

  // Waits for the tasks that have started, and drops the others and all later ones.
  void Stop();

 private:
  void StartThread(bool is_permanent);
  void RunTasks(bool is_permanent);

  const size_t max_thread_count_;
  CoreSet cores_ = CoreSet::GetCurrent();
  std::mutex mutex_;
  std::condition_variable thread_ended_;
  std::condition_variable task_posted_;
  std::deque<std::function<void()>> tasks_;
  size_t thread_count_ = 0;
  bool has_idle_thread_ = false;
  bool is_stopped_ = false;
};

}  // namespace cutover

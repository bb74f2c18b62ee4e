#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <functional>
#include <mutex>

#include "system/core_set.h"

namespace cutover {

// Runs tasks that block. A thread exists only while it has a task, so an idle host pays for none.
// Thread-safe.
class ElasticThreadPool {
 public:
  explicit ElasticThreadPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  ElasticThreadPool(const ElasticThreadPool&) = delete;
  ElasticThreadPool& operator=(const ElasticThreadPool&) = delete;
  ~ElasticThreadPool() { Stop(); }

  // Drops the task if no thread runs and none can be created.
  void Post(std::function<void()> task);

  // Waits for the tasks that have started, and drops the others and all later ones.
  void Stop();

 private:
  void RunTasks();

  const size_t max_thread_count_;
  CoreSet cores_ = CoreSet::GetCurrent();
  std::mutex mutex_;
  std::condition_variable thread_ended_;
  std::deque<std::function<void()>> tasks_;
  size_t thread_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace cutover

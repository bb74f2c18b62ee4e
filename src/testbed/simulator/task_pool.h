#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <thread>
#include <vector>

namespace cutover::simulator {

// Runs a parallel loop thousands of times a second. Unlike a barrier, it waits for tasks and not
// for threads, so a thread that is off its core between tasks delays nothing.
class TaskPool {
 public:
  // The caller of Run counts as one of the threads.
  explicit TaskPool(size_t thread_count);
  TaskPool(const TaskPool&) = delete;
  TaskPool& operator=(const TaskPool&) = delete;
  ~TaskPool();

  // Calls `task` once with each index below `task_count`, and returns when all have returned.
  void Run(uint32_t task_count, absl::FunctionRef<void(size_t)> task);

 private:
  void RunTasks();

  // Tasks are numbered across calls, modulo 2^32, which is the size of a futex.
  std::atomic<uint32_t> claimed_count_ = 0;
  std::atomic<uint32_t> finished_count_ = 0;
  std::atomic<uint32_t> published_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  uint32_t first_number_ = 0;
  const absl::FunctionRef<void(size_t)>* task_ = nullptr;
  std::vector<std::jthread> workers_;
};

}  // namespace cutover::simulator

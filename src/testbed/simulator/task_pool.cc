#include "simulator/task_pool.h"

namespace cutover::simulator {

TaskPool::TaskPool(size_t thread_count) {
  for (size_t count = 1; count < thread_count; ++count) {
    workers_.emplace_back([this] {
      for (uint32_t seen_count = 0; !is_stopping_; published_count_.wait(seen_count)) {
        seen_count = published_count_;
        RunTasks();
        if (is_stopping_) return;
      }
    });
  }
}

TaskPool::~TaskPool() {
  is_stopping_ = true;
  Run(1, [](size_t) {});
}

void TaskPool::Run(uint32_t task_count, absl::FunctionRef<void(size_t)> task) {
  task_ = &task;
  first_number_ = published_count_;
  published_count_ += task_count;
  published_count_.notify_all();
  RunTasks();
  for (uint32_t count = finished_count_; count != published_count_; count = finished_count_) {
    finished_count_.wait(count);
  }
}

void TaskPool::RunTasks() {
  for (uint32_t number = claimed_count_; number != published_count_; number = claimed_count_) {
    if (!claimed_count_.compare_exchange_weak(number, number + 1)) continue;
    (*task_)(number - first_number_);
    if (++finished_count_ == published_count_) finished_count_.notify_one();
  }
}

}  // namespace cutover::simulator

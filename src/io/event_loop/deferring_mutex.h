#pragma once

#include <functional>
#include <mutex>
#include <utility>

#include "event_loop/task_queue.h"

namespace cutover {

// A mutex for state that background threads share with the host loop. A holder at a low priority
// can be preempted for many milliseconds, and Linux lends priority only to real-time threads. So
// the host loop never calls `lock`: it uses `try_lock`, or leaves its changes with RunOrDefer.
class DeferringMutex {
 public:
  // Runs `change` under the lock without waiting for it: now if it is free, and otherwise on the
  // thread that holds it. Changes run in order, and before any later `lock` or `try_lock` returns.
  void RunOrDefer(std::function<void()> change) {
    deferred_changes_.Push(std::move(change));
    RunDeferredChanges();
  }

  // NOLINTBEGIN(readability-identifier-naming): the names of the standard's Lockable.
  void lock() {
    mutex_.lock();
    deferred_changes_.RunTasks();
  }

  bool try_lock() {
    if (!mutex_.try_lock()) return false;
    deferred_changes_.RunTasks();
    return true;
  }

  void unlock() {
    mutex_.unlock();
    RunDeferredChanges();
  }
  // NOLINTEND(readability-identifier-naming)

 private:
  void RunDeferredChanges() {
    while (!deferred_changes_.IsEmpty() && try_lock()) mutex_.unlock();
  }

  std::mutex mutex_;
  TaskQueue deferred_changes_;
};

}  // namespace cutover

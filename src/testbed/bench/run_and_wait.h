#pragma once

#include <functional>
#include <future>

#include "event_loop/loop_thread.h"

namespace cutover {

// Runs `task` on `thread`, which is not the caller's, and returns when it has ended.
inline void RunAndWait(LoopThread& thread, const std::function<void()>& task) {
  std::packaged_task<void()> packaged_task(task);
  const std::future<void> result = packaged_task.get_future();
  thread.Post([&packaged_task] { std::packaged_task<void()>(std::move(packaged_task))(); });
  result.wait();
}

}  // namespace cutover

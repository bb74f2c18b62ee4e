#pragma once

#include <functional>
#include <mutex>
#include <string>
#include <thread>

#include "transport/core_set.h"
#include "transport/event_loop.h"
#include "transport/thread_priority.h"

namespace cutover {

// An event loop on its own thread, which starts with the first task and has every signal blocked.
class LoopThread {
 public:
  LoopThread(std::string name, ThreadPriority priority);
  LoopThread(const LoopThread&) = delete;
  LoopThread& operator=(const LoopThread&) = delete;
  ~LoopThread() { Stop(); }

  // Thread-safe.
  void Post(std::function<void()> task);

  // Runs the tasks that were already posted and joins the thread. The caller may then destroy the
  // loop's timers and watches. Later tasks never run.
  void Stop();

  EventLoop& GetLoop() { return loop_; }

 private:
  void Start();

  std::string name_;
  ThreadPriority priority_;
  CoreSet cores_ = CoreSet::GetCurrent();
  SteadyClock clock_;
  EventLoop loop_{clock_};
  std::once_flag start_flag_;
  std::thread thread_;
};

}  // namespace cutover

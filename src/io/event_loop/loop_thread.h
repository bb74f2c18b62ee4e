#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <string>
#include <thread>

#include "event_loop/event_loop.h"
#include "system/core_set.h"
#include "system/thread_priority.h"

namespace cutover {

// An event loop on its own thread, which starts with the first task and has every signal blocked.
class LoopThread {
 public:
  LoopThread(std::string name, ThreadPriority priority);
  LoopThread(const LoopThread&) = delete;
  LoopThread& operator=(const LoopThread&) = delete;
  ~LoopThread() { Stop(); }

  // Thread-safe. If the thread cannot be created, the task waits for a later call that creates it.
  void Post(std::function<void()> task);

  // Both start the thread unless it has started, and are thread-safe. Start is for a process's
  // start-up, and throws std::system_error at a limit on threads or memory.
  void Start();
  bool TryStart();
  bool IsStarted() const { return is_started_; }

  // Runs the tasks that were already posted and joins the thread. The caller may then destroy the
  // loop's timers and watches. Later tasks never run.
  void Stop();

  EventLoop& GetLoop() { return loop_; }

 private:
  std::string name_;
  ThreadPriority priority_;
  CoreSet cores_ = CoreSet::GetCurrent();
  SteadyClock clock_;
  EventLoop loop_{clock_};
  std::mutex start_mutex_;
  std::atomic<bool> is_started_ = false;
  std::thread thread_;
};

}  // namespace cutover

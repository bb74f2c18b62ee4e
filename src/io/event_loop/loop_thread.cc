#include "event_loop/loop_thread.h"

#include <system_error>
#include <utility>

#include "event_loop/create_thread.h"

namespace cutover {

LoopThread::LoopThread(std::string name, ThreadPriority priority)
    : name_(std::move(name)), priority_(priority) {}

void LoopThread::Post(std::function<void()> task) {
  loop_.Post(std::move(task));
  TryStart();
}

void LoopThread::Stop() {
  {
    const std::lock_guard lock(start_mutex_);
    is_started_ = true;
  }
  if (!thread_.joinable()) return;
  loop_.Stop();
  thread_.join();
}

bool LoopThread::TryStart() {
  try {
    if (!is_started_) Start();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

void LoopThread::Start() {
  const std::lock_guard lock(start_mutex_);
  if (is_started_) return;
  thread_ = CreateThread(name_, priority_, cores_, [this] { loop_.Run(); });
  is_started_ = true;
}

}  // namespace cutover

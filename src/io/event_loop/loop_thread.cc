#include "event_loop/loop_thread.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <csignal>
#include <system_error>
#include <utility>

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
  sigset_t all_signals;
  sigset_t old_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &old_signals);
  const bool was_suspended = SetPromptnessSuspended(false);
  const absl::Cleanup restore_caller = [&] {
    if (was_suspended) SetPromptnessSuspended(true);
    pthread_sigmask(SIG_SETMASK, &old_signals, nullptr);
  };
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), name_.c_str());
    SetThreadPriority(priority_);
    loop_.Run();
  });
  cores_.ApplyToThread(thread_.native_handle());
  is_started_ = true;
}

}  // namespace cutover

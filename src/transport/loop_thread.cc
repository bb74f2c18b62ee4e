#include "transport/loop_thread.h"

#include <pthread.h>

#include <csignal>
#include <utility>

namespace cutover {

LoopThread::LoopThread(std::string name, ThreadPriority priority)
    : name_(std::move(name)), priority_(priority) {}

void LoopThread::Post(std::function<void()> task) {
  loop_.Post(std::move(task));
  std::call_once(start_flag_, [this] { Start(); });
}

void LoopThread::Stop() {
  std::call_once(start_flag_, [] {});
  if (!thread_.joinable()) return;
  loop_.Stop();
  thread_.join();
}

void LoopThread::Start() {
  sigset_t all_signals;
  sigset_t old_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &old_signals);
  const bool was_suspended = SetPromptnessSuspended(false);
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), name_.c_str());
    SetThreadPriority(priority_);
    loop_.Run();
  });
  cores_.ApplyToThread(thread_.native_handle());
  if (was_suspended) SetPromptnessSuspended(true);
  pthread_sigmask(SIG_SETMASK, &old_signals, nullptr);
}

}  // namespace cutover

#include "transport/loop_thread.h"

#include <pthread.h>
#include <sched.h>

#include <csignal>
#include <utility>

namespace cutover {
namespace {

// At 10, a migration starves beside busy threads (journal/page-transfer.md).
constexpr int kBackgroundNiceIncrement = 5;

// On Linux, both calls affect only the calling thread.
void LowerThreadPriority() {
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_BATCH, &parameters);
  std::ignore = nice(kBackgroundNiceIncrement);
}

}  // namespace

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
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), name_.c_str());
    if (priority_ == ThreadPriority::kBackground) LowerThreadPriority();
    loop_.Run();
  });
  pthread_sigmask(SIG_SETMASK, &old_signals, nullptr);
}

}  // namespace cutover

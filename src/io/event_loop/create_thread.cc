#include "event_loop/create_thread.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <csignal>
#include <utility>

namespace cutover {

std::thread CreateThread(std::string name, ThreadPriority priority, const CoreSet& cores,
                         std::function<void()> body) {
  sigset_t all_signals;
  sigset_t old_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &old_signals);
  const absl::Cleanup restore_signals = [&] {
    pthread_sigmask(SIG_SETMASK, &old_signals, nullptr);
  };
  std::thread thread([name = std::move(name), priority, body = std::move(body)] {
    pthread_setname_np(pthread_self(), name.c_str());
    SetThreadPriority(priority);
    body();
  });
  cores.ApplyToThread(thread.native_handle());
  return thread;
}

}  // namespace cutover

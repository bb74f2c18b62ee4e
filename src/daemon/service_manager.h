#pragma once

#include <functional>
#include <string_view>

#include "event_loop/event_loop.h"

namespace cutover {

// Sends a line such as "READY=1" to systemd (see sd_notify(3)), if that started the process.
void NotifyServiceManager(std::string_view state);

// Delivers SIGTERM and SIGINT on a loop, and ignores each signal that would end the process
// although it requests no stop and reports no fault. Create it before any other thread, since each
// inherits the signal mask.
class StopSignalWatch {
 public:
  StopSignalWatch(EventLoop& loop, std::function<void()> on_signal);

 private:
  FileDescriptor signals_;
  FdWatch watch_;
};

}  // namespace cutover

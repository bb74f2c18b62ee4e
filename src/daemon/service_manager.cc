#include "daemon/service_manager.h"

#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>

#include "base/check.h"

namespace cutover {
namespace {

// Those that request a stop or report a fault of the program, and those that end no process.
constexpr std::array kUnignoredSignals = {SIGTERM, SIGINT,  SIGKILL, SIGABRT, SIGSEGV, SIGBUS,
                                          SIGILL,  SIGFPE,  SIGTRAP, SIGSYS,  SIGSTOP, SIGTSTP,
                                          SIGTTIN, SIGTTOU, SIGCONT, SIGCHLD, SIGURG,  SIGWINCH};

// By default each would end the process, and so its VMs. SIGQUIT is one, since tools send it for a
// stack dump. Without SIGPIPE and SIGXFSZ, the system call fails with EPIPE or EFBIG instead.
void IgnoreOtherSignals() {
  for (int number = 1; number <= SIGRTMAX; ++number) {
    struct sigaction action{};
    // A preloaded profiler keeps its handler.
    if (std::ranges::count(kUnignoredSignals, number) == 0 &&
        sigaction(number, nullptr, &action) == 0 && action.sa_handler == SIG_DFL) {
      std::signal(number, SIG_IGN);
    }
  }
}

FileDescriptor OpenStopSignals() {
  IgnoreOtherSignals();
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  FileDescriptor descriptor(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
  CUTOVER_CHECK(descriptor.IsValid());
  return descriptor;
}

}  // namespace

void NotifyServiceManager(std::string_view state) {
  const char* path = std::getenv("NOTIFY_SOCKET");
  if (path == nullptr) return;
  sockaddr_un address = {.sun_family = AF_UNIX};
  const size_t length = std::string_view(path).copy(address.sun_path, sizeof(address.sun_path));
  // A leading '@' stands for the abstract namespace.
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';
  const FileDescriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sendto(sender.Get(), state.data(), state.size(), MSG_DONTWAIT,
         reinterpret_cast<const sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + length);
}

StopSignalWatch::StopSignalWatch(EventLoop& loop, std::function<void()> on_signal)
    : signals_(OpenStopSignals()),
      watch_(loop, signals_.Get(), [this, on_signal = std::move(on_signal)] {
        signalfd_siginfo signal = {};
        if (read(signals_.Get(), &signal, sizeof(signal)) > 0) on_signal();
      }) {}

}  // namespace cutover

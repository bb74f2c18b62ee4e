#include "daemon/service_manager.h"

#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <csignal>
#include <cstdlib>

#include "base/check.h"

namespace cutover {
namespace {

FileDescriptor OpenStopSignals() {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGHUP, SIG_IGN);
  // A memfd or a log that would exceed RLIMIT_FSIZE then fails with EFBIG.
  std::signal(SIGXFSZ, SIG_IGN);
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

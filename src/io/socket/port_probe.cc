#include "socket/port_probe.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>

#include "socket/socket_address.h"
#include "system/file_descriptor.h"
#include "system/system_error.h"

namespace cutover {
namespace {

// The descriptor is invalid if the address cannot be reached.
absl::StatusOr<FileDescriptor> StartConnection(const std::string& text) {
  const absl::StatusOr<SocketAddress> address =
      SocketAddress::Resolve(text, AF_UNSPEC, SocketAddress::Lookup::kAllowNames);
  if (!address.ok()) return FileDescriptor();
  FileDescriptor probe(socket(address->GetFamily(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!probe.IsValid()) return MakeSystemError("open a socket to probe " + text);
  if (connect(probe.Get(), address->Get(), address->GetSize()) == 0 || errno == EINPROGRESS) {
    return probe;
  }
  return FileDescriptor();
}

// Returns true for a response. A probe that has failed gets a negative descriptor.
bool AdvanceProbe(pollfd& probe) {
  if (probe.revents == 0) return false;
  char byte = 0;
  if (recv(probe.fd, &byte, 1, 0) >= 0) return true;
  if (errno == EAGAIN) {
    shutdown(probe.fd, SHUT_WR);
    probe.events = POLLIN;
  } else {
    probe.fd = -1;
  }
  return false;
}

}  // namespace

absl::StatusOr<std::optional<size_t>> FindRespondingPort(const std::vector<std::string>& addresses,
                                                         Duration timeout) {
  std::vector<FileDescriptor> sockets;
  std::vector<pollfd> probes;
  for (const std::string& address : addresses) {
    absl::StatusOr<FileDescriptor> socket = StartConnection(address);
    if (!socket.ok()) return socket.status();
    probes.push_back({.fd = socket->Get(), .events = POLLOUT});
    sockets.push_back(*std::move(socket));
  }
  const SteadyClock clock;
  const TimePoint deadline = clock.Now() + timeout;
  while (std::ranges::any_of(probes, [](const pollfd& probe) { return probe.fd >= 0; })) {
    const auto timeout_ms = static_cast<int>((deadline - clock.Now()) / 1ms);
    const int ready_count = poll(probes.data(), probes.size(), std::max(timeout_ms, 0));
    if (ready_count == 0) break;
    if (ready_count < 0 && errno != EINTR) return MakeSystemError("wait for a port probe");
    const auto responding = std::ranges::find_if(probes, AdvanceProbe);
    if (responding != probes.end()) return std::optional<size_t>(responding - probes.begin());
  }
  return std::nullopt;
}

}  // namespace cutover

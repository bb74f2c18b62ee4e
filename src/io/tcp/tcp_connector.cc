#include "tcp/tcp_connector.h"

#include <netinet/tcp.h>

#include <string_view>
#include <utility>

#include "system/system_error.h"

namespace cutover {
namespace {

constexpr int kKeepaliveSeconds = 10;
constexpr int kKeepaliveProbeCount = 3;
// TCP_RTO_MIN_US, which Debian 12's headers lack. Kernels before 6.15 refuse it, and wait 200 ms to
// retransmit the last segment of a burst.
constexpr int kMinRetransmitTimeoutOption = 45;
constexpr int kMinRetransmitTimeoutMicroseconds = 10000;

}  // namespace

void ConfigureTcpSocket(int socket, const SocketAddress& peer) {
  SetSocketOption(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  SetSocketOption(socket, IPPROTO_TCP, kMinRetransmitTimeoutOption,
                  kMinRetransmitTimeoutMicroseconds);
  // Frees an accepted connection whose client has lost power.
  SetSocketOption(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveSeconds);
  SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveSeconds);
  SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount);
  // Within one machine nothing is congested, and BBR's pacing would double the CPU time. Between
  // machines the system's algorithm stays, because reno is slow on a lossy link. A socket that
  // has connected with BBR stays paced, so a client's is configured before it connects.
  if (peer.IsLocal()) {
    constexpr std::string_view kAlgorithm = "reno";
    setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
  }
}

TcpConnector::TcpConnector(EventLoop& loop, uint64_t seed)
    : loop_(loop),
      scheduler_(loop.GetTimers(), seed,
                 {.repeat_request = [this](Id id) { OpenSocket(id); },
                  .start = [this](Id id) { Finish(id, absl::OkStatus()); },
                  .on_timeout =
                      [this](Id id) {
                        Finish(id, absl::DeadlineExceededError("the peer does not answer"));
                      }}) {}

void TcpConnector::Connect(Id id, Request request) {
  attempts_[id].request = std::move(request);
  scheduler_.Add(id);
  OpenSocket(id);
}

void TcpConnector::OpenSocket(Id id) {
  const auto found = attempts_.find(id);
  if (found == attempts_.end()) return;
  Attempt& attempt = found->second;
  const SocketAddress& address = attempt.request.address;
  auto opened = std::make_unique<Socket>();
  opened->descriptor =
      FileDescriptor(socket(address.GetFamily(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!opened->descriptor.IsValid()) return Finish(id, MakeSystemError("connect"));
  const int descriptor = opened->descriptor.Get();
  ConfigureTcpSocket(descriptor, address);
  if (attempt.request.max_segment_bytes > 0) {
    SetSocketOption(descriptor, IPPROTO_TCP, TCP_MAXSEG, attempt.request.max_segment_bytes);
  }
  if (connect(descriptor, address.Get(), address.GetSize()) != 0 && errno != EINPROGRESS) {
    return Finish(id, MakeSystemError("connect"));
  }
  opened->watch = std::make_unique<FdWatch>(
      loop_, descriptor, [this, id, socket = opened.get()] { HandleReady(id, *socket); });
  opened->watch->SetEvents(EPOLLOUT);
  (attempt.first == nullptr ? attempt.first : attempt.latest) = std::move(opened);
}

void TcpConnector::HandleReady(Id id, Socket& socket) {
  int error = 0;
  socklen_t size = sizeof(error);
  getsockopt(socket.descriptor.Get(), SOL_SOCKET, SO_ERROR, &error, &size);
  if (error != 0) {
    errno = error;
    return Finish(id, MakeSystemError("connect"));
  }
  Attempt& attempt = attempts_.at(id);
  attempt.connected = std::move(socket.descriptor);
  attempt.first = nullptr;
  attempt.latest = nullptr;
  if (!attempt.request.skips_queue) return scheduler_.OnReachable(id);
  scheduler_.Remove(id);
  Finish(id, absl::OkStatus());
}

void TcpConnector::Finish(Id id, const absl::Status& status) {
  const auto entry = attempts_.extract(id);
  if (entry.empty()) return;
  Attempt& attempt = entry.mapped();
  if (status.ok()) return attempt.request.done(std::move(attempt.connected));
  scheduler_.Remove(id);
  attempt.request.done(status);
}

}  // namespace cutover

#include "transport/stream_handshaker.h"

#include <fmt/format.h>
#include <netinet/tcp.h>

#include <string_view>
#include <utility>

#include "base/check.h"
#include "transport/system_error.h"

namespace cutover {
namespace {

constexpr size_t kMaxServerHandshakes = 512;
constexpr int kMaxAcceptsPerDispatch = 16;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr int kKeepaliveSeconds = 10;
constexpr int kKeepaliveProbeCount = 3;
// TCP_RTO_MIN_US, which Debian 12's headers lack. Kernels before 6.15 refuse it, and wait 200 ms to
// retransmit the last segment of a burst.
constexpr int kMinRetransmitTimeoutOption = 45;
constexpr int kMinRetransmitTimeoutMicroseconds = 10000;

void ConfigureSocket(int socket, const SocketAddress& peer) {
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

absl::StatusOr<FileDescriptor> OpenConnection(const absl::StatusOr<SocketAddress>& address) {
  if (!address.ok()) return address.status();
  FileDescriptor connection(
      socket(address->GetFamily(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!connection.IsValid()) return MakeSystemError("connect");
  ConfigureSocket(connection.Get(), *address);
  if (connect(connection.Get(), address->Get(), address->GetSize()) != 0 && errno != EINPROGRESS) {
    return MakeSystemError("connect");
  }
  return connection;
}

}  // namespace

class StreamHandshaker::Connection {
 public:
  // `done` destroys the connection.
  Connection(EventLoop& loop, FileDescriptor socket, const LocalHost& local,
             std::optional<HostId> peer, Handshake handshake, Callback done)
      : socket_(loop, std::move(socket), local, peer, [this] { HandleReady(); }),
        handshake_(std::move(handshake)),
        done_(std::move(done)),
        timeout_timer_(loop.GetTimers(), [this] {
          Finish(absl::DeadlineExceededError("the peer does not answer the handshake"));
        }) {
    timeout_timer_.StartAfter(local.GetOptions().page_silence_timeout);
    socket_.ScheduleCallback();
  }

 private:
  void HandleReady() {
    const absl::Status status = ExchangeBytes();
    if (!status.ok()) {
      Finish(status);
    } else if (handshake_.IsComplete()) {
      Finish(std::make_shared<EstablishedStream>(
          EstablishedStream{handshake_.TakeSession(), socket_.ReleaseDescriptor(),
                            std::move(input_), std::move(output_)}));
    } else {
      socket_.SetInterest(/*wants_input=*/true, !output_.IsEmpty());
    }
  }

  absl::Status ExchangeBytes() {
    CUTOVER_RETURN_IF_ERROR(socket_.Receive(input_, kMaxRecordBytes));
    ByteSpan input = input_.GetBytes();
    absl::Status status = handshake_.Continue(input, output_);
    input_.Consume(input_.GetSize() - input.size());
    // The stream sends the server's hello, once it can apply the peer's link faults.
    if (!handshake_.IsComplete()) status.Update(socket_.Send(output_));
    return status;
  }

  void Finish(const absl::StatusOr<StreamPtr>& result) {
    const Callback done = std::move(done_);
    done(result);
  }

  TcpSocket socket_;
  Handshake handshake_;
  Callback done_;
  Timer timeout_timer_;
  ByteQueue input_;
  ByteQueue output_;
};

StreamHandshaker::StreamHandshaker(EventLoop& loop, int listener, LocalHost& local,
                                   Resolver& resolver,
                                   std::function<void(const StreamPtr&)> on_accepted)
    : loop_(loop),
      listener_(listener),
      local_(local),
      resolver_(resolver),
      on_accepted_(std::move(on_accepted)),
      listener_watch_(loop, listener_, [this] { AcceptConnections(); }),
      resume_timer_(loop.GetTimers(), [this] { listener_watch_.SetEvents(EPOLLIN); }) {}

StreamHandshaker::~StreamHandshaker() = default;

void StreamHandshaker::Connect(const HostRef& target, Purpose purpose, const Callback& done) {
  const Callback finish = [this, target, done](const absl::StatusOr<StreamPtr>& result) {
    local_.LogFailure(fmt::format("no connection to host {} at {}", target.name, target.address),
                      result.status());
    done(result);
  };
  resolver_.Resolve(target.address, [=, this](const absl::StatusOr<SocketAddress>& address) {
    absl::StatusOr<FileDescriptor> socket = OpenConnection(address);
    if (!socket.ok()) {
      finish(socket.status());
      return;
    }
    AddConnection(clients_, *std::move(socket), target.id,
                  Handshake(local_, TlsProtocol::kTls, target, purpose), finish);
  });
}

void StreamHandshaker::AcceptConnections() {
  for (int count = 0; count < kMaxAcceptsPerDispatch; ++count) {
    SocketAddress address;
    socklen_t size = SocketAddress::kCapacity;
    FileDescriptor socket(accept4(listener_, address.Get(), &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.IsValid()) {
      if (errno == EAGAIN || errno == ECONNABORTED) return;
      // Without a free descriptor the listener stays ready, and the loop would spin.
      local_.LogFailure("listener", MakeSystemError("accept a connection"));
      listener_watch_.SetEvents(0);
      resume_timer_.StartAfter(kAcceptRetryDelay);
      return;
    }
    ConfigureSocket(socket.Get(), address);
    if (servers_.size() >= kMaxServerHandshakes) servers_.erase(servers_.begin());
    AddConnection(servers_, std::move(socket), std::nullopt, Handshake(local_, TlsProtocol::kTls),
                  [this, address](const absl::StatusOr<StreamPtr>& result) {
                    if (result.ok()) {
                      on_accepted_(*result);
                    } else {
                      local_.LogFailure("refused a connection from " + address.ToString(),
                                        result.status());
                    }
                  });
  }
}

void StreamHandshaker::AddConnection(ConnectionMap& connections, FileDescriptor socket,
                                     std::optional<HostId> peer, Handshake handshake,
                                     const Callback& done) {
  const uint64_t id = next_connection_id_++;
  connections[id] =
      std::make_unique<Connection>(loop_, std::move(socket), local_, peer, std::move(handshake),
                                   [&connections, id, done](const auto& result) {
                                     connections.erase(id);
                                     done(result);
                                   });
}

}  // namespace cutover

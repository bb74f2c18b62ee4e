#include "tcp/stream_handshaker.h"

#include <fmt/format.h>

#include <array>
#include <utility>

#include "base/check.h"
#include "system/system_error.h"

namespace cutover {
namespace {

constexpr size_t kMaxServerHandshakes = 512;
constexpr int kMaxAcceptsPerDispatch = 16;
constexpr Duration kAcceptRetryDelay = 100ms;
// The kernel's choice, and then those that fit the least MTUs of IPv6 and IPv4. Linux probes the
// path MTU of TCP only if a system-wide setting says so.
constexpr std::array kSegmentSizes = {0, 1220, 536};
constexpr Duration kStallCheckInterval = 100ms;
// For signs of a black hole that a slow server or an earlier loss would give too.
constexpr Duration kInboundStallTimeout = 600ms;

}  // namespace

class StreamHandshaker::Connection {
 public:
  // `done` destroys the connection. With `detects_black_hole`, it receives OutOfRange if the path
  // seems to drop large segments.
  Connection(EventLoop& loop, FileDescriptor socket, const LocalHost& local,
             std::optional<HostId> peer, Handshake handshake, bool detects_black_hole,
             Callback done)
      : socket_(loop, std::move(socket), local, peer, [this] { HandleReady(); }),
        handshake_(std::move(handshake)),
        done_(std::move(done)),
        timeout_timer_(
            loop.GetTimers(),
            [this] {
              Finish(absl::DeadlineExceededError("the peer does not answer the handshake"));
            }),
        stall_timer_(loop.GetTimers(), [this] { CheckStall(); }) {
    if (detects_black_hole) stall_timer_.StartAfter(kStallCheckInterval);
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

  void CheckStall() {
    const TcpLossState loss = socket_.GetLossState();
    if (loss.timeout_count > (silence_ < 2 * kStallCheckInterval ? 2 : 0) ||
        (silence_ >= kInboundStallTimeout &&
         (loss.has_received_out_of_order || handshake_.IsWaitingForPadding()))) {
      return Finish(absl::OutOfRangeError("the path drops large segments"));
    }
    silence_ += kStallCheckInterval;
    stall_timer_.StartAfter(kStallCheckInterval);
  }

  absl::Status ExchangeBytes() {
    CUTOVER_RETURN_IF_ERROR(socket_.Receive(input_, kMaxRecordBytes));
    ByteSpan input = input_.GetBytes();
    if (!input.empty()) silence_ = {};
    absl::Status status = handshake_.Continue(input, output_);
    input_.Consume(input_.GetSize() - input.size());
    // The stream sends the server's hello, once it can apply the peer's link faults.
    if (!handshake_.IsComplete()) status.Update(SendFlight());
    return status;
  }

  // The last byte is a segment of its own. If the path drops the others, the client receives it out
  // of order, and so can tell a black hole from a slow server.
  absl::Status SendFlight() {
    if (output_.GetSize() > 1) {
      ByteQueue head;
      head.Append(output_.GetBytes().first(output_.GetSize() - 1));
      CUTOVER_RETURN_IF_ERROR(socket_.Send(head));
      output_.Consume(output_.GetSize() - 1 - head.GetSize());
    }
    return socket_.Send(output_);
  }

  void Finish(const absl::StatusOr<StreamPtr>& result) {
    const Callback done = std::move(done_);
    done(result);
  }

  TcpSocket socket_;
  Handshake handshake_;
  Callback done_;
  Timer timeout_timer_;
  Timer stall_timer_;
  Duration silence_{};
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
      connector_(loop, static_cast<uint64_t>(local.GetSelf().id)),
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
    if (!address.ok()) return finish(address.status());
    StartClient(target, *address, purpose, 0, finish);
  });
}

void StreamHandshaker::StartClient(const HostRef& target, const SocketAddress& address,
                                   Purpose purpose, size_t segment_size_index,
                                   const Callback& done) {
  const uint64_t id = next_connection_id_++;
  const bool has_smaller_size = segment_size_index + 1 < kSegmentSizes.size();
  const Callback finish = [=, this](const absl::StatusOr<StreamPtr>& result) {
    connector_.OnHandshakeEnded(id);
    if (!has_smaller_size || !absl::IsOutOfRange(result.status())) return done(result);
    StartClient(target, address, purpose, segment_size_index + 1, done);
  };
  const auto start_handshake = [=, this](absl::StatusOr<FileDescriptor> socket) {
    if (!socket.ok()) return done(socket.status());
    AddConnection(clients_, *std::move(socket), target.id,
                  Handshake(local_, TlsProtocol::kTls, target, purpose), has_smaller_size, finish);
  };
  connector_.Connect(id, {.address = address,
                          .max_segment_bytes = kSegmentSizes.at(segment_size_index),
                          .skips_queue = purpose != Purpose::kChannel,
                          .done = start_handshake});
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
    ConfigureTcpSocket(socket.Get(), address);
    if (servers_.size() >= kMaxServerHandshakes) servers_.erase(servers_.begin());
    AddConnection(
        servers_, std::move(socket), std::nullopt, Handshake(local_, TlsProtocol::kTls),
        /*detects_black_hole=*/false, [this, address](const absl::StatusOr<StreamPtr>& result) {
          if (result.ok()) {
            on_accepted_(*result);
          } else {
            local_.LogFailure("refused a connection from " + address.ToString(), result.status());
          }
        });
  }
}

void StreamHandshaker::AddConnection(ConnectionMap& connections, FileDescriptor socket,
                                     std::optional<HostId> peer, Handshake handshake,
                                     bool detects_black_hole, const Callback& done) {
  const uint64_t id = next_connection_id_++;
  connections[id] = std::make_unique<Connection>(loop_, std::move(socket), local_, peer,
                                                 std::move(handshake), detects_black_hole,
                                                 [&connections, id, done](const auto& result) {
                                                   connections.erase(id);
                                                   done(result);
                                                 });
}

}  // namespace cutover

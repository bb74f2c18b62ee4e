#include "bench/tcp_relay.h"

#include <array>
#include <deque>
#include <string>

#include "bench/byte_stream.h"

namespace cutover {
namespace {

constexpr size_t kMaxQueuedChunks = 256;

// The bytes that travel in one direction.
struct Flow {
  struct Chunk {
    TimePoint due_time;
    // Empty marks the end of the sender's stream.
    std::string bytes;
  };

  LinkCondition condition;
  std::deque<Chunk> chunks;
  bool has_ended = false;
  bool is_output_full = false;

  bool CanRead() const {
    return !condition.is_dropped && !has_ended && chunks.size() < kMaxQueuedChunks;
  }
  bool HasOutput() const { return !condition.is_dropped && !chunks.empty(); }

  void ReadFrom(ByteStream& sender, TimePoint now) {
    std::array<uint8_t, 65536> buffer;
    while (CanRead()) {
      const absl::StatusOr<size_t> size = sender.Read(buffer);
      if (size.ok() && *size == 0) return;
      has_ended = !size.ok();
      chunks.push_back(
          {now + condition.delay, std::string(AsText({buffer.data(), size.value_or(0)}))});
    }
  }

  // Returns false once the end of the stream is due.
  bool WriteTo(ByteStream& receiver, TimePoint now) {
    is_output_full = false;
    while (HasOutput() && chunks.front().due_time <= now && !is_output_full) {
      std::string& bytes = chunks.front().bytes;
      if (bytes.empty()) return false;
      // The opposite flow reports a dead receiver, subject to its own faults.
      bytes.erase(0, receiver.Write(AsBytes(bytes)).value_or(bytes.size()));
      is_output_full = !bytes.empty();
      if (bytes.empty()) chunks.pop_front();
    }
    return true;
  }
};

}  // namespace

struct TcpRelay::Route {
  Node server;
  SocketAddress address;
  ClientResolver resolve_client;
  FileDescriptor listener;
  std::unique_ptr<FdWatch> watch;
};

class TcpRelay::Connection {
 public:
  Connection(TcpRelay& relay, const Route& route, FileDescriptor socket, uint16_t source_port)
      : relay_(relay),
        route_(route),
        source_port_(source_port),
        timer_(relay.loop_.GetTimers(), [this] { Forward(); }) {
    streams_ = {CreatePlainStream(std::move(socket)),
                CreatePlainStream(StartTcpConnection(route.address))};
    for (size_t side = 0; side < 2; ++side) {
      watches_[side] = std::make_unique<FdWatch>(relay.loop_, streams_[side]->GetDescriptor(),
                                                 [this] { Forward(); });
    }
    ResolveClient();
  }

  void ResolveClient() {
    if (client_.has_value()) return;
    client_ = route_.resolve_client(source_port_, GetLocalPort(route_.listener));
    ApplyRules();
  }

  void ApplyRules() {
    if (!client_.has_value()) return;
    flows_[0].condition = GetLinkCondition(relay_.rules_, *client_, route_.server);
    flows_[1].condition = GetLinkCondition(relay_.rules_, route_.server, *client_);
    timer_.StartAfter(0s);
  }

 private:
  void Forward() {
    const TimePoint now = relay_.loop_.Now();
    for (size_t side = 0; side < 2; ++side) {
      Flow& flow = flows_[side];
      flow.ReadFrom(*streams_[side], now);
      if (!flow.WriteTo(*streams_[1 - side], now)) {
        relay_.connections_.remove_if([self = this](auto& other) { return other.get() == self; });
        return;
      }
      if (flow.HasOutput() && !flow.is_output_full) {
        timer_.StartNoLaterThan(flow.chunks.front().due_time);
      }
    }
    for (size_t side = 0; side < 2; ++side) {
      watches_[side]->SetEvents((flows_[side].CanRead() ? uint32_t{EPOLLIN} : 0) |
                                (flows_[1 - side].is_output_full ? uint32_t{EPOLLOUT} : 0));
    }
  }

  TcpRelay& relay_;
  const Route& route_;
  uint16_t source_port_;
  std::optional<Node> client_;
  // Index 0 is the client and what it sends; index 1 is the server.
  std::array<std::unique_ptr<ByteStream>, 2> streams_;
  std::array<std::unique_ptr<FdWatch>, 2> watches_;
  std::array<Flow, 2> flows_;
  Timer timer_;
};

TcpRelay::TcpRelay(EventLoop& loop) : loop_(loop) {}
TcpRelay::~TcpRelay() = default;

absl::StatusOr<uint16_t> TcpRelay::AddRoute(Node server, const SocketAddress& address,
                                            ClientResolver resolve_client) {
  absl::StatusOr<FileDescriptor> listener = ListenOnTcp("127.0.0.1", 0);
  if (!listener.ok()) return listener.status();
  Route& route = *routes_.emplace_back(std::make_unique<Route>(
      Route{server, address, std::move(resolve_client), *std::move(listener)}));
  route.watch =
      std::make_unique<FdWatch>(loop_, route.listener.Get(), [this, &route] { Accept(route); });
  return GetLocalPort(route.listener);
}

void TcpRelay::SetRules(std::vector<LinkFaultRule> rules) {
  rules_ = std::move(rules);
  for (const std::unique_ptr<Connection>& connection : connections_) connection->ApplyRules();
}

void TcpRelay::ResolveClients() {
  for (const std::unique_ptr<Connection>& connection : connections_) connection->ResolveClient();
}

void TcpRelay::Accept(const Route& route) {
  SocketAddress source;
  FileDescriptor socket = AcceptConnection(route.listener, &source);
  if (!socket.IsValid()) return;
  connections_.push_back(
      std::make_unique<Connection>(*this, route, std::move(socket), source.GetPort()));
}

}  // namespace cutover

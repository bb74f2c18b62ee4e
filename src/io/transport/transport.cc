#include "transport/transport.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "datagram/udp_network.h"
#include "page_transport/tcp_page_transport.h"
#include "tcp/tcp_network.h"

namespace cutover {
namespace {

constexpr Duration kCredentialCheckInterval = 1s;

// Each time that Linux doubles the descriptor table of a process with threads, it waits for an RCU
// grace period of tens of milliseconds, and so does every thread that opens a descriptor meanwhile.
// The table never shrinks.
void GrowDescriptorTable(const FileDescriptor& open_descriptor) {
  constexpr rlim_t kTableSize = 8192;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const auto last_index = static_cast<int>(std::min(limit.rlim_cur, kTableSize) - 1);
  const FileDescriptor copy(fcntl(open_descriptor.Get(), F_DUPFD_CLOEXEC, last_index));
}

class SocketTransport final : public Transport {
 public:
  SocketTransport(EventLoop& loop, BoundEndpoint endpoint, std::unique_ptr<DatagramIo> io,
                  std::unique_ptr<LocalHost> local)
      : endpoint_(std::move(endpoint)),
        local_(std::move(local)),
        credential_timer_(handshake_thread_.GetLoop().GetTimers(), [this] { CheckCredentials(); }),
        resolver_(handshake_thread_.GetLoop(),
                  SocketAddress::GetLocalAddress(endpoint_.listener.Get()).GetFamily()),
        stream_handshaker_(handshake_thread_.GetLoop(), endpoint_.listener.Get(), *local_,
                           resolver_, std::bind_front(&SocketTransport::DispatchStream, this)),
        pages_(loop, *local_, handshake_thread_, stream_handshaker_) {
    if (local_->GetOptions().channel_protocol != ChannelProtocol::kTcp) {
      network_ = std::make_unique<UdpNetwork>(loop, endpoint_, std::move(io), *local_,
                                              handshake_thread_, resolver_);
    } else {
      network_ = std::make_unique<TcpNetwork>(loop, *local_, handshake_thread_, stream_handshaker_);
    }
    // The first task starts the thread, which owns its loop from here on.
    handshake_thread_.Post([this] { CheckCredentials(); });
  }
  SocketTransport(const SocketTransport&) = delete;
  SocketTransport& operator=(const SocketTransport&) = delete;
  ~SocketTransport() override { handshake_thread_.Stop(); }

  Network& GetNetwork() override { return *network_; }
  PageTransport& GetPageTransport() override { return pages_; }
  void SetReceiver(PacketReceiver* receiver) override { network_->SetReceiver(receiver); }
  size_t GetSessionCount() const override { return network_->GetSessionCount(); }
  std::string FindPeerProcess(const HostRef& host) const override {
    return network_->FindPeerProcess(host);
  }

 private:
  void CheckCredentials() {
    local_->LogFailure("reloaded credentials", local_->RefreshCredentials());
    credential_timer_.StartAfter(kCredentialCheckInterval);
  }

  void DispatchStream(const StreamHandshaker::StreamPtr& stream) {
    if (stream->session.purpose != Purpose::kChannel) {
      pages_.AddStream(stream);
    } else if (local_->GetOptions().channel_protocol == ChannelProtocol::kTcp) {
      static_cast<TcpNetwork&>(*network_).AddStream(stream);
    } else {
      local_->LogFailure("refused a channel session from host " + stream->session.peer.name,
                         absl::FailedPreconditionError("it uses TCP and this host uses UDP"));
    }
  }

  BoundEndpoint endpoint_;
  std::unique_ptr<LocalHost> local_;
  LoopThread handshake_thread_{"handshake", ThreadPriority::kBackground};
  Timer credential_timer_;
  Resolver resolver_;
  StreamHandshaker stream_handshaker_;
  TcpPageTransport pages_;
  std::unique_ptr<SessionNetwork> network_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Transport>> Transport::Create(EventLoop& loop,
                                                             BoundEndpoint endpoint,
                                                             const HostRef& self,
                                                             const TransportOptions& options) {
  GrowDescriptorTable(endpoint.listener);
  auto local = std::make_unique<LocalHost>(self, options);
  CUTOVER_RETURN_IF_ERROR(local->RefreshCredentials());
  const int socket = endpoint.data_socket.Get();
  absl::StatusOr<std::unique_ptr<DatagramIo>> io =
      options.channel_protocol == ChannelProtocol::kUdpIoUring ? CreateUringIo(socket)
                                                               : CreateMmsgIo(socket);
  if (!io.ok()) return io.status();
  return std::make_unique<SocketTransport>(loop, std::move(endpoint), *std::move(io),
                                           std::move(local));
}

}  // namespace cutover

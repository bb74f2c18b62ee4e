#include "datagram/udp_network.h"

#include <array>
#include <utility>

#include "base/prefetch.h"
#include "datagram/path_mtu_prober.h"

namespace cutover {
namespace {

constexpr size_t kMaxEarlyDatagrams = 128;
constexpr uint64_t kBusyPacketCount = 16;
// The header, nonce and tag of a DTLS record.
constexpr size_t kRecordOverheadBytes = 37;
constexpr std::array<uint8_t, kMaxDatagramBytes> kProbePadding{};

}  // namespace

// What it adds to its codec belongs to the host loop. An I/O thread may destroy it.
class UdpNetwork::UdpSession final : public ChannelSession, public SessionCodec {
 public:
  UdpSession(UdpNetwork& network, EstablishedDatagramSession established,
             const PathMtuProber& prober)
      : SessionCodec(std::move(established), prober.GetDatagramBytes()),
        network_(network),
        prober_(prober) {}

  const Session& GetSession() const override { return GetState(); }

  void Send(ByteSpan packet, bool is_urgent) override {
    if (network_.io_threads_.IsActive()) return QueueForThread(packet, {}, is_urgent);
    CountSentPacket(packet.size());
    Encode(packet, is_urgent, network_.socket_.GetWriter());
    ReleaseBuffersUnlessBusy();
  }

  void SendWithHoles(MutableByteSpan packet, std::span<PacketHole> holes, bool is_urgent) override {
    if (network_.io_threads_.IsActive()) return QueueForThread(packet, holes, is_urgent);
    ChannelSession::SendWithHoles(packet, holes, is_urgent);
  }

  // The record buffers are 33 of a session's 76 KiB, but allocating them costs 1 us per packet.
  void ReleaseBuffersUnlessBusy() {
    if (GetRecentPacketCount() < kBusyPacketCount) ReleaseBuffers();
  }

  void Close() override {
    network_.io_threads_.RemoveSession(*this);
    network_.socket_.GetWriter().Queue(GetPeer(),
                                       {.type = DatagramType::kReset, .session_id = GetId()}, {});
  }

  void OnIdle() override { ReleaseBuffersUnlessBusy(); }

  // Ignores an id that is not that of a probe.
  void HandleProbeAnswer(uint64_t probe_id) {
    prober_.OnProbeAnswered(probe_id ^ GetId());
    SetDatagramBytes(prober_.GetDatagramBytes());
  }

 private:
  void QueueForThread(ByteSpan packet, std::span<PacketHole> holes, bool is_urgent) {
    CountSentPacket(packet.size());
    network_.io_threads_.GetThread(*this).Queue(shared_from_this(), packet, holes, is_urgent);
  }

  void CountSentPacket(size_t size_bytes) {
    if (sizeof(DatagramHeader) + kRecordOverheadBytes + size_bytes > kMinDatagramBytes) {
      ProbePathMtu();
    }
    network_.io_threads_.CountPacket(size_bytes);
  }

  // A probe is a packet of a session that does not exist, so every version answers it with a reset.
  void ProbePathMtu() {
    for (const size_t size : prober_.OnLargeRecord(network_.loop_.Now())) {
      network_.socket_.GetWriter().Queue(
          GetPeer(), {.type = DatagramType::kPacket, .session_id = GetId() ^ size},
          ByteSpan(kProbePadding).first(size - sizeof(DatagramHeader)));
    }
  }

  UdpNetwork& network_;
  PathMtuProber prober_;
};

UdpNetwork::UdpNetwork(EventLoop& loop, const BoundEndpoint& endpoint,
                       std::unique_ptr<DatagramIo> io, LocalHost& local,
                       LoopThread& handshake_thread, Resolver& resolver)
    : SessionNetwork(loop.GetTimers(), local),
      loop_(loop),
      handshake_thread_(handshake_thread),
      mailbox_(loop),
      socket_(loop, endpoint.data_socket.Get(), std::move(io), local,
              FdWatch::Priority::kDeferrable, std::bind_front(&UdpNetwork::HandleDatagrams, this)),
      io_threads_(loop, endpoint, socket_, local,
                  {.list_sessions = std::bind_front(&UdpNetwork::ListCodecs, this),
                   .receive = std::bind_front(&UdpNetwork::HandleBatch, this)}),
      wake_socket_(endpoint.wake_socket.Get()),
      wake_watch_(loop, wake_socket_, [this] { DiscardWakeDatagrams(); }),
      handshaker_(
          handshake_thread.GetLoop(), endpoint.handshake_socket.Get(), local, resolver,
          {.on_established =
               [this](const std::shared_ptr<EstablishedDatagramSession>& established) {
                 mailbox_.Post([this, established] { AdoptSession(std::move(*established)); });
               },
           .on_address_resolved =
               [this](HostId peer, uint64_t session_id, const SocketAddress& address) {
                 mailbox_.Post([=, this] {
                   UdpSession* const session =
                       FindSession({.sender = peer, .session_id = session_id});
                   if (session != nullptr) session->SetAddress(address);
                 });
               },
           .on_failed =
               [this](const HostRef& target, const absl::Status& status) {
                 mailbox_.Post([=, this] { HandleConnectFailure(target, status); });
               }}) {}

void UdpNetwork::Flush() {
  socket_.GetWriter().Flush();
  io_threads_.Flush();
}

Duration UdpNetwork::GetReceiveDelay() const {
  if (!HasReceiveTimestamp()) return {};
  return std::max(std::chrono::system_clock::now() - timestamp_, Duration::zero());
}

void UdpNetwork::Connect(const HostRef& target) {
  handshake_thread_.Post([this, target] { handshaker_.Connect(target); });
}

void UdpNetwork::AdoptSession(EstablishedDatagramSession established) {
  const PathMtuProber prober(established.max_datagram_bytes);
  const auto session = std::make_shared<UdpSession>(*this, std::move(established), prober);
  io_threads_.AddSession(session);
  AddSession(session);
  for (StoredDatagram& stored : std::exchange(early_datagrams_, {})) {
    const ReceivedDatagram datagram = stored.GetView();
    if (FindSession(datagram.header) == session.get()) {
      std::span datagrams(&datagram, 1);
      session->Decode(datagrams, loop_.Now(), joined_record_, batch_);
    } else if (IsConnecting(datagram.header.sender)) {
      early_datagrams_.push_back(std::move(stored));
    }
  }
  DeliverPackets(batch_);
  batch_.Clear();
}

std::vector<std::shared_ptr<SessionCodec>> UdpNetwork::ListCodecs() const {
  std::vector<std::shared_ptr<SessionCodec>> codecs;
  for (const std::shared_ptr<ChannelSession>& session : ListSessions()) {
    codecs.push_back(std::static_pointer_cast<UdpSession>(session));
  }
  return codecs;
}

UdpNetwork::UdpSession* UdpNetwork::FindSession(const DatagramHeader& header) const {
  const SessionPair* const sessions = FindSessions(header.sender);
  if (sessions == nullptr) return nullptr;
  for (const std::shared_ptr<ChannelSession>& entry : *sessions) {
    auto* const session = static_cast<UdpSession*>(entry.get());
    if (session != nullptr && session->GetId() == header.session_id) return session;
  }
  return nullptr;
}

// Each pass takes one dependent load for the whole batch, so that the cache misses overlap.
void UdpNetwork::PrefetchSessions(std::span<const ReceivedDatagram> datagrams) const {
  const auto find_session = [this](const ReceivedDatagram& datagram) {
    const SessionPair* const sessions = FindSessions(datagram.from.id);
    return sessions == nullptr ? nullptr : static_cast<const UdpSession*>(sessions->front().get());
  };
  for (const ReceivedDatagram& datagram : datagrams) PrefetchPeer(datagram.from.id);
  for (const ReceivedDatagram& datagram : datagrams) Prefetch(find_session(datagram));
  for (const ReceivedDatagram& datagram : datagrams) {
    if (const UdpSession* session = find_session(datagram))
      Prefetch(session->GetSession().tls.get());
  }
}

void UdpNetwork::HandleDatagrams(std::span<const ReceivedDatagram> datagrams) {
  if (datagrams.size() > 1) PrefetchSessions(datagrams);
  const TimePoint now = loop_.Now();
  while (!datagrams.empty()) {
    const ReceivedDatagram& datagram = datagrams.front();
    const DatagramType type = datagram.header.type;
    UdpSession* session = FindSession(datagram.header);
    if (session == nullptr) {
      mailbox_.RunTasks();
      session = FindSession(datagram.header);
    }
    if (session == nullptr) {
      if (type == DatagramType::kPacket) HandleUnknownSession(datagram);
      if (type == DatagramType::kReset) HandleProbeAnswer(datagram.header);
    } else if (type == DatagramType::kPacket) {
      session->Decode(datagrams, now, joined_record_, batch_);
      session->ReleaseBuffersUnlessBusy();
      continue;
    } else if (type == DatagramType::kReset) {
      RemoveSession(*session);
    }
    datagrams = datagrams.subspan(1);
  }
  DeliverPackets(batch_);
  batch_.Clear();
}

void UdpNetwork::HandleUnknownSession(const ReceivedDatagram& datagram) {
  if (IsConnecting(datagram.from.id)) {
    if (early_datagrams_.size() == kMaxEarlyDatagrams) early_datagrams_.pop_front();
    early_datagrams_.emplace_back(datagram);
    return;
  }
  socket_.GetWriter().Queue(
      datagram.from, {.type = DatagramType::kReset, .session_id = datagram.header.session_id}, {});
  socket_.GetWriter().Flush();
}

void UdpNetwork::HandleProbeAnswer(const DatagramHeader& header) {
  const SessionPair* const sessions = FindSessions(header.sender);
  if (sessions == nullptr) return;
  for (const std::shared_ptr<ChannelSession>& session : *sessions) {
    if (session != nullptr) static_cast<UdpSession&>(*session).HandleProbeAnswer(header.session_id);
  }
}

// The first datagrams of a new session may precede the thread's copy of it, so they go first.
void UdpNetwork::HandleBatch(const PacketBatch& batch) {
  for (const StoredDatagram& datagram : batch.unmatched) {
    HandleDatagrams(std::array{datagram.GetView()});
  }
  for (const PacketBatch::Packet& packet : batch.packets) {
    static_cast<UdpSession&>(*packet.session).ReleaseBuffersUnlessBusy();
  }
  DeliverPackets(batch);
}

void UdpNetwork::DeliverPackets(const PacketBatch& batch) {
  for (const std::shared_ptr<SessionCodec>& session : batch.failed_sessions) {
    RemoveSession(static_cast<UdpSession&>(*session));
  }
  packets_.clear();
  ByteSpan bytes = batch.bytes.GetBytes();
  for (const PacketBatch::Packet& packet : batch.packets) {
    packets_.push_back({packet.session->GetPeerId(), bytes.first(packet.size_bytes)});
    bytes = bytes.subspan(packet.size_bytes);
  }
  if (packets_.size() > 1) PrefetchFor(packets_);
  for (size_t index = 0; index < packets_.size(); ++index) {
    const PacketBatch::Packet& packet = batch.packets[index];
    timestamp_ = packet.timestamp;
    io_threads_.CountPacket(packet.size_bytes);
    Deliver(static_cast<UdpSession&>(*packet.session), packets_[index].bytes);
  }
}

void UdpNetwork::DiscardWakeDatagrams() {
  std::array<mmsghdr, 16> messages{};
  recvmmsg(wake_socket_, messages.data(), messages.size(), 0, nullptr);
}

}  // namespace cutover

#include "transport/udp_network.h"

#include <array>
#include <utility>

#include "base/prefetch.h"
#include "transport/reassembler.h"

namespace cutover {
namespace {

constexpr size_t kMaxEarlyDatagrams = 128;
constexpr uint64_t kBusyPacketCount = 16;

}  // namespace

class UdpNetwork::UdpSession final : public ChannelSession {
 public:
  UdpSession(UdpNetwork& network, EstablishedDatagramSession established)
      : network_(network),
        id_(established.id),
        peer_{established.session.peer.id, established.address},
        max_fragment_bytes_(established.max_datagram_bytes - sizeof(DatagramHeader)),
        session_(std::move(established.session)) {}

  uint64_t GetId() const { return id_; }
  const Session& GetSession() const override { return session_; }
  Reassembler& GetReassembler() { return reassembler_; }

  // The record buffers are 33 of a session's 76 KiB, but allocating them costs 1 us per packet.
  void ReleaseBuffersUnlessBusy() {
    if (GetRecentPacketCount() < kBusyPacketCount) session_.tls->ReleaseBuffers();
  }

  void Send(ByteSpan packet, bool is_urgent) override {
    network_.record_.Clear();
    if (!session_.tls->Encrypt(packet, network_.record_)) return;
    ReleaseBuffersUnlessBusy();
    ByteSpan rest = network_.record_.GetBytes();
    DatagramHeader header{
        .type = DatagramType::kPacket,
        .fragment_count = static_cast<uint8_t>(((rest.size() - 1) / max_fragment_bytes_) + 1),
        .sequence = ++packet_count_,
        .session_id = id_};
    for (; !rest.empty(); ++header.fragment_index) {
      const size_t size = std::min(rest.size(), max_fragment_bytes_);
      network_.socket_.Queue(peer_, header, rest.first(size));
      rest = rest.subspan(size);
    }
    std::vector<DatagramPeer>& hosts = network_.hosts_to_wake_;
    if (is_urgent && (hosts.empty() || hosts.back().id != peer_.id)) hosts.push_back(peer_);
  }

  void Close() override {
    network_.socket_.Queue(peer_, {.type = DatagramType::kReset, .session_id = id_}, {});
  }

 private:
  UdpNetwork& network_;
  uint64_t id_;
  DatagramPeer peer_;
  uint32_t packet_count_ = 0;
  size_t max_fragment_bytes_;
  Session session_;
  Reassembler reassembler_;
};

UdpNetwork::UdpNetwork(EventLoop& loop, const BoundEndpoint& endpoint,
                       std::unique_ptr<DatagramIo> io, LocalHost& local,
                       LoopThread& handshake_thread, Resolver& resolver)
    : SessionNetwork(loop.GetTimers(), local),
      handshake_thread_(handshake_thread),
      mailbox_(loop),
      socket_(loop, endpoint.data_socket.Get(), std::move(io), local,
              FdWatch::Priority::kDeferrable, std::bind_front(&UdpNetwork::HandleDatagrams, this)),
      wake_socket_(endpoint.wake_socket.Get()),
      wake_watch_(loop, wake_socket_, [this] { DiscardWakeDatagrams(); }),
      handshaker_(
          handshake_thread.GetLoop(), endpoint.handshake_socket.Get(), local, resolver,
          {.on_established =
               [this](const std::shared_ptr<EstablishedDatagramSession>& established) {
                 mailbox_.Post([this, established] { AdoptSession(std::move(*established)); });
               },
           .on_failed =
               [this](const HostRef& target, const absl::Status& status) {
                 mailbox_.Post([=, this] { HandleConnectFailure(target, status); });
               }}) {}

void UdpNetwork::Flush() {
  for (const DatagramPeer& peer : hosts_to_wake_) {
    socket_.Queue(peer, {.socket = SocketIndex::kWake, .type = DatagramType::kWake}, {});
  }
  hosts_to_wake_.clear();
  socket_.Flush();
}

void UdpNetwork::Connect(const HostRef& target) {
  handshake_thread_.Post([this, target] { handshaker_.Connect(target); });
}

void UdpNetwork::AdoptSession(EstablishedDatagramSession established) {
  const auto session = std::make_shared<UdpSession>(*this, std::move(established));
  AddSession(session);
  for (EarlyDatagram& datagram : std::exchange(early_datagrams_, {})) {
    if (FindSession(datagram.header) == session) {
      HandleFragment(session, datagram.header, AsBytes(datagram.payload));
    } else if (IsConnecting(datagram.header.sender)) {
      early_datagrams_.push_back(std::move(datagram));
    }
  }
  DeliverPackets();
}

std::shared_ptr<UdpNetwork::UdpSession> UdpNetwork::FindSession(
    const DatagramHeader& header) const {
  const SessionPair* const sessions = FindSessions(header.sender);
  if (sessions == nullptr) return nullptr;
  for (const std::shared_ptr<ChannelSession>& session : *sessions) {
    if (session != nullptr && static_cast<UdpSession&>(*session).GetId() == header.session_id) {
      return std::static_pointer_cast<UdpSession>(session);
    }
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
  for (const auto& [from, header, payload] : datagrams) HandleDatagram(from, header, payload);
  DeliverPackets();
}

void UdpNetwork::HandleDatagram(const DatagramPeer& from, const DatagramHeader& header,
                                ByteSpan payload) {
  std::shared_ptr<UdpSession> session = FindSession(header);
  if (session == nullptr) {
    mailbox_.RunTasks();
    session = FindSession(header);
  }
  if (session == nullptr) {
    if (header.type == DatagramType::kPacket) HandleUnknownSession(from, header, payload);
  } else if (header.type == DatagramType::kPacket) {
    HandleFragment(session, header, payload);
  } else if (header.type == DatagramType::kReset) {
    RemoveSession(*session);
  }
}

void UdpNetwork::HandleUnknownSession(const DatagramPeer& from, const DatagramHeader& header,
                                      ByteSpan payload) {
  if (IsConnecting(from.id)) {
    if (early_datagrams_.size() == kMaxEarlyDatagrams) early_datagrams_.pop_front();
    early_datagrams_.push_back({header, std::string(AsText(payload))});
    return;
  }
  socket_.Queue(from, {.type = DatagramType::kReset, .session_id = header.session_id}, {});
  socket_.Flush();
}

void UdpNetwork::HandleFragment(const std::shared_ptr<UdpSession>& session,
                                const DatagramHeader& header, ByteSpan fragment) {
  if (header.fragment_count == 1) {
    HandleRecord(session, fragment);
  } else if (const auto record = session->GetReassembler().AddFragment(header, fragment)) {
    HandleRecord(session, AsBytes(*record));
  }
}

void UdpNetwork::HandleRecord(const std::shared_ptr<UdpSession>& session, ByteSpan record) {
  const MutableByteSpan space = packet_bytes_.Prepare(kMaxRecordBytes);
  const std::optional<size_t> size = session->GetSession().tls->Decrypt(record, space);
  session->ReleaseBuffersUnlessBusy();
  if (!size.has_value()) {
    RemoveSession(*session);
  } else if (*size > 0 && *size <= kMaxPacketBytes) {
    packet_bytes_.Commit(*size);
    packets_.push_back({session->GetSession().peer.id, space.first(*size)});
    packet_sessions_.push_back(session);
  }
}

void UdpNetwork::DeliverPackets() {
  // The buffer may have moved as it grew.
  ByteReader reader(packet_bytes_.GetBytes());
  for (ReceivedPacket& packet : packets_) reader.ReadBytes(packet.bytes.size(), packet.bytes);
  if (packets_.size() > 1) PrefetchFor(packets_);
  for (size_t index = 0; index < packets_.size(); ++index) {
    Deliver(*packet_sessions_[index], packets_[index].bytes);
  }
  packets_.clear();
  packet_sessions_.clear();
  packet_bytes_.Clear();
}

void UdpNetwork::DiscardWakeDatagrams() {
  std::array<mmsghdr, 16> messages{};
  recvmmsg(wake_socket_, messages.data(), messages.size(), 0, nullptr);
}

}  // namespace cutover

#include "datagram/udp_network.h"

#include <array>
#include <atomic>
#include <mutex>
#include <utility>

#include "base/prefetch.h"
#include "datagram/path_mtu_prober.h"
#include "datagram/reassembler.h"
#include "datagram/record_sequencer.h"

namespace cutover {
namespace {

constexpr size_t kMaxEarlyDatagrams = 128;
constexpr uint64_t kBusyPacketCount = 16;
// The header, nonce and tag of a DTLS record.
constexpr size_t kRecordOverheadBytes = 37;
constexpr std::array<uint8_t, kMaxDatagramBytes> kProbePadding{};

}  // namespace

class UdpNetwork::UdpSession final : public ChannelSession,
                                     public PacketEncoder,
                                     public std::enable_shared_from_this<UdpSession> {
 public:
  UdpSession(UdpNetwork& network, EstablishedDatagramSession established)
      : network_(network),
        id_(established.id),
        peer_{established.session.peer.id, established.address},
        prober_(established.max_datagram_bytes),
        datagram_bytes_(prober_.GetDatagramBytes()),
        session_(std::move(established.session)) {}

  uint64_t GetId() const { return id_; }
  const Session& GetSession() const override { return session_; }
  Reassembler& GetReassembler() { return reassembler_; }
  RecordSequencer& GetSequencer() { return sequencer_; }

  void Send(ByteSpan packet, bool is_urgent) override {
    if (sizeof(DatagramHeader) + kRecordOverheadBytes + packet.size() > kMinDatagramBytes) {
      ProbePathMtu();
    }
    if (network_.ShouldUseSendThread(packet.size())) {
      // What this thread has queued goes first.
      network_.socket_.GetWriter().Flush();
      network_.send_thread_.Queue(shared_from_this(), packet, is_urgent);
    } else {
      EncodePacket(packet, is_urgent, network_.socket_.GetWriter());
      ReleaseBuffersUnlessBusy();
    }
  }

  void EncodePacket(ByteSpan packet, bool is_urgent, DatagramWriter& writer) override {
    ByteQueue& record = writer.GetScratchBuffer();
    record.Clear();
    DatagramHeader header{.type = DatagramType::kPacket, .session_id = id_};
    DatagramPeer peer;
    {
      const std::scoped_lock lock(mutex_);
      if (!session_.tls->Encrypt(packet, record)) return;
      header.sequence = ++packet_count_;
      peer = peer_;
    }
    writer.QueueFragments(peer, header, record.GetBytes(), datagram_bytes_);
    if (is_urgent) writer.RequestWake(peer);
  }

  void SetAddress(const SocketAddress& address) {
    const std::scoped_lock lock(mutex_);
    peer_.address = address;
  }

  std::optional<size_t> Decrypt(ByteSpan record, MutableByteSpan packet) {
    const std::scoped_lock lock(mutex_);
    return session_.tls->Decrypt(record, packet);
  }

  // The record buffers are 33 of a session's 76 KiB, but allocating them costs 1 us per packet.
  void ReleaseBuffersUnlessBusy() {
    if (GetRecentPacketCount() >= kBusyPacketCount) return;
    const std::scoped_lock lock(mutex_);
    session_.tls->ReleaseBuffers();
  }

  void Close() override {
    network_.socket_.GetWriter().Queue(peer_, {.type = DatagramType::kReset, .session_id = id_},
                                       {});
  }

  void OnIdle() override { ReleaseBuffersUnlessBusy(); }

  // Ignores an id that is not that of a probe.
  void HandleProbeAnswer(uint64_t probe_id) {
    prober_.OnProbeAnswered(probe_id ^ id_);
    datagram_bytes_ = prober_.GetDatagramBytes();
  }

 private:
  // A probe is a packet of a session that does not exist, so every version answers it with a reset.
  void ProbePathMtu() {
    for (const size_t size : prober_.OnLargeRecord(network_.loop_.Now())) {
      network_.socket_.GetWriter().Queue(
          peer_, {.type = DatagramType::kPacket, .session_id = id_ ^ size},
          ByteSpan(kProbePadding).first(size - sizeof(DatagramHeader)));
    }
  }

  UdpNetwork& network_;
  uint64_t id_;
  DatagramPeer peer_;
  PathMtuProber prober_;
  // The result of prober_, for the send thread.
  std::atomic<size_t> datagram_bytes_;
  // Guards changes to peer_, packet_count_ and the TLS state, which the send thread uses too.
  std::mutex mutex_;
  uint32_t packet_count_ = 0;
  Session session_;
  RecordSequencer sequencer_;
  Reassembler reassembler_;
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
      send_thread_(endpoint.data_socket.Get(), local),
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
                   const auto session = FindSession({.sender = peer, .session_id = session_id});
                   if (session != nullptr) session->SetAddress(address);
                 });
               },
           .on_failed =
               [this](const HostRef& target, const absl::Status& status) {
                 mailbox_.Post([=, this] { HandleConnectFailure(target, status); });
               }}) {}

void UdpNetwork::Flush() {
  socket_.GetWriter().Flush();
  send_thread_.Flush();
}

// A loop that waits for a core looks saturated too. The send thread would then only add a second
// such wait, unless there is bulk data to encrypt (journal/fleet-scale.md).
bool UdpNetwork::ShouldUseSendThread(size_t packet_bytes) {
  if (!send_thread_.IsIdle()) return true;
  if (!loop_.IsSaturated()) return false;
  if (packet_bytes >= kMaxPacketBytes / 2) return true;
  contention_.Update(loop_.Now());
  return !contention_.IsContended();
}

Duration UdpNetwork::GetReceiveDelay() const {
  if (!HasReceiveTimestamp()) return {};
  return std::max(std::chrono::system_clock::now() - timestamp_, Duration::zero());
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
  for (const ReceivedDatagram& datagram : datagrams) {
    timestamp_ = datagram.timestamp;
    HandleDatagram(datagram.from, datagram.header, datagram.payload);
  }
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
    if (header.type == DatagramType::kReset) HandleProbeAnswer(header);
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
  socket_.GetWriter().Queue(from, {.type = DatagramType::kReset, .session_id = header.session_id},
                            {});
  socket_.GetWriter().Flush();
}

void UdpNetwork::HandleProbeAnswer(const DatagramHeader& header) {
  const SessionPair* const sessions = FindSessions(header.sender);
  if (sessions == nullptr) return;
  for (const std::shared_ptr<ChannelSession>& session : *sessions) {
    if (session != nullptr) static_cast<UdpSession&>(*session).HandleProbeAnswer(header.session_id);
  }
}

void UdpNetwork::HandleFragment(const std::shared_ptr<UdpSession>& session,
                                const DatagramHeader& header, ByteSpan fragment) {
  const std::optional<ByteSpan> joined =
      header.fragment_count == 1
          ? fragment
          : session->GetReassembler().AddFragment(header, fragment, joined_record_);
  if (!joined.has_value()) return;
  session->GetSequencer().Add(header.sequence, *joined, loop_.Now(),
                              [&](ByteSpan record) { HandleRecord(session, record); });
}

void UdpNetwork::HandleRecord(const std::shared_ptr<UdpSession>& session, ByteSpan record) {
  const MutableByteSpan space = packet_bytes_.Prepare(kMaxRecordBytes);
  const std::optional<size_t> size = session->Decrypt(record, space);
  session->ReleaseBuffersUnlessBusy();
  if (!size.has_value()) {
    RemoveSession(*session);
  } else if (*size > 0 && *size <= kMaxPacketBytes) {
    packet_bytes_.Commit(*size);
    packets_.push_back({session->GetSession().peer.id, space.first(*size)});
    packet_sessions_.push_back(session);
    packet_timestamps_.push_back(timestamp_);
  }
}

void UdpNetwork::DeliverPackets() {
  // The buffer may have moved as it grew.
  ByteReader reader(packet_bytes_.GetBytes());
  for (ReceivedPacket& packet : packets_) reader.ReadBytes(packet.bytes.size(), packet.bytes);
  if (packets_.size() > 1) PrefetchFor(packets_);
  for (size_t index = 0; index < packets_.size(); ++index) {
    timestamp_ = packet_timestamps_[index];
    Deliver(*packet_sessions_[index], packets_[index].bytes);
  }
  packets_.clear();
  packet_sessions_.clear();
  packet_timestamps_.clear();
  packet_bytes_.Clear();
}

void UdpNetwork::DiscardWakeDatagrams() {
  std::array<mmsghdr, 16> messages{};
  recvmmsg(wake_socket_, messages.data(), messages.size(), 0, nullptr);
}

}  // namespace cutover

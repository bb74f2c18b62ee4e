#include "tcp/tcp_network.h"

#include <string>
#include <utility>

namespace cutover {
namespace {

using PacketSize = uint16_t;
// Packets beyond this are dropped, as a full socket buffer drops datagrams.
constexpr size_t kMaxUnsentBytes = size_t{1} << 20;
constexpr size_t kMaxReadBytes = size_t{64} << 10;
constexpr Duration kStallCheckInterval = 100ms;

}  // namespace

class TcpNetwork::TcpSession final : public ChannelSession,
                                     public std::enable_shared_from_this<TcpSession> {
 public:
  TcpSession(TcpNetwork& network, EstablishedStream established)
      : network_(network), stream_(network.loop_, std::move(established), network.local_, [this] {
          shared_from_this()->HandleReady();
        }) {}

  const Session& GetSession() const override { return stream_.GetSession(); }

  void Send(ByteSpan packet, bool /*is_urgent*/) override {
    const Duration delay = GetFault().outbound_delay;
    if (delay == Duration::zero()) {
      WritePacket(packet);
      return;
    }
    network_.delay_queue_.Schedule(
        delay, [self = shared_from_this(), bytes = std::string(AsText(packet))] {
          self->WritePacket(AsBytes(bytes));
          self->network_.Flush();
        });
  }

  void Close() override { is_closed_ = true; }

  void Flush() {
    is_flush_pending_ = false;
    if (is_closed_ || !stream_.Flush().ok()) {
      stream_.Wait(/*wants_input=*/false);
      network_.RemoveSession(*this);
    } else {
      stream_.Wait(/*wants_input=*/true);
    }
  }

 private:
  LinkFault GetFault() const { return network_.local_.GetFault(GetSession().peer.id); }

  // The kernel doubles its retransmission timeout, so it would notice the end of a partition only
  // after as long again. A new connection notices it within one retry interval.
  bool IsStalled() {
    const TimePoint now = network_.loop_.Now();
    if (now < next_stall_check_) return false;
    next_stall_check_ = now + kStallCheckInterval;
    const int timeout_count = stream_.GetLossState().timeout_count;
    return std::exchange(was_retransmitting_, timeout_count > 0) && timeout_count > 1;
  }

  void WritePacket(ByteSpan packet) {
    if (IsStalled()) is_closed_ = true;
    if (!is_closed_ && stream_.GetUnsentBytes() > kMaxUnsentBytes) return;
    ByteQueue& frame = network_.frame_;
    frame.Clear();
    frame.Append(GetRecordBytes(static_cast<PacketSize>(packet.size())));
    frame.Append(packet);
    if (!stream_.Write(frame.GetBytes()).ok()) is_closed_ = true;
    if (!std::exchange(is_flush_pending_, true)) {
      network_.sessions_to_flush_.push_back(shared_from_this());
    }
  }

  void HandleReady() {
    const bool is_open = stream_.Read(input_, kMaxReadBytes).ok();
    DeliverPackets();
    if (!is_open) is_closed_ = true;
    input_.Shrink();
    if (is_closed_ || !is_flush_pending_ || stream_.GetUnsentBytes() > kMaxReadBytes) {
      Flush();
    } else {
      stream_.Wait(/*wants_input=*/true);
    }
  }

  void DeliverPackets() {
    while (!is_closed_) {
      ByteSpan bytes = input_.GetBytes();
      PacketSize size = 0;
      if (!ConsumeRecord(bytes, size)) return;
      if (size > kMaxPacketBytes) is_closed_ = true;
      if (is_closed_ || bytes.size() < size) return;
      DeliverPacket(bytes.first(size));
      input_.Consume(sizeof(size) + size);
    }
  }

  void DeliverPacket(ByteSpan packet) {
    const Duration delay = GetFault().inbound_delay;
    if (delay == Duration::zero()) {
      network_.Deliver(*this, packet);
      return;
    }
    network_.delay_queue_.Schedule(
        delay, [self = shared_from_this(), bytes = std::string(AsText(packet))] {
          self->network_.Deliver(*self, AsBytes(bytes));
        });
  }

  TcpNetwork& network_;
  SecureStream stream_;
  ByteQueue input_;
  TimePoint next_stall_check_{};
  bool was_retransmitting_ = false;
  bool is_flush_pending_ = false;
  bool is_closed_ = false;
};

TcpNetwork::TcpNetwork(EventLoop& loop, LocalHost& local, LoopThread& handshake_thread,
                       StreamHandshaker& handshaker)
    : SessionNetwork(loop.GetTimers(), local),
      loop_(loop),
      local_(local),
      handshake_thread_(handshake_thread),
      handshaker_(handshaker),
      mailbox_(loop),
      delay_queue_(loop.GetTimers()) {}

void TcpNetwork::AddStream(const StreamHandshaker::StreamPtr& stream) {
  mailbox_.Post(
      [this, stream] { AddSession(std::make_shared<TcpSession>(*this, std::move(*stream))); });
}

void TcpNetwork::Flush() {
  for (const std::shared_ptr<TcpSession>& session : sessions_to_flush_) session->Flush();
  sessions_to_flush_.clear();
}

void TcpNetwork::Connect(const HostRef& target) {
  const auto done = [this, target](const absl::StatusOr<StreamHandshaker::StreamPtr>& stream) {
    if (stream.ok()) {
      AddStream(*stream);
    } else {
      mailbox_.Post([this, target, stream] { HandleConnectFailure(target, stream.status()); });
    }
  };
  handshake_thread_.Post([=, this] { handshaker_.Connect(target, Purpose::kChannel, done); });
}

}  // namespace cutover

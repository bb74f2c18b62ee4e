#include "session/session_network.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace cutover {
namespace {

constexpr size_t kMaxHeldPackets = 32;
constexpr Duration kBackoffAfterRefusal = 250ms;
constexpr Duration kSweepInterval = 2s;
// Longer than a host with thousands of idle links takes to check each of them.
constexpr int kMaxIdleSweeps = 300;

}  // namespace

SessionNetwork::SessionNetwork(TimerQueue& timers, const LocalHost& local)
    : timers_(timers), local_(local), sweep_timer_(timers, [this] { SweepSessions(); }) {}

void SessionNetwork::Send(const HostRef& to, ByteSpan packet, bool is_urgent) {
  CUTOVER_CHECK(packet.size() <= kMaxPacketBytes);
  Peer* const peer = GetPeer(to);
  if (peer == nullptr || packet.empty()) return;
  if (ChannelSession* const session = peer->sessions[0].get()) {
    ++session->recent_packet_count_;
    session->Send(packet, is_urgent);
  } else {
    HoldPacket(*peer, to, packet);
  }
}

void SessionNetwork::SendWithHoles(const HostRef& to, MutableByteSpan packet,
                                   std::span<PacketHole> holes, bool is_urgent) {
  const Peer* const peer = holes.empty() ? nullptr : GetPeer(to);
  if (peer == nullptr || peer->sessions[0] == nullptr) {
    return Network::SendWithHoles(to, packet, holes, is_urgent);
  }
  ++peer->sessions[0]->recent_packet_count_;
  peer->sessions[0]->SendWithHoles(packet, holes, is_urgent);
}

std::string SessionNetwork::FindPeerProcess(const HostRef& host) const {
  const auto found = peer_processes_.find(host.id);
  if (found == peer_processes_.end() || found->second.first != host.incarnation) return "";
  return found->second.second;
}

void SessionNetwork::Disconnect(HostId host) {
  peer_processes_.erase(host);
  auto entry = peers_.extract(host);
  if (!entry.empty()) CloseSessions(entry.mapped());
}

size_t SessionNetwork::GetSessionCount() const {
  return std::ranges::count_if(
      peers_, [](const auto& entry) { return entry.second.sessions[0] != nullptr; });
}

void SessionNetwork::AddSession(const std::shared_ptr<ChannelSession>& session) {
  Peer* const peer = GetPeer(session->GetSession().peer);
  if (peer == nullptr) {
    session->Close();
    return;
  }
  const Session& state = session->GetSession();
  peer_processes_[state.peer.id] = {state.peer.incarnation, state.peer_process};
  CloseSession(*peer, 1);
  peer->sessions[1] = std::exchange(peer->sessions[0], session);
  if (const auto& older = peer->sessions[1])
    older->is_rekeyed_ = older->GetSession().tls->IsRekeyDue();
  peer->is_connecting = false;
  for (const std::string& packet : std::exchange(peer->held_packets, {})) {
    session->Send(AsBytes(packet), /*is_urgent=*/true);
  }
  Flush();
}

void SessionNetwork::HandleConnectFailure(const HostRef& target, const absl::Status& status) {
  const auto found = peers_.find(target.id);
  if (found == peers_.end() || found->second.incarnation != target.incarnation) return;
  Peer& peer = found->second;
  if (absl::IsAborted(status) && !peer.held_packets.empty()) {
    Connect(target);
    return;
  }
  peer.is_connecting = false;
  peer.held_packets.clear();
  if (!absl::IsDeadlineExceeded(status) && !absl::IsAborted(status)) {
    peer.next_connect_time = timers_.Now() + kBackoffAfterRefusal;
  }
}

void SessionNetwork::RemoveSession(const ChannelSession& session) {
  const auto found = peers_.find(session.GetSession().peer.id);
  if (found == peers_.end()) return;
  Peer& peer = found->second;
  if (peer.sessions[0].get() == &session) {
    CloseSession(peer, 0);
  } else if (peer.sessions[1].get() == &session) {
    CloseSession(peer, 1);
  }
}

bool SessionNetwork::IsConnecting(HostId host) const {
  const auto found = peers_.find(host);
  return found != peers_.end() && found->second.is_connecting;
}

bool SessionNetwork::IsWaitingForSession(HostId host) const {
  const auto found = peers_.find(host);
  return found != peers_.end() && !found->second.held_packets.empty();
}

const SessionNetwork::SessionPair* SessionNetwork::FindSessions(HostId host) const {
  const auto found = peers_.find(host);
  return found != peers_.end() ? &found->second.sessions : nullptr;
}

std::vector<std::shared_ptr<ChannelSession>> SessionNetwork::ListSessions() const {
  std::vector<std::shared_ptr<ChannelSession>> sessions;
  for (const auto& [id, peer] : peers_) {
    for (const std::shared_ptr<ChannelSession>& session : peer.sessions) {
      if (session != nullptr) sessions.push_back(session);
    }
  }
  std::ranges::sort(sessions, std::greater(), &ChannelSession::GetRecentPacketCount);
  return sessions;
}

void SessionNetwork::PrefetchFor(std::span<const ReceivedPacket> packets) {
  if (receiver_ != nullptr) receiver_->PrefetchFor(packets);
}

void SessionNetwork::Deliver(ChannelSession& session, ByteSpan packet) {
  ++session.recent_packet_count_;
  const Session& state = session.GetSession();
  sender_features_ = state.features;
  if (receiver_ != nullptr) receiver_->OnPacket(state.peer, packet);
}

void SessionNetwork::CloseSessions(Peer& peer) {
  CloseSession(peer, 1);
  CloseSession(peer, 0);
}

void SessionNetwork::CloseSession(Peer& peer, size_t index) {
  const std::shared_ptr<ChannelSession> session = std::exchange(peer.sessions.at(index), nullptr);
  if (index == 0) std::swap(peer.sessions[0], peer.sessions[1]);
  if (session != nullptr) session->Close();
}

SessionNetwork::Peer* SessionNetwork::GetPeer(const HostRef& host) {
  Peer& peer = peers_[host.id];
  if (host.incarnation < peer.incarnation) return nullptr;
  if (host.incarnation > peer.incarnation) {
    CloseSessions(peer);
    peer = {.incarnation = host.incarnation};
  }
  if (!sweep_timer_.IsActive()) sweep_timer_.StartAfter(kSweepInterval);
  return &peer;
}

void SessionNetwork::HoldPacket(Peer& peer, const HostRef& to, ByteSpan packet) {
  if (!peer.is_connecting) {
    if (timers_.Now() < peer.next_connect_time) return;
    peer.is_connecting = true;
    Connect(to);
  }
  if (peer.held_packets.size() == kMaxHeldPackets) {
    peer.held_packets.erase(peer.held_packets.begin());
  }
  peer.held_packets.emplace_back(AsText(packet));
}

// `session` carries the traffic until the handshake of its successor is complete.
void SessionNetwork::RekeyIfDue(Peer& peer, const ChannelSession& session) {
  if (session.is_rekeyed_ || !session.GetSession().tls->IsRekeyDue()) return;
  if (!std::exchange(peer.is_connecting, true)) Connect(session.GetSession().peer);
}

void SessionNetwork::SweepSessions() {
  for (auto next = peers_.begin(); next != peers_.end();) {
    const auto current = next++;
    Peer& peer = current->second;
    for (const size_t index : {1, 0}) {
      ChannelSession* const session = peer.sessions.at(index).get();
      if (session == nullptr) continue;
      if (std::exchange(session->recent_packet_count_, 0) > 0) session->idle_sweep_count_ = 0;
      if (session->idle_sweep_count_ == 1) session->OnIdle();
      if (++session->idle_sweep_count_ > kMaxIdleSweeps ||
          !local_.CheckTrust(*session->GetSession().tls).ok()) {
        CloseSession(peer, index);
      } else {
        RekeyIfDue(peer, *session);
      }
    }
    if (peer.sessions[0] == nullptr && !peer.is_connecting) peers_.erase(current);
  }
  Flush();
  if (!peers_.empty()) sweep_timer_.StartAfter(kSweepInterval);
}

}  // namespace cutover

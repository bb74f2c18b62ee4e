#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/timer.h"
#include "channel/network.h"
#include "session/handshake.h"

namespace cutover {

// An established session that carries packets.
class ChannelSession {
 public:
  ChannelSession() = default;
  ChannelSession(const ChannelSession&) = delete;
  ChannelSession& operator=(const ChannelSession&) = delete;
  virtual ~ChannelSession() = default;

  virtual const Session& GetSession() const = 0;
  virtual void Send(ByteSpan packet, bool is_urgent) = 0;
  virtual void SendWithHoles(MutableByteSpan packet, std::span<PacketHole> holes, bool is_urgent) {
    FillHoles(packet, holes);
    Send(packet, is_urgent);
  }
  // Called once, when the session leaves the table.
  virtual void Close() = 0;
  // Called after a sweep interval without packets, to free memory.
  virtual void OnIdle() {}

  // Packets in either direction since the last sweep, which runs every few seconds.
  uint64_t GetRecentPacketCount() const { return recent_packet_count_; }

 private:
  friend class SessionNetwork;

  uint64_t recent_packet_count_ = 0;
  int idle_sweep_count_ = 0;
  // Its keys were due, and a newer session has taken over.
  bool is_rekeyed_ = false;
};

// The part of a Network that UDP and TCP share: the sessions to each host, the packets that wait
// for one, and the closing of sessions that are idle or no longer trusted. Host thread only.
class SessionNetwork : public Network {
 public:
  void Send(const HostRef& to, ByteSpan packet, bool is_urgent) final;
  void SendWithHoles(const HostRef& to, MutableByteSpan packet, std::span<PacketHole> holes,
                     bool is_urgent) final;
  bool IsWaitingForSession(HostId host) const final;
  void Disconnect(HostId host) final;
  FeatureSet GetSenderFeatures() const final { return sender_features_; }

  void SetReceiver(PacketReceiver* receiver) { receiver_ = receiver; }
  size_t GetSessionCount() const;
  // See Transport::FindPeerProcess.
  std::string FindPeerProcess(const HostRef& host) const;

 protected:
  // Newest first. Packets are sent on the first. The second still receives, since both hosts may
  // have opened one at once.
  using SessionPair = std::array<std::shared_ptr<ChannelSession>, 2>;

  SessionNetwork(TimerQueue& timers, const LocalHost& local);

  // Must lead to AddSession or HandleConnectFailure, in a later dispatch.
  virtual void Connect(const HostRef& target) = 0;

  void AddSession(const std::shared_ptr<ChannelSession>& session);
  void HandleConnectFailure(const HostRef& target, const absl::Status& status);
  void RemoveSession(const ChannelSession& session);
  bool IsConnecting(HostId host) const;
  void PrefetchPeer(HostId host) const { peers_.prefetch(host); }
  // Null for an unknown host. Any other call invalidates the result.
  const SessionPair* FindSessions(HostId host) const;

  // In descending order of GetRecentPacketCount.
  std::vector<std::shared_ptr<ChannelSession>> ListSessions() const;

  void PrefetchFor(std::span<const ReceivedPacket> packets);
  // The caller holds a reference to `session`, because the receiver may disconnect it.
  void Deliver(ChannelSession& session, ByteSpan packet);

 private:
  struct Peer {
    uint64_t incarnation = 0;
    SessionPair sessions;
    bool is_connecting = false;
    TimePoint next_connect_time;
    std::vector<std::string> held_packets;
  };

  static void CloseSessions(Peer& peer);
  static void CloseSession(Peer& peer, size_t index);

  // Returns null if the host is known to have a later incarnation.
  Peer* GetPeer(const HostRef& host);
  void HoldPacket(Peer& peer, const HostRef& to, ByteSpan packet);
  void RekeyIfDue(Peer& peer, const ChannelSession& session);
  void SweepSessions();

  TimerQueue& timers_;
  const LocalHost& local_;
  Timer sweep_timer_;
  PacketReceiver* receiver_ = nullptr;
  FeatureSet sender_features_;
  absl::flat_hash_map<HostId, Peer> peers_;
  // The incarnation and process of each host's latest session, which they outlast until Disconnect.
  absl::flat_hash_map<HostId, std::pair<uint64_t, std::string>> peer_processes_;
};

}  // namespace cutover

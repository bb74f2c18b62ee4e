#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "channel/network.h"
#include "simulator/process.h"
#include "simulator/virtual_handshaker.h"

namespace cutover::simulator {

// The time that a host's one core needs. Arriving packets wait for it in a bounded queue.
struct NetworkCosts {
  // To send a packet, or to receive one.
  Duration packet{};
  // For each of the two flights of a handshake that need cryptography on this side.
  Duration handshake_flight{};
};

// The channel transport of one process. An urgent packet wakes its receiver, and any other waits
// for the receiver's next tick. It lives as long as the scheduler runs.
class VirtualNetwork final : public Network {
 public:
  VirtualNetwork(Fabric& fabric, Process& process);

  // From this call on, a session needs a handshake, and packets cost time.
  void EnableCosts(const NetworkCosts& costs, Mutation mutation);

  // Until this call, arriving packets are dropped.
  void Listen(const HostRef& self, PacketReceiver& receiver);
  const HostRef& GetSelf() const { return self_; }

  // Passes the packets that have arrived to the receiver. Returns when to call it again.
  TimePoint DeliverPackets();

  void Send(const HostRef& to, ByteSpan packet, bool is_urgent) override;
  void Flush() override;
  bool IsWaitingForSession(HostId host) const override;
  Duration GetReceiveDelay() const override {
    return has_receive_timestamp_ ? receive_delay_ : Duration::zero();
  }
  bool HasReceiveTimestamp() const override { return has_receive_timestamp_; }
  // As with the TCP and io_uring transports.
  void DisableReceiveTimestamps() { has_receive_timestamp_ = false; }
  void Disconnect(HostId host) override { sessions_.erase(host); }
  FeatureSet GetSenderFeatures() const override { return sender_features_; }
  // Replaces the features that this process offers, which are all by default.
  void SetFeatures(FeatureSet features) { features_ = features; }

  // How long the core has worked so far.
  Duration GetBusyTime() const;

  // How many sessions this process has started, including those since disconnected.
  uint64_t GetConnectCount() const { return connect_count_; }

 private:
  struct Packet {
    const HostRef* from;
    Machine* to;
    uint64_t incarnation;
    bool is_urgent;
    std::string bytes;
    // In the scheduler's time.
    TimePoint arrival_time{};
    // Set for a part of a handshake, which has no bytes.
    std::optional<VirtualHandshaker::Flight> flight{};
    FeatureSet offered_features{};
  };

  struct Session {
    Machine* machine = nullptr;
    uint64_t incarnation = 0;
    bool is_established = false;
    std::vector<std::unique_ptr<Packet>> held_packets;
  };

  Session& GetSession(const HostRef& host);
  void SendFlight(const HostRef& to, VirtualHandshaker::Flight flight);
  void OnEstablished(const HostRef& peer);
  void UseCore(TimePoint start, Duration cost) {
    busy_until_ = std::max(busy_until_, start) + cost;
    total_cost_ += cost;
  }

  void Transmit(std::unique_ptr<Packet> packet);
  void TransmitCopy(std::unique_ptr<Packet> packet);
  static void AddToInbox(std::unique_ptr<Packet> packet);
  TimePoint GetWakeTime(const Packet& packet) const;

  Fabric& fabric_;
  Duration receive_delay_{};
  bool has_receive_timestamp_ = true;
  FeatureSet features_ = FeatureSet::GetSupported();
  FeatureSet sender_features_;
  Process& process_;
  HostRef self_;
  PacketReceiver* receiver_ = nullptr;
  absl::flat_hash_map<HostId, Session> sessions_;
  NetworkCosts costs_;
  std::optional<VirtualHandshaker> handshaker_;
  // In the scheduler's time.
  TimePoint busy_until_{};
  Duration total_cost_{};
  uint64_t connect_count_ = 0;
  std::vector<std::unique_ptr<Packet>> outbox_;
  // In the order of sending. It includes packets that are still on their way.
  std::vector<std::unique_ptr<Packet>> inbox_;
};

}  // namespace cutover::simulator

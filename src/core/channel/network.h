#pragma once

#include <cstddef>
#include <span>

#include "base/clock.h"
#include "base/feature_set.h"
#include "base/ids.h"
#include "channel/packet_hole.h"

namespace cutover {

// Fits one TLS record.
inline constexpr size_t kMaxPacketBytes = 16000;

// Carries packets between hosts. It may lose, delay, repeat and reorder them, but never alters one
// or misstates its sender. Used on the host's thread, and never blocks or calls back from a call.
class Network {
 public:
  virtual ~Network() = default;

  // Copies and queues a packet. Without a session to `to` it starts one, and holds a bounded
  // number of packets until it is up. A higher incarnation replaces the address and the session.
  // An urgent packet wakes a receiver that would otherwise wait for its next batch.
  virtual void Send(const HostRef& to, ByteSpan packet, bool is_urgent) = 0;
  // The same for a packet with holes. It may move their contents away.
  virtual void SendWithHoles(const HostRef& to, MutableByteSpan packet, std::span<PacketHole> holes,
                             bool is_urgent) {
    FillHoles(packet, holes);
    Send(to, packet, is_urgent);
  }

  // Transmits what Send has queued.
  virtual void Flush() = 0;

  // True while packets to `host` wait for a handshake.
  virtual bool IsWaitingForSession(HostId /*host*/) const { return false; }

  // Frees the session to a host that is no longer in use. Either side may start a new one.
  virtual void Disconnect(HostId host) = 0;

  // Within PacketReceiver::OnPacket: the features that both the sender and this host offer.
  virtual FeatureSet GetSenderFeatures() const = 0;
  // Within PacketReceiver::OnPacket: how long ago the packet reached this machine, or 0 if that is
  // not known.
  virtual Duration GetReceiveDelay() const { return {}; }
  // True if that was known for the latest packet.
  virtual bool HasReceiveTimestamp() const { return false; }
};

struct ReceivedPacket {
  HostId from{};
  ByteSpan bytes;
};

class PacketReceiver {
 public:
  virtual ~PacketReceiver() = default;

  // A hint that OnPacket is about to be called with each of `packets`.
  virtual void PrefetchFor(std::span<const ReceivedPacket> /*packets*/) {}

  // The name in `from` is authenticated. The receiver may call the Network.
  virtual void OnPacket(const HostRef& from, ByteSpan packet) = 0;
};

}  // namespace cutover

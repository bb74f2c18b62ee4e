#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "channel/packet_hole.h"
#include "datagram/datagram_socket.h"

namespace cutover {

class SessionCodec;

// Plaintext packets, on their way to or from the sessions that encrypt them.
struct PacketBatch {
  struct Packet {
    std::shared_ptr<SessionCodec> session;
    uint32_t size_bytes = 0;
    // Of a packet to send.
    uint16_t hole_count = 0;
    bool is_urgent = false;
    // Of a received packet.
    ReceiveTimestamp timestamp;
  };

  bool IsEmpty() const { return packets.empty() && failed_sessions.empty() && unmatched.empty(); }

  // Keeps the storage.
  void Clear() {
    packets.clear();
    bytes.Clear();
    holes.clear();
    failed_sessions.clear();
    unmatched.clear();
  }

  std::vector<Packet> packets;
  // Those of `packets`, in order. The bytes leave out the holes.
  ByteQueue bytes;
  std::vector<PacketHole> holes;
  std::vector<std::shared_ptr<SessionCodec>> failed_sessions;
  // Received datagrams that are not packets of a session that the reading thread has.
  std::vector<StoredDatagram> unmatched;
};

}  // namespace cutover

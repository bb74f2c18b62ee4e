#pragma once

#include <cstddef>
#include <cstdint>

#include "base/ids.h"

namespace cutover {

// Selects the receiving socket of an BoundEndpoint.
enum class SocketIndex : uint8_t { kData, kWake, kHandshake };

enum class DatagramType : uint8_t {
  // One DTLS record that holds one packet, or a fragment of that record.
  kPacket = 1,
  // The sender has no such session.
  kReset,
  // Ends the receiver's batched wait, because an urgent packet precedes it.
  kWake,
  // A handshake is a series of requests by the client, each with one reply. Flight 0 fetches a
  // cookie, and each later request starts with that cookie.
  kRequest,
  kReply,
  // The same in fragments that fit any path, each request fragment behind the cookie. A server that
  // accepts them sets fragment_index in its reply of flight 0, and answers a request in kind.
  kRequestFragment,
  kReplyFragment,
  // A kPacket that is followed by kPaddingMarker and any number of zeroes.
  kPaddedPacket,
};

inline constexpr uint8_t kPaddingMarker = 0x80;

// Starts every UDP datagram. It is not authenticated, and only selects the session whose keys are
// tried. The session id is random, so only a party that can read the traffic can forge a reset.
struct DatagramHeader {
  SocketIndex socket{};
  DatagramType type{};
  uint8_t fragment_index = 0;
  uint8_t fragment_count = 1;
  // The number of the packet, or of the handshake flight.
  uint32_t sequence = 0;
  HostId sender{};
  uint64_t session_id = 0;
};

// Holds the header and the largest DTLS record. Longer datagrams are dropped.
inline constexpr size_t kMaxDatagramBytes = 16448;
// Fits the least MTU of IPv4, 576.
inline constexpr size_t kMinDatagramBytes = 548;

}  // namespace cutover

#pragma once

#include <cstddef>
#include <cstdint>

#include "base/clock.h"
#include "base/feature_set.h"
#include "base/memory_account.h"
#include "session/link_faults.h"
#include "tls/credentials.h"
#include "tls/key_limits.h"

namespace cutover {

enum class ChannelProtocol : uint8_t {
  kUdp,
  // Passes networks that block UDP. Off, because it costs twice the CPU per packet or more, cannot
  // defer wake-ups, and before Linux 6.15 stalls for 200 ms after some losses. All hosts of a
  // cluster must agree on it (journal/channel-transport.md).
  kTcp,
  // The same datagrams as kUdp, moved by io_uring. Off, because it measured no cheaper per packet
  // and sandboxes often forbid it. Try it on a kernel whose system calls are slow
  // (journal/epoll-or-io-uring.md).
  kUdpIoUring,
};

struct VersionRange {
  uint32_t min = 3;
  uint32_t max = 3;
};

// The lower-effort class of RFC 8622.
inline constexpr uint32_t kDefaultPageDscp = 1;

struct TransportOptions {
  // Null means plaintext, with no authentication. Must outlive the transport, which notices a
  // reload by itself.
  const CredentialStore* credentials = nullptr;
  // Null in production. Must outlive the transport.
  const LinkFaults* faults = nullptr;
  // Charged for each session. Must outlive the transport.
  MemoryAccount* memory = &MemoryAccount::GetUnlimited();
  ChannelProtocol channel_protocol = ChannelProtocol::kUdp;
  // The host protocol versions that this build speaks. Hosts with disjoint ranges get no session.
  VersionRange versions;
  // Those that this host offers.
  FeatureSet features = FeatureSet::GetSupported();
  // Identifies this host's process to its peers, in at most 512 bytes.
  std::string process = {};
  KeyLimits key_limits;
  // Lowers the MTU of channel traffic below that of the route to the peer.
  size_t max_mtu = SIZE_MAX;
  // Of the page connections, but for the one that carries a migration's last rounds.
  uint32_t page_dscp = kDefaultPageDscp;
  // A page connection that is silent for this long fails its batches.
  Duration page_silence_timeout = 4s;
  Duration page_idle_timeout = 20s;
};

}  // namespace cutover

#pragma once

#include <functional>
#include <optional>

#include "base/clock.h"
#include "base/ids.h"

namespace cutover {

// A host that is silent for this long is unreachable, as in `host list`.
inline constexpr Duration kProbeTimeout = 1s;
// After this long without an answer, a caller also tries other hosts.
inline constexpr Duration kProbeHedgeDelay = 250ms;

// Asks whether an incarnation answers on the channel network. Idle hosts write no heartbeats, so
// placement probes the hosts that it is about to depend on (journal/destination-liveness.md).
struct HostProbe {
  HostRef host;
  // The host that must reach it. If that is absent or silent, the probing host takes its role.
  std::optional<HostRef> source;
};

// Runs once, within about kProbeTimeout and never from within the call. It cannot be cancelled.
using ProbeCallback = std::function<void(bool is_reachable)>;
using ProbeFunction = std::function<void(const HostProbe&, ProbeCallback)>;

}  // namespace cutover

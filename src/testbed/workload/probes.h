#pragma once

#include <cstdint>
#include <functional>

#include "migration/migration_observer.h"
#include "workload/guest.h"

// Later traffic hides a loss: a second notification covers the first, and a second write resends
// the page. So each phase of a migration has a channel of its own that carries nothing else. In its
// phase the channel's initiator writes, notifies and rebinds once. It does so again in a later
// migration only after it has read, in the target's ring page, that the notification was seen.
//
// The VM masks the port of the pre-copy's probe from the start until it resumes, so every migration
// has a pending bit to carry across its cut.
//
// In three phases the migrating VM also makes a request on a ring that carries nothing else. There
// notification hold-off keeps later requests from hiding a lost kick or response.

namespace cutover {

enum class SignalKind : uint8_t {
  // Its argument is the time, and its index the WorkloadStage.
  kRequestStage,
  // The argument of these two is the target, and the index that of the probe.
  kFireProbe,
  kRearmProbe,
  // These go to the migrating VM.
  kRingProbe,
  kMaskProbe,
  kUnmaskProbe,
};

struct Signal {
  SignalKind kind{};
  uint32_t index = 0;
  int64_t argument = 0;

  Cookie Encode() const {
    return {(uint64_t{index} << 8) | static_cast<uint8_t>(kind), static_cast<uint64_t>(argument)};
  }

  static Signal Decode(const Cookie& cookie) {
    return {static_cast<SignalKind>(cookie[0] & 0xff), static_cast<uint32_t>(cookie[0] >> 8),
            static_cast<int64_t>(cookie[1])};
  }
};

// On the host that reports the phase.
void SignalProbes(const Topology& topology, VmIndex vm, const MigrationEvent& event,
                  const std::function<void(VmId, Cookie)>& signal_vm);

// In the VM that receives one of those signals.
void RunProbe(Guest& guest, const Signal& signal);

// Also due when the VM stops, since no resumption follows an abort.
void UnmaskProbe(Guest& guest);

}  // namespace cutover

#pragma once

#include <cstdint>
#include <span>

#include "base/ids.h"
#include "cutover/v1/types.pb.h"

namespace cutover {

// The moments of an attempt, in order, with the side that reports each.
enum class MigrationPhase : uint8_t {
  kStarted,      // Source: about to record its intent. In flight from here until OnAttemptEnded.
  kPrecopy,      // Source: the first pages are on their way.
  kPrepared,     // Source: peers know the destination.
  kPaused,       // Source: the vCPU has stopped. Repeats if a pause times out.
  kCut,          // Source: sealed; neither FINAL nor a marker has been sent.
  kReady,        // Source: READY has arrived, and it has not yet acted on it.
  kReleaseSent,  // Source: RELEASE is sent, which makes the destination the owner.
  kCommitted,    // Destination: its commit won, which makes it the owner.
  kReleased,     // Destination: RELEASE has arrived, and the guest has not yet run.
  kResumed,      // Destination: the guest runs, gated; RESUMED has not been sent.
  kGateOpened,   // Destination.
};

struct MigrationEvent {
  MigrationPhase phase;
  AttemptId attempt;
  const v1::VmSpec& spec;
  const HostRef& source;
  const HostRef& destination;
  // From kCut on.
  std::span<const HostRef> witnesses{};
};

// Called synchronously on the host's thread, so a fault that is injected from a call lands exactly
// in its phase. The only Host method that an observer may call is SignalVm.
class MigrationObserver {
 public:
  virtual ~MigrationObserver() = default;

  // Repeats while a destination receives a VM, from its admission until the cut.
  virtual void OnReceivingVm() {}
  virtual void OnMigrationEvent(const MigrationEvent& /*event*/) {}

  // On the source, once the VM runs on one side again.
  virtual void OnAttemptEnded(const v1::AttemptSummary& /*summary*/) {}
  // Follows it, once the gate has opened and so the blackout is known.
  virtual void OnAttemptMeasured(const v1::AttemptSummary& /*summary*/) {}

  // Before a vCPU starts on this host, and after it stops. A running VM whose attempt aborts moves
  // to a higher epoch without either call.
  virtual void OnVcpuStarted(VmId /*vm*/, Epoch /*epoch*/) {}
  virtual void OnVcpuStopped(VmId /*vm*/, Epoch /*epoch*/) {}
};

}  // namespace cutover

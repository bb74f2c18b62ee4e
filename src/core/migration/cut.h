#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "migration/attempt.h"

namespace cutover {

// How the source divides the peers' frames between itself and the destination. ForwardingCut is the
// default, and CutMode and LateFramePolicy select the others. The calls come in this order.
class Cut {
 public:
  virtual ~Cut() = default;

  virtual void OnMarkerReply(const wire::PeerReply& /*reply*/) {}
  // Whether the VM may be sealed now. An error aborts the attempt.
  virtual absl::StatusOr<bool> CheckReadiness() const { return true; }
  // FINAL is exported next, so the source must acknowledge no further frame.
  virtual void Seal() = 0;
  virtual void OnFinalSent() {}
  virtual void OnReleased() {}
};

// Starts the cut of `vm`, which is paused. `attempt` and `vm` must outlive every call.
std::unique_ptr<Cut> StartCut(const Attempt& attempt, Vm& vm);

}  // namespace cutover

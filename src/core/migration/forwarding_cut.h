#pragma once

#include "migration/cut.h"

namespace cutover {

// Tells the peers, and this host's routes, that `vm` is at the attempt's destination.
void SendMarkers(const Attempt& attempt, Vm& vm);

// LateFramePolicy::kBothApply (journal/late-frames.md).
class ForwardingCut : public Cut {
 public:
  ForwardingCut(const Attempt& attempt, Vm& vm) : attempt_(attempt), vm_(vm) {}

  void Seal() override;
  void OnReleased() override { SendMarkers(attempt_, vm_); }

 private:
  // The destination applies a frame before its gate opens only if these count from 1 with no gap.
  virtual uint64_t TakeForwardSequence() { return ++frame_count_; }

  const Attempt& attempt_;
  Vm& vm_;
  uint64_t frame_count_ = 0;
  uint64_t forwarded_bytes_ = 0;
};

}  // namespace cutover

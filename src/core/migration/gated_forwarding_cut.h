#pragma once

#include "migration/forwarding_cut.h"

namespace cutover {

// LateFramePolicy::kSourceForwards (journal/late-frames.md).
class GatedForwardingCut final : public ForwardingCut {
 public:
  using ForwardingCut::ForwardingCut;

 private:
  // The destination logs a frame that has no sequence number, and replays it when the VM runs.
  uint64_t TakeForwardSequence() override { return 0; }
};

}  // namespace cutover

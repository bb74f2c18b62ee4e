#pragma once

#include "migration/forwarding_cut.h"

namespace cutover {

// LateFramePolicy::kPeersResend (journal/late-frames.md).
class ResendingCut final : public Cut {
 public:
  ResendingCut(const Attempt& attempt, Vm& vm) : attempt_(attempt), vm_(vm) {}

  void Seal() override { vm_.Seal(); }
  void OnFinalSent() override { SendMarkers(attempt_, vm_); }

 private:
  const Attempt& attempt_;
  Vm& vm_;
};

}  // namespace cutover

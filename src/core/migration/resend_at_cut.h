#pragma once

#include "migration/mapping_fence.h"

namespace cutover {

// DirectMappingPolicy::kResendAtCut (journal/direct-mappings.md).
class ResendAtCut : public MappingFence {
 public:
  explicit ResendAtCut(Domain& domain) : domain_(domain) {}

  void OnPaused() override { domain_.FenceDirectMappings(); }
  bool DirtiesPagesAtPause() const override { return true; }

 private:
  Domain& domain_;
};

}  // namespace cutover

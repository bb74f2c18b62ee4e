#pragma once

#include "migration/cut.h"

namespace cutover {

// CutMode::kOneSided.
class OneSidedCut final : public Cut {
 public:
  // The source goes on acknowledging what FINAL does not hold.
  void Seal() override {}
};

}  // namespace cutover

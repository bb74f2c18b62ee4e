#pragma once

#include <cstdint>

#include "base/feature_set.h"

namespace cutover {

// Each value is the index of a bit in Hello.features. Add a feature at the end, and never reorder
// or remove one that a release has offered.
enum class Feature : uint8_t {
  // The frames of a page connection may have a PageFrameExtension.
  kEncodedPages,
  // A stream may have more than a send log in flight, and its receiver holds that behind a gap.
  kLargeStreamWindows,
  // Several states may be in flight, and one may have only writes or references to staged ones.
  kPipelinedWrites,
  // The receiver accepts DatagramType::kPaddedPacket.
  kPaddedDatagrams,
  // It admits a VM whose anti-affinity scope is the rack only if its rack has no other member.
  kRackScope,
  kCount,
};

}  // namespace cutover

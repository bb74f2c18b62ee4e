#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/ids.h"

namespace cutover {

// A move of a VM off a host that is not draining, to make room there or to balance the fleet.
struct Relocation {
  VmId vm{};
  HostRef source;
  std::string destination;
  // That of RelocationRequest; 0 draws one.
  uint64_t id = 0;
};

// For each relocation, in order: why the VM did not move, or empty if it did.
using RelocationCallback = std::function<void(const std::vector<std::string>& failure_reasons)>;

}  // namespace cutover

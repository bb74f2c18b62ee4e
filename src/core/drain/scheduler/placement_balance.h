#pragma once

#include <vector>

#include "drain/scheduler/placement.h"

namespace cutover {

// Relocations that bring the share of memory in use on each host near the mean of its pool.
// `residents` is as in RelocationPlanner.
Placement BalanceHosts(std::vector<Candidate> candidates,
                       const std::vector<PlacementSource>& residents);

}  // namespace cutover

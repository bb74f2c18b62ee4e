#pragma once

#include <optional>
#include <vector>

#include "drain/scheduler/placement.h"

namespace cutover {

// As PlaceVms, for VMs that do not all fit: it frees memory for the large ones by relocating the
// fewest bytes of smaller residents. Nullopt if that empties no more sources than `partial`.
// `residents` is as in RelocationPlanner.
std::optional<Placement> PlaceVmsByMakingRoom(const std::vector<PlacementSource>& sources,
                                              const std::vector<Candidate>& candidates,
                                              const std::vector<PlacementSource>& residents,
                                              const Placement& partial);

}  // namespace cutover

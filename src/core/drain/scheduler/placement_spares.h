#pragma once

#include <vector>

#include "cutover/internal/drain_records.pb.h"
#include "drain/scheduler/placement.h"

namespace cutover {

// Adds to each source's plan the hosts that it may use besides its targets. Their unplanned memory
// is divided among the sources, so the planned moves fit however the sources use their quotas.
void AddSpareHosts(const std::vector<PlacementSource>& sources, const Placement& placement,
                   std::vector<records::EvacuationPlan>& plans);

// Gives each plan its `limits`, which also protect the room of its own VMs.
void AddHostLimits(const std::vector<PlacementSource>& sources, const Placement& placement,
                   std::vector<records::EvacuationPlan>& plans);

}  // namespace cutover

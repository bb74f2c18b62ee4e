#pragma once

#include <vector>

#include "cutover/internal/drain_records.pb.h"
#include "drain/scheduler/placement.h"

namespace cutover {

// Adds to each source's plan the hosts that it or its scheduler reads first besides its targets.
void AddSpareHosts(const std::vector<PlacementSource>& sources, const Placement& placement,
                   std::vector<records::EvacuationPlan>& plans);

// Divides the sources into groups of bounded size, and gives each group the same `schedulers`.
void AddSchedulers(const Placement& placement, std::vector<records::EvacuationPlan>& plans);

// Gives each plan its `limits`, which also protect the room of its own VMs.
void AddHostLimits(const std::vector<PlacementSource>& sources, const Placement& placement,
                   std::vector<records::EvacuationPlan>& plans);

}  // namespace cutover

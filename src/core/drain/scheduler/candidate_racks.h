#pragma once

#include <span>

#include "drain/drain_snapshot.h"
#include "drain/scheduler/candidate.h"

namespace cutover {

// Adds the groups that `host` has published, unless it is fenced.
void AddRackGroups(const HostEntry& host, RackGroups& groups);

// Sets each candidate's rack_groups from the hosts of `snapshot`, cordoned ones included.
void SetRackGroups(const DrainSnapshot& snapshot, std::span<Candidate> candidates);

}  // namespace cutover

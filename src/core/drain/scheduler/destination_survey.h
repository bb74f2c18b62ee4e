#pragma once

#include "drain/commands/drain_operation.h"
#include "drain/drain_environment.h"

namespace cutover {

// Probes hosts until a plan of the resulting snapshot moves each VM to a destination that has
// answered its source, and has a blocker only if no other live host could take that VM. It sets
// HostEntry::is_reachable and unreachable_sources to that end. The probes grow with the plan's
// destinations and with the silent hosts that they meet, and not with the fleet. A large drain has
// RunSampledSurvey instead.
SnapshotSurvey CreateDestinationSurvey(const DrainEnvironment& environment,
                                       const v1::StartDrainRequest& request, bool is_dry_run);

}  // namespace cutover

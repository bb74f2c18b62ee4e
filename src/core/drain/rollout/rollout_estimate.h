#pragma once

#include <cstdint>

#include "drain/rollout/host_liveness.h"
#include "drain/rollout/rollout_records.h"

namespace cutover {

// The result of a dry run of `snapshot.rollout`, for its hosts that are not yet patched. It takes
// the hosts in the policy's order whenever the budget and the sum of the free memory allow, and
// gives each drain one copy of its VMs over the host's link.
v1::RolloutPlan EstimateRollout(const RolloutSnapshot& snapshot, const SilentHosts& silent_hosts,
                                Duration reboot_duration);

// How long the patched hosts of the latest rollout took from their command until they returned.
Duration EstimateRebootDuration(const RolloutSnapshot& snapshot);

}  // namespace cutover

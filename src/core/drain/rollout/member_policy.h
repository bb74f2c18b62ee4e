#pragma once

#include <string>

#include "drain/rollout/rollout_policy.h"

namespace cutover {

// Advances one host's record by at most one state, and adds the commands that it needs to `step`.
// It never starts a host. The host itself goes from READY to PATCHING if it has a command.
void AdvanceMember(const DrainSnapshot& fleet, const RolloutObservations& observations,
                   records::RolloutMember& member, RolloutStep& step);

// True if the host is fenced, or has not answered its latest probe.
bool IsSilent(const HostEntry& host, const RolloutObservations& observations);
// True if it is fenced, or has been silent for `timeout`.
bool IsDown(const HostEntry& host, const RolloutObservations& observations,
            Duration timeout = kHostDownTimeout);

// True if the host is draining, and none of its VMs can move at present.
bool IsDrainBlocked(const HostEntry& host);

}  // namespace cutover

#pragma once

#include "cutover/v1/drain.pb.h"
#include "drain/drain_environment.h"

namespace cutover {

// PlanRollout: EstimateRollout for the hosts that answer, and a drain's plan for some of them. It
// has StoreClient's rules for threads, handles and callbacks. `timeout` is per transaction.
[[nodiscard]] RequestHandle RunRolloutDryRun(const DrainEnvironment& environment,
                                             const v1::StartRolloutRequest& request,
                                             Duration timeout,
                                             ResultCallback<v1::RolloutPlan> done);

}  // namespace cutover

#pragma once

#include "cutover/v1/drain.pb.h"
#include "directory/store/store_client.h"

namespace cutover {

// Adds to `status` what the attempts that ended during the rollout cost each VM and label. It has
// StoreClient's rules for threads, handles and callbacks. `timeout` is per transaction.
[[nodiscard]] RequestHandle ReadRolloutCosts(StoreClient& store, v1::RolloutStatus status,
                                             Duration timeout,
                                             ResultCallback<v1::RolloutReport> done);

}  // namespace cutover

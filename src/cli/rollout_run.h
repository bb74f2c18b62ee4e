#pragma once

#include <absl/status/statusor.h>

#include "client/cluster_client.h"
#include "cutover/v1/drain.pb.h"

namespace cutover {

// Starts or joins the rollout. If the request is_awaited, it shows the progress, outlasts any
// outage, and succeeds only if each host was patched and no VM was lost.
absl::StatusOr<int> RunRollout(ClusterClient& client, const v1::StartRolloutRequest& request,
                               bool is_json);

// Call it once the operator has been shown `status`. If that has ended, the next start is then a
// new rollout. A reader's certificate, or an outage, leaves the rollout as it is.
void AcknowledgeResult(ClusterClient& client, const v1::RolloutStatus& status);

}  // namespace cutover

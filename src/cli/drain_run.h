#pragma once

#include <absl/status/statusor.h>

#include "client/cluster_client.h"
#include "cutover/v1/drain.pb.h"

// `cutover drain` itself. Both functions start or join a drain, print the result and return the
// exit status.
namespace cutover {

// Waits for the end of the drain.
absl::StatusOr<int> RunDrainToEnd(ClusterClient& client, const v1::StartDrainRequest& request,
                                  bool is_json);

// Waits until each host enforces its cordon.
absl::StatusOr<int> RunDetachedDrain(ClusterClient& client, const v1::StartDrainRequest& request,
                                     bool is_json);

}  // namespace cutover

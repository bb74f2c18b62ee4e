#pragma once

#include <absl/status/statusor.h>

#include "client/cluster_client.h"
#include "cutover/v1/drain.pb.h"

namespace cutover {

// SendConfirmedCommand for UpdateDrains. It completes what a host of version 0.4.0 leaves undone.
absl::StatusOr<v1::UpdateDrainsResponse> SendDrainUpdate(ClusterClient& client,
                                                         const v1::UpdateDrainsRequest& request);

}  // namespace cutover

#pragma once

#include <absl/status/statusor.h>

#include "client/cluster_client.h"
#include "cutover/v1/api.pb.h"
#include "cutover/v1/drain.pb.h"

namespace cutover {

// The check for lost VMs that a host of version 0.4.0 omits from `drain`. That host does not know
// the drain's VMs, so this counts every VM that was lost with a fenced host of the drain, or with
// any host that has died since `initial_hosts` was read. Unavailable if such a VM stays suspended
// for 30 s.
// If the command has joined the drain, the start of that is unknown, so every lost VM counts.
absl::Status AddLostVms(ClusterClient& client, const v1::ListHostsReply& initial_hosts,
                        bool was_joined, v1::DrainStatus& drain);

}  // namespace cutover

#pragma once

#include <absl/status/statusor.h>

#include "client/cluster_client.h"

namespace cutover {

// How long a command waits for its hosts. A host needs several seconds to leave a silent etcd
// member.
inline constexpr Duration kHostConfirmationTimeout = 20s;

// Sends a command that hosts enforce, and succeeds once they do. It takes effect at most once.
// After Unavailable, the result is unknown.
template <typename Reply, typename Request>
absl::StatusOr<Reply> SendConfirmedCommand(ClusterClient& client, Request request) {
  absl::StatusOr<Reply> reply;
  const absl::Status status = client.IssueCommand(request, [&] {
    reply = client.CallAnyHost<Reply>(request, kHostConfirmationTimeout);
    return reply.status();
  });
  if (!status.ok()) return status;
  return reply;
}

}  // namespace cutover

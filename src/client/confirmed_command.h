#pragma once

#include <absl/status/statusor.h>

#include <functional>

#include "client/cluster_client.h"

namespace cutover {

// How long a command waits for its hosts. A host needs several seconds to leave a silent etcd
// member.
inline constexpr Duration kHostConfirmationTimeout = 20s;

// Calls `send(timeout)`, which returns the reply's is_confirmed, until the hosts have confirmed.
absl::Status RepeatUntilConfirmed(const std::function<absl::StatusOr<bool>(Duration)>& send);

// Sends a command that hosts enforce, and succeeds once they do. It takes effect at most once.
// After Unavailable, the result is unknown.
template <typename Reply, typename Request>
absl::StatusOr<Reply> SendConfirmedCommand(ClusterClient& client, Request request) {
  absl::StatusOr<Reply> reply;
  const auto send_copy = [&](Duration timeout) -> absl::StatusOr<bool> {
    reply = client.CallAnyHost<Reply>(request, timeout);
    if (!reply.ok()) return reply.status();
    return reply->is_confirmed();
  };
  const absl::Status status =
      client.IssueCommand(request, [&] { return RepeatUntilConfirmed(send_copy); });
  if (!status.ok()) return status;
  return reply;
}

}  // namespace cutover

#pragma once

#include <absl/status/status.h>
#include <grpcpp/client_context.h>
#include <grpcpp/support/status.h>

#include <string>

namespace cutover {

// InvalidArgument if etcd refused the request for good, FailedPrecondition if it refuses until an
// operator acts, and otherwise Unavailable. `status` is an error from the member at `endpoint`.
absl::Status ConvertEtcdError(const std::string& endpoint, const grpc::Status& status);

// A member that has no leader then ends the call with an error for which IsLeaderlessError holds.
void RequireLeader(grpc::ClientContext& context);
bool IsLeaderlessError(const grpc::Status& status);

}  // namespace cutover

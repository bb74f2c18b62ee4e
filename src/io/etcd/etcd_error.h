#pragma once

#include <absl/status/status.h>
#include <grpcpp/support/status.h>

#include <string>

namespace cutover {

// InvalidArgument if etcd refused the request for good, FailedPrecondition if it refuses until an
// operator acts, and otherwise Unavailable. `status` is an error from the member at `endpoint`.
absl::Status ConvertEtcdError(const std::string& endpoint, const grpc::Status& status);

}  // namespace cutover

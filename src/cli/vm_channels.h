#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "client/cluster_client.h"

namespace cutover {

// `cutover vm channels`. Returns the exit status.
absl::StatusOr<int> PrintVmChannels(ClusterClient& client, const std::string& name, bool is_json);

}  // namespace cutover

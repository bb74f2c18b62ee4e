#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "client/cluster_client.h"
#include "cutover/v1/types.pb.h"

namespace cutover {

std::string DescribeExit(const std::string& name, const v1::GuestExit& exit);

// Prints the VM's output, and if `follows`, goes on until its program ends.
absl::StatusOr<int> RunConsole(ClusterClient& client, const std::string& name, bool follows,
                               bool is_json);

}  // namespace cutover

#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "client/cluster_client.h"
#include "cutover/v1/api.pb.h"

namespace cutover {

// Sets `request.id` and `request.expected_revision`, and follows the VM if it moves.
absl::StatusOr<v1::VmInfo> UpdateVm(ClusterClient& client, const std::string& name,
                                    v1::UpdateVmRequest request);

// Returns once the directory shows the abort. FailedPrecondition if the attempt has sealed.
absl::StatusOr<v1::CancelMigrationReply> CancelMigration(ClusterClient& client,
                                                         const std::string& name);

}  // namespace cutover

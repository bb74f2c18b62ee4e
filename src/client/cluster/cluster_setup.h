#pragma once

#include <absl/status/statusor.h>

#include <vector>

#include "cluster/cluster_directory.h"
#include "cluster/cluster_spec.h"
#include "cluster/port_reservation.h"

// Turns a valid ClusterSpec into command lines and files. It starts no process.
namespace cutover {

// Gives each local member its ports and its advertised addresses. Keep the reservations for as long
// as the members may start.
absl::StatusOr<std::vector<PortReservation>> AssignMemberAddresses(ClusterSpec& spec);

absl::StatusOr<ClusterManifest> BuildManifest(const ClusterSpec& spec,
                                              const ClusterDirectory& directory);

// These need spec.authority if spec.tls is set. The first also writes the operator's credentials
// and spec.files; the second can run while etcd starts.
absl::Status WriteMemberFiles(const ClusterSpec& spec, const ClusterDirectory& directory);
absl::Status WriteHostFiles(const ClusterSpec& spec, const ClusterDirectory& directory);

}  // namespace cutover

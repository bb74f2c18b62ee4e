#pragma once

#include <absl/status/statusor.h>

#include <set>
#include <string>
#include <vector>

#include "client/cluster_client.h"
#include "cutover/v1/api.pb.h"

namespace cutover {

// The program of a native guest. A VM without a `file` runs none.
struct GuestImage {
  std::string file;
  std::vector<std::string> arguments;
};

// Draws the id. A VM with no pool takes its host's. With no `host_name`, placement chooses.
absl::StatusOr<v1::VmInfo> CreateVm(ClusterClient& client, v1::VmSpec spec,
                                    const std::string& host_name, const GuestImage& image = {});
// The same without the look-up of the host, for callers that create many VMs.
absl::StatusOr<v1::VmInfo> CreateVm(ClusterClient& client, v1::VmSpec spec,
                                    const v1::HostInfo& host, const GuestImage& image = {});

// With an `id` of 0, FailedPrecondition if several VMs have `name`.
absl::Status DestroyVm(ClusterClient& client, const std::string& name, uint64_t id = 0);

// These two ask the hosts of each migrating VM too, since the directory cannot tell an interrupted
// handoff from a pre-copy. The list is in ascending order of name.
absl::StatusOr<v1::VmInfo> GetVm(ClusterClient& client, const std::string& name);
// Unless `host_names` is empty, only the VMs of those hosts. While the directory recovers, the list
// may lack VMs or have unknown ones, which is IsRecoveryError unless `accepts_unknown_state`.
absl::StatusOr<std::vector<v1::VmInfo>> ListVms(ClusterClient& client,
                                                const std::set<std::string>& host_names = {},
                                                bool accepts_unknown_state = false);

}  // namespace cutover

#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>
#include <vector>

#include "client/cluster_client.h"
#include "cutover/v1/api.pb.h"

namespace cutover {

// How long a host must be silent to be unreachable, as in the status of a drain.
inline constexpr Duration kHostSilenceTimeout = 10s;
// For a caller that reports no host as unreachable, and that a silent host must hardly delay.
inline constexpr Duration kShortHostSilenceTimeout = 2s;

struct HostReport {
  // From the host itself if it is reachable, and otherwise from the directory.
  v1::HostStatus status;
  bool is_reachable = false;
  // It is reachable, and does not yet enforce the latest cordon or drain command.
  bool is_pending = false;
  // Why a host that is not fenced is unreachable.
  std::string error;

  // "fenced", "unreachable", "pending", "cordoned" or "ready": the first that applies.
  std::string_view GetState() const;
};

// Selects the named hosts and the hosts of the racks, or every host if both lists are empty.
struct HostFilter {
  std::vector<std::string> names;
  std::vector<uint32_t> racks;
  // What to ask each of them.
  v1::GetHostStatusRequest request;
  Duration silence_timeout = kHostSilenceTimeout;
  // Whether a recovering directory may omit hosts of `racks`.
  bool accepts_partial_racks = false;
};

// What the directory says of the hosts, in ascending order of name. NotFound for an unknown name or
// an empty rack. IsRecoveryError if the directory may lack a named host or one of a rack.
absl::StatusOr<std::vector<HostReport>> SelectHosts(ClusterClient& client,
                                                    const HostFilter& filter);

// SelectHosts, then QueryHosts.
absl::StatusOr<std::vector<HostReport>> ListHosts(ClusterClient& client,
                                                  const HostFilter& filter = {});

// Asks each host that is not fenced for its own status, and replaces its report with that.
void QueryHosts(ClusterClient& client, const v1::GetHostStatusRequest& request,
                std::vector<HostReport>& hosts, Duration silence_timeout = kHostSilenceTimeout);

absl::StatusOr<v1::HostInfo> GetHost(ClusterClient& client, const std::string& name);

// Fences those of the hosts from ListHosts that are not reachable, and returns a result for each.
std::vector<absl::Status> FenceHosts(ClusterClient& client, const std::vector<HostReport>& hosts);

}  // namespace cutover

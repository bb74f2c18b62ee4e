#include "etcd/cluster_identity.h"

#include <fmt/format.h>

namespace cutover {

ClusterIdentity::ClusterIdentity(const std::vector<std::string>& endpoints) {
  for (const std::string& address : endpoints) endpoints_.push_back({address});
}

absl::Status ClusterIdentity::RecordClusterId(size_t index, uint64_t cluster_id) {
  EndpointState& endpoint = endpoints_[index];
  endpoint.cluster_id = cluster_id;
  if (cluster_id != cluster_id_) {
    if (cluster_id_ != 0 && !IsRestoredCluster(cluster_id)) {
      return absl::InvalidArgumentError(
          fmt::format("directory.endpoints names two etcd clusters: {} reports cluster id {:x}, "
                      "and {} reported {:x}",
                      endpoint.address, cluster_id, source_address_, cluster_id_));
    }
    cluster_id_ = cluster_id;
    source_address_ = endpoint.address;
  }
  endpoint.was_verified = true;
  return absl::OkStatus();
}

bool ClusterIdentity::IsRestoredCluster(uint64_t cluster_id) const {
  size_t endpoint_count = 0;
  bool has_former_member = false;
  for (const EndpointState& endpoint : endpoints_) {
    if (endpoint.cluster_id != cluster_id) continue;
    ++endpoint_count;
    has_former_member |= endpoint.was_verified;
  }
  return has_former_member && 2 * endpoint_count > endpoints_.size();
}

}  // namespace cutover

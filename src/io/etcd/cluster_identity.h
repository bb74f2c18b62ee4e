#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <string>
#include <vector>

namespace cutover {

// Keeps a client on one etcd cluster: the first that answers. A restore from a snapshot may change
// the cluster id, so a new id replaces it once a majority of the endpoints report that id, and one
// of those was a member of the old cluster.
class ClusterIdentity {
 public:
  explicit ClusterIdentity(const std::vector<std::string>& endpoints);

  // Records the id in a response from endpoint `index`. InvalidArgument if it is another cluster's.
  absl::Status RecordClusterId(size_t index, uint64_t cluster_id);

  // False if the endpoint must report its id before it is sent a request.
  bool IsVerified(size_t index) const { return endpoints_[index].cluster_id == cluster_id_; }

 private:
  struct EndpointState {
    std::string address;
    // The latest that it reported, or 0.
    uint64_t cluster_id = 0;
    bool was_verified = false;
  };

  bool IsRestoredCluster(uint64_t cluster_id) const;

  std::vector<EndpointState> endpoints_;
  // 0 until the first response, and the address from which that id came.
  uint64_t cluster_id_ = 0;
  std::string source_address_;
};

}  // namespace cutover

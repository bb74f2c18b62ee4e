#pragma once

#include <string>
#include <vector>

#include "cutover/v1/api.pb.h"
#include "drain/agent/relocation.h"
#include "drain/drain_snapshot.h"
#include "drain/scheduler/placement.h"

namespace cutover {

// The moves that even out the hosts' memory. It is a function of its snapshot alone.
class RebalancePlan {
 public:
  // The hosts whose reports a plan needs, from a snapshot of every host.
  static std::vector<std::string> ListHostsToRead(const DrainSnapshot& snapshot);

  // It leaves out hosts that are not is_reachable.
  explicit RebalancePlan(const DrainSnapshot& snapshot);
  RebalancePlan(const RebalancePlan&) = delete;
  RebalancePlan& operator=(const RebalancePlan&) = delete;

  std::vector<Relocation> ListRelocations() const;

  // `failure_reasons` is as in RelocationCallback, or empty if nothing has moved yet.
  v1::RebalanceReply CreateReply(const std::vector<std::string>& failure_reasons = {}) const;

 private:
  // placement_ points into them.
  std::vector<PlacementSource> residents_;
  Placement placement_;
};

}  // namespace cutover

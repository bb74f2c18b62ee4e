#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "drain/drain_snapshot.h"
#include "drain/scheduler/placement.h"

namespace cutover {

// Places the VMs of the hosts that are about to drain on the rest of the fleet.
class DrainPlanner {
 public:
  // `snapshot` holds every host, and the reports of `source_names` and of each draining host, whose
  // planned moves are reserved first. No host in `drained_names` is a destination. It makes room on
  // the hosts of ListHostsToMakeRoomOn whose reports `snapshot` holds.
  DrainPlanner(const DrainSnapshot& snapshot, const std::set<std::string>& source_names,
               const std::set<std::string>& drained_names, const v1::StartDrainRequest& request);
  DrainPlanner(const DrainPlanner&) = delete;
  DrainPlanner& operator=(const DrainPlanner&) = delete;

  const Placement& GetPlacement() const { return placement_; }

  void DescribeBlockers(v1::StartDrainResponse& response) const;

  // The result of a dry run, without its time.
  v1::DrainPlan DescribePlan() const;

  // Each source's share, by name.
  std::map<std::string, records::EvacuationPlan> BuildEvacuationPlans() const;

 private:
  v1::PlannedMove DescribeMove(const Placement::Move& move) const;
  void MakeRoom(const DrainSnapshot& snapshot, std::vector<Candidate> candidates);
  void SetStartDelays(std::vector<records::EvacuationPlan>& plans) const;

  // Parallel vectors. placement_ points into sources_.
  std::vector<std::string> source_names_;
  std::vector<PlacementSource> sources_;
  // One for each candidate, if room is needed. placement_ points into them too.
  std::vector<PlacementSource> residents_;
  Placement placement_;
  // One for each source that has VMs of which its report says nothing.
  std::vector<v1::PlannedMove> omissions_;
};

}  // namespace cutover

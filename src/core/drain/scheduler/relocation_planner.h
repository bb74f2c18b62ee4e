#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

#include "drain/scheduler/peer_graph.h"
#include "drain/scheduler/placement.h"

namespace cutover {

// Moves VMs between a placement's candidates, whole groups of peers at a time. None needs what
// another one frees, so they can run in any order.
class RelocationPlanner {
 public:
  using Group = PeerGraph::Group;

  // `residents` has the VMs that may leave each candidate. The relocations point into it.
  RelocationPlanner(const std::vector<PlacementSource>& residents, Placement& placement);

  const PeerGraph& GetGraph(size_t host) { return GetResidents(host).graph; }
  // Those that are still on `host`, in descending order of size.
  std::vector<Group> ListGroups(size_t host);

  bool HasResidents(size_t host) const { return !residents_[host].vms.empty(); }
  bool CanRelocate(size_t host, const Group& group, size_t destination);
  void Relocate(size_t host, const Group& group, size_t destination);
  // Undoes the relocations after the first `count`.
  void RollBack(size_t count);

 private:
  struct Residents {
    PeerGraph graph;
    std::vector<bool> has_left;
  };

  Residents& GetResidents(size_t host);

  const std::vector<PlacementSource>& residents_;
  Placement& placement_;
  // By candidate index, built on first use.
  std::map<size_t, Residents> residents_by_host_;
  std::vector<uint64_t> given_bytes_;
};

}  // namespace cutover

#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "drain/scheduler/placement.h"

namespace cutover {

// Which VMs belong on one host: those that exchange operations there, and far more strongly those
// of one affinity group. A node is the index of a VM among those of all the sources, in order.
class PeerGraph {
 public:
  using Group = std::vector<size_t>;
  using NodeRelation = std::function<bool(size_t first_node, size_t second_node)>;

  // The weight of an edge within an affinity group. It exceeds that of all others of a host.
  static constexpr uint32_t kAffinityWeight = 1 << 24;

  // It points into `sources`.
  explicit PeerGraph(std::span<const PlacementSource> sources);

  size_t GetNodeCount() const { return vms_.size(); }
  size_t GetNode(const Placement::Move& move) const {
    const size_t first_node = first_nodes_[move.source_index];
    return first_node + (move.vm - vms_[first_node]);
  }
  const v1::VmSpec& GetVm(size_t node) const { return *vms_[node]; }
  std::vector<Placement::Move*> ListMovesByNode(Placement& placement) const;
  std::vector<const v1::VmSpec*> ListVms(const Group& group) const;
  uint64_t GetBytes(const Group& group) const;
  // The first VM that has an affinity group, or else null.
  const v1::VmSpec* FindAffinityMember(const Group& group) const;

  // The connected components, each in breadth-first order. Unless `are_together` is null, only the
  // edges count for which it returns true.
  std::vector<Group> ListGroups(const NodeRelation& are_together = nullptr) const;
  // The weight of the edges for which `are_together` returns false.
  uint64_t GetCutWeight(const NodeRelation& are_together) const;

  // Divides a group of several VMs into connected parts, by cutting few edges for the bytes. The
  // part that it cuts off has at most `max_bytes`, which must be less than the group's, or else is
  // one VM.
  std::vector<Group> SplitGroup(const Group& group, uint64_t max_bytes) const;

 private:
  struct Neighbor {
    size_t node = 0;
    uint32_t weight = 0;
  };

  struct Part {
    Group nodes;
    // The cut's weight for each byte that it helps to place.
    double cost = 0;
  };

  void AddEdge(size_t first_node, size_t second_node, uint32_t weight);
  std::vector<Group> ListComponents(const Group& group, const NodeRelation& are_together) const;
  Part GrowPart(const Group& group, size_t seed_node, uint64_t max_bytes) const;

  std::vector<const v1::VmSpec*> vms_;
  // By source.
  std::vector<size_t> first_nodes_;
  std::vector<std::vector<Neighbor>> neighbors_;
};

}  // namespace cutover

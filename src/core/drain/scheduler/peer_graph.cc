#include "drain/scheduler/peer_graph.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <limits>
#include <numeric>
#include <optional>
#include <queue>
#include <string_view>
#include <utility>

namespace cutover {
namespace {

// A split grows one part from each of several seeds, and visits about this many VMs in all.
constexpr size_t kVisitCountPerSplit = 1024;

}  // namespace

PeerGraph::PeerGraph(std::span<const PlacementSource> sources) {
  for (const PlacementSource& source : sources) {
    const size_t first_node = first_nodes_.emplace_back(vms_.size());
    for (const v1::VmSpec& vm : source.vms) vms_.push_back(&vm);
    neighbors_.resize(vms_.size());
    for (const PeerEdge& edge : source.peer_edges)
      AddEdge(first_node + edge.first_index, first_node + edge.second_index, edge.weight);
  }
  absl::flat_hash_map<std::string_view, size_t> last_members;
  for (size_t node = 0; node < vms_.size(); ++node) {
    if (vms_[node]->affinity_group().empty()) continue;
    const auto [member, is_first] = last_members.try_emplace(vms_[node]->affinity_group(), node);
    if (!is_first) AddEdge(std::exchange(member->second, node), node, kAffinityWeight);
  }
}

void PeerGraph::AddEdge(size_t first_node, size_t second_node, uint32_t weight) {
  neighbors_[first_node].push_back({second_node, weight});
  neighbors_[second_node].push_back({first_node, weight});
}

std::vector<Placement::Move*> PeerGraph::ListMovesByNode(Placement& placement) const {
  std::vector<Placement::Move*> moves(vms_.size());
  for (Placement::Move& move : placement.moves) moves[GetNode(move)] = &move;
  return moves;
}

std::vector<const v1::VmSpec*> PeerGraph::ListVms(const Group& group) const {
  std::vector<const v1::VmSpec*> vms;
  vms.reserve(group.size());
  for (const size_t node : group) vms.push_back(vms_[node]);
  return vms;
}

uint64_t PeerGraph::GetBytes(const Group& group) const {
  uint64_t size_bytes = 0;
  for (const size_t node : group) size_bytes += vms_[node]->memory_bytes();
  return size_bytes;
}

const v1::VmSpec* PeerGraph::FindAffinityMember(const Group& group) const {
  const auto member = std::ranges::find_if(
      group, [this](size_t node) { return !vms_[node]->affinity_group().empty(); });
  return member == group.end() ? nullptr : vms_[*member];
}

std::vector<PeerGraph::Group> PeerGraph::ListGroups(const NodeRelation& are_together) const {
  Group all(vms_.size());
  std::iota(all.begin(), all.end(), 0);
  return ListComponents(all, are_together);
}

std::vector<PeerGraph::Group> PeerGraph::ListComponents(const Group& group,
                                                        const NodeRelation& are_together) const {
  absl::flat_hash_set<size_t> unvisited(group.begin(), group.end());
  std::vector<Group> components;
  for (const size_t first_node : group) {
    if (unvisited.erase(first_node) == 0) continue;
    Group& component = components.emplace_back(1, first_node);
    for (size_t index = 0; index < component.size(); ++index) {
      const size_t node = component[index];
      for (const Neighbor& neighbor : neighbors_[node]) {
        if ((!are_together || are_together(node, neighbor.node)) &&
            unvisited.erase(neighbor.node) > 0) {
          component.push_back(neighbor.node);
        }
      }
    }
  }
  return components;
}

uint64_t PeerGraph::GetCutWeight(const NodeRelation& are_together) const {
  uint64_t weight = 0;
  for (size_t node = 0; node < vms_.size(); ++node) {
    for (const Neighbor& neighbor : neighbors_[node]) {
      if (node < neighbor.node && !are_together(node, neighbor.node)) weight += neighbor.weight;
    }
  }
  return weight;
}

// Greedy graph growing: next is the neighbor that raises the cut least. The result is the best
// prefix of that sequence.
PeerGraph::Part PeerGraph::GrowPart(const Group& group, size_t seed_node,
                                    uint64_t max_bytes) const {
  // For each VM outside the part: by how much the cut falls if it joins.
  absl::flat_hash_map<size_t, int64_t> gains;
  for (const size_t node : group) gains[node] = 0;
  for (const size_t node : group) {
    for (const Neighbor& neighbor : neighbors_[node]) {
      if (gains.contains(neighbor.node)) gains[node] -= neighbor.weight;
    }
  }
  const uint64_t excess_bytes = GetBytes(group) - max_bytes;
  std::priority_queue<std::pair<int64_t, size_t>> frontier;
  frontier.emplace(gains[seed_node], seed_node);
  Part part{.cost = std::numeric_limits<double>::infinity()};
  size_t best_count = 0;
  int64_t cut_weight = 0;
  uint64_t size_bytes = 0;
  while (!frontier.empty()) {
    const auto [gain, node] = frontier.top();
    frontier.pop();
    const uint64_t vm_bytes = vms_[node]->memory_bytes();
    if (!gains.contains(node) || (node != seed_node && size_bytes + vm_bytes > max_bytes)) continue;
    // Gains only rise, so a VM's first entry to be popped is its latest.
    gains.erase(node);
    part.nodes.push_back(node);
    cut_weight -= gain;
    size_bytes += vm_bytes;
    for (const Neighbor& neighbor : neighbors_[node]) {
      const auto other = gains.find(neighbor.node);
      if (other != gains.end())
        frontier.emplace(other->second += 2 * int64_t{neighbor.weight}, neighbor.node);
    }
    const double cost =
        static_cast<double>(cut_weight) /
        static_cast<double>(std::max<uint64_t>(std::min(size_bytes, excess_bytes), 1));
    if (cost <= part.cost) {
      part.cost = cost;
      best_count = part.nodes.size();
    }
  }
  part.nodes.resize(best_count);
  return part;
}

std::vector<PeerGraph::Group> PeerGraph::SplitGroup(const Group& group, uint64_t max_bytes) const {
  const size_t seed_count = std::clamp<size_t>(kVisitCountPerSplit / group.size(), 1, group.size());
  std::optional<Part> best;
  for (size_t index = 0; index < seed_count; ++index) {
    // The last VM in breadth-first order is at the group's periphery.
    const size_t seed_node = group[group.size() - 1 - (index * group.size() / seed_count)];
    Part part = GrowPart(group, seed_node, max_bytes);
    if (!best || part.cost < best->cost) best = std::move(part);
  }
  const absl::flat_hash_set<size_t> members(best->nodes.begin(), best->nodes.end());
  return ListComponents(group, [&](size_t first_node, size_t second_node) {
    return members.contains(first_node) == members.contains(second_node);
  });
}

}  // namespace cutover

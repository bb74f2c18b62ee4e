#include "drain/scheduler/placement_balance.h"

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <string>
#include <utility>

#include "drain/scheduler/relocation_planner.h"

namespace cutover {
namespace {

using Group = PeerGraph::Group;

// A host whose fill differs from the mean by less than this share of it is in balance.
constexpr double kTolerance = 0.05;
// Separation slows peers for good, so only a host this far above the mean splits their group.
constexpr double kSplitExcess = 0.25;
// A move of more than this share of the gap between two hosts would mostly reverse it.
constexpr double kMaxGapFraction = 2.0 / 3;
// A host gives up once this many of the emptiest hosts can take none of its VMs.
constexpr size_t kMaxTriedReceiverCount = 64;

// Repeatedly moves a group from the fullest host of one pool to the emptiest that can take it.
class PoolBalancer {
 public:
  PoolBalancer(const std::vector<size_t>& hosts, Placement& placement, RelocationPlanner& planner)
      : hosts_(hosts), placement_(placement), planner_(planner) {
    double used_bytes = 0;
    double capacity_bytes = 0;
    for (const size_t host : hosts) {
      used_bytes += GetFill(host) * GetCapacityBytes(host);
      capacity_bytes += GetCapacityBytes(host);
    }
    mean_fill_ = used_bytes / capacity_bytes;
  }

  // A host that has passed the mean changes its role in the next pass. Returns true if a VM moved.
  bool RunPass() {
    const size_t relocation_count = placement_.relocations.size();
    receivers_.clear();
    for (const size_t host : hosts_) {
      if (GetFill(host) < mean_fill_) receivers_.emplace(GetFill(host), host);
      if (GetFill(host) > mean_fill_ && planner_.HasResidents(host))
        donors_.emplace(-GetFill(host), host);
    }
    while (!donors_.empty()) {
      const size_t donor = donors_.extract(donors_.begin()).value().second;
      if (RelocateOneGroup(donor) && GetFill(donor) > mean_fill_)
        donors_.emplace(-GetFill(donor), donor);
    }
    return placement_.relocations.size() > relocation_count;
  }

 private:
  double GetCapacityBytes(size_t host) const {
    return static_cast<double>(placement_.candidates[host].capacity.capacity_bytes);
  }

  double GetFill(size_t host) const {
    return static_cast<double>(placement_.candidates[host].capacity.used_bytes) /
           GetCapacityBytes(host);
  }

  bool RelocateOneGroup(size_t donor) {
    const std::vector<Group> groups = planner_.ListGroups(donor);
    size_t tried_count = 0;
    for (const auto& [fill, host] : receivers_) {
      if (++tried_count > kMaxTriedReceiverCount ||
          (GetFill(donor) <= mean_fill_ * (1 + kTolerance) &&
           fill >= mean_fill_ * (1 - kTolerance))) {
        break;
      }
      const size_t receiver = host;
      const std::optional<Group> group = SelectGroup(donor, groups, receiver);
      if (!group) continue;
      receivers_.erase({GetFill(receiver), receiver});
      planner_.Relocate(donor, *group, receiver);
      if (GetFill(receiver) < mean_fill_) receivers_.emplace(GetFill(receiver), receiver);
      return true;
    }
    return false;
  }

  // The largest group that takes neither host past the mean, or else the smallest that narrows
  // their gap. `groups` is in descending order of size.
  std::optional<Group> SelectGroup(size_t donor, const std::vector<Group>& groups,
                                   size_t receiver) {
    const PeerGraph& graph = planner_.GetGraph(donor);
    const auto ideal_bytes = static_cast<uint64_t>(std::min(
        (GetFill(donor) - (mean_fill_ * (1 - kTolerance))) * GetCapacityBytes(donor),
        ((mean_fill_ * (1 + kTolerance)) - GetFill(receiver)) * GetCapacityBytes(receiver)));
    const auto max_bytes =
        static_cast<uint64_t>(2 * kMaxGapFraction * (GetFill(donor) - GetFill(receiver)) /
                              ((1 / GetCapacityBytes(donor)) + (1 / GetCapacityBytes(receiver))));
    const Group* best = nullptr;
    for (const Group& group : groups) {
      const uint64_t size_bytes = graph.GetBytes(group);
      if (size_bytes > max_bytes || !planner_.CanRelocate(donor, group, receiver)) continue;
      best = &group;
      if (size_bytes <= ideal_bytes) break;
    }
    if (best != nullptr) return *best;
    if (GetFill(donor) <= mean_fill_ * (1 + kSplitExcess)) return std::nullopt;
    for (const Group& group : groups) {
      if (group.size() == 1 || graph.GetBytes(group) <= ideal_bytes) continue;
      if (std::optional<Group> part = CutOffPart(donor, group, std::min(ideal_bytes, max_bytes));
          part && graph.GetBytes(*part) <= max_bytes &&
          planner_.CanRelocate(donor, *part, receiver)) {
        return part;
      }
    }
    return std::nullopt;
  }

  // Nullopt if that would divide an affinity group.
  std::optional<Group> CutOffPart(size_t donor, const Group& group, uint64_t max_bytes) {
    const PeerGraph& graph = planner_.GetGraph(donor);
    const auto get_rank = [&](const Group& part) {
      const uint64_t size_bytes = graph.GetBytes(part);
      return size_bytes <= max_bytes ? max_bytes - size_bytes : size_bytes;
    };
    Group part = std::ranges::min(graph.SplitGroup(group, max_bytes), {}, get_rank);
    const std::set<size_t> members(part.begin(), part.end());
    const uint64_t weight = graph.GetCutWeight([&](size_t first_node, size_t second_node) {
      return members.contains(first_node) == members.contains(second_node);
    });
    return weight < PeerGraph::kAffinityWeight ? std::optional(std::move(part)) : std::nullopt;
  }

  const std::vector<size_t>& hosts_;
  Placement& placement_;
  RelocationPlanner& planner_;
  double mean_fill_ = 0;
  // Hosts by their fill, which is negated for the donors.
  std::set<std::pair<double, size_t>> donors_;
  std::set<std::pair<double, size_t>> receivers_;
};

}  // namespace

Placement BalanceHosts(std::vector<Candidate> candidates,
                       const std::vector<PlacementSource>& residents) {
  Placement placement{.candidates = std::move(candidates)};
  std::map<std::string, std::vector<size_t>> hosts_by_pool;
  for (size_t host = 0; host < placement.candidates.size(); ++host) {
    const HostCapacity& capacity = placement.candidates[host].capacity;
    if (capacity.is_reachable && capacity.capacity_bytes > 0)
      hosts_by_pool[capacity.pool].push_back(host);
  }
  RelocationPlanner planner(residents, placement);
  for (const std::vector<size_t>& hosts : std::views::values(hosts_by_pool)) {
    PoolBalancer balancer(hosts, placement, planner);
    // It ends, since no VM moves twice.
    while (balancer.RunPass()) {
    }
  }
  return placement;
}

}  // namespace cutover

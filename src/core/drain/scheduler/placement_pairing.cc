#include "drain/scheduler/placement_pairing.h"

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "directory/records/vm_attributes.h"

namespace cutover {
namespace {

using Group = PeerGraph::Group;

// With PlacementGoal::kFewestMoves, a drain may take this many times its floor. Without a limit,
// one patched canary would receive a whole rack over its one link.
constexpr double kPatchedSlowdownLimit = 4;
// Below what wrapping around gained in journal/placement.md.
constexpr double kWrapImbalanceLimit = 1.1;
// Peers stay together while that lengthens the drain by no more than this factor.
constexpr double kPeerSlowdownLimit = 1.1;
// Wrapping around may separate this share of the peers, by weight.
constexpr double kWrapCutLimit = 0.05;

// No drain is faster than its slowest source.
double GetFloorSeconds(const std::vector<PlacementSource>& sources) {
  double seconds = 0;
  for (const PlacementSource& source : sources) {
    seconds = std::max(
        seconds, GetTransferSeconds(source.GetTotalBytes(), source.bandwidth_bytes_per_second));
  }
  return seconds;
}

// What the candidate has room for, and its link can receive within `seconds`.
uint64_t GetReceivableBytes(const Candidate& candidate, double seconds) {
  const double size_bytes = (seconds - candidate.GetInboundSeconds()) /
                            GetTransferSeconds(1, candidate.bandwidth_bytes_per_second);
  const uint64_t free_bytes =
      candidate.capacity.is_reachable ? candidate.capacity.GetFreeBytes() : 0;
  return static_cast<uint64_t>(std::clamp(size_bytes, 0.0, static_cast<double>(free_bytes)));
}

// The least time from `floor_seconds` on, within 5%, in which the candidates can receive all VMs.
double GetReceiveSeconds(const Placement& placement, double floor_seconds) {
  constexpr int kMaxStepCount = 200;
  uint64_t total_bytes = 0;
  for (const Placement::Move& move : placement.moves) total_bytes += move.vm->memory_bytes();
  double seconds = floor_seconds;
  for (int step = 0; step < kMaxStepCount; ++step) {
    uint64_t size_bytes = 0;
    for (const Candidate& candidate : placement.candidates)
      size_bytes += GetReceivableBytes(candidate, seconds);
    if (size_bytes >= total_bytes) break;
    seconds *= 1.05;
  }
  return seconds;
}

// What each destination rack may have to receive through its downlink. Links' rates are unknown, so
// a downlink is taken to carry what the busiest source rack's uplink does.
class DownlinkLoads {
 public:
  explicit DownlinkLoads(const std::vector<PlacementSource>& sources) : sources_(sources) {
    std::map<uint32_t, uint64_t> uplink_bytes;
    for (const PlacementSource& source : sources) {
      source_bytes_.push_back(source.GetTotalBytes());
      if (!source.rack) continue;
      uplink_bytes_ = std::max(uplink_bytes_, uplink_bytes[*source.rack] += source_bytes_.back());
    }
  }

  // How many times that uplink's bytes the candidate's rack would get, with this source's; at
  // least 1.
  uint64_t GetOverload(size_t source_index, const Candidate& candidate) const {
    if (!AddsLoad(source_index, candidate)) return 1;
    const auto load = load_bytes_.find(*candidate.rack);
    const uint64_t size_bytes =
        source_bytes_[source_index] + (load == load_bytes_.end() ? 0 : load->second);
    return (size_bytes + uplink_bytes_ - 1) / uplink_bytes_;
  }

  // A source counts in full, since it may send at its whole rate whenever the others do.
  void Add(size_t source_index, const Candidate& candidate) {
    if (!AddsLoad(source_index, candidate)) return;
    pairs_.emplace(source_index, *candidate.rack);
    load_bytes_[*candidate.rack] += source_bytes_[source_index];
  }

 private:
  bool AddsLoad(size_t source_index, const Candidate& candidate) const {
    const std::optional<uint32_t>& rack = sources_[source_index].rack;
    return rack && candidate.rack && rack != candidate.rack &&
           !pairs_.contains({source_index, *candidate.rack});
  }

  const std::vector<PlacementSource>& sources_;
  std::vector<uint64_t> source_bytes_;
  uint64_t uplink_bytes_ = 1;
  std::map<uint32_t, uint64_t> load_bytes_;
  std::set<std::pair<size_t, uint32_t>> pairs_;
};

// Places each group of peers whole, the largest first, and splits one that no host can take.
class Pairing {
 public:
  Pairing(const std::vector<PlacementSource>& sources, const PeerGraph& graph, GroupOrder order,
          Placement& placement)
      : graph_(graph),
        order_(order),
        placement_(placement),
        moves_(graph.ListMovesByNode(placement)),
        floor_seconds_(GetFloorSeconds(sources)),
        patched_limit_seconds_(placement.goal == PlacementGoal::kFewestMoves
                                   ? floor_seconds_ * kPatchedSlowdownLimit
                                   : 0),
        group_limit_seconds_(
            std::max(patched_limit_seconds_,
                     kPeerSlowdownLimit * GetReceiveSeconds(placement, floor_seconds_))),
        partners_by_source_(sources.size()),
        downlinks_(sources) {}

  void PlaceAll() {
    AddGroups(graph_.ListGroups());
    while (!queue_.empty()) PlaceGroup(queue_.extract(queue_.begin()).mapped());
  }

 private:
  // A group's VMs, and one spec with their total size by which the candidates are ranked.
  struct Demand {
    size_t source_index = 0;
    std::vector<const v1::VmSpec*> vms;
    v1::VmSpec total;
  };

  void AddGroups(std::vector<Group> groups) {
    for (Group& group : groups) {
      // The moves are in descending order of size.
      const Placement::Move* first = moves_[group.front()];
      for (const size_t node : group) first = std::min<const Placement::Move*>(first, moves_[node]);
      const uint64_t size_bytes = graph_.GetBytes(group);
      const uint64_t rank_bytes =
          order_ == GroupOrder::kByLargestVm ? first->vm->memory_bytes() : size_bytes;
      queue_.emplace(std::tuple(~rank_bytes, ~size_bytes, first), std::move(group));
    }
  }

  void PlaceGroup(const Group& group) {
    Demand demand{moves_[group.front()]->source_index, graph_.ListVms(group)};
    const uint64_t size_bytes = graph_.GetBytes(group);
    demand.total.set_memory_bytes(size_bytes);
    demand.total.set_pool(demand.vms.front()->pool());
    if (const v1::VmSpec* member = graph_.FindAffinityMember(group))
      demand.total.set_affinity_group(member->affinity_group());

    const std::optional<size_t> index = FindDestination(demand);
    const uint64_t part_bytes = group.size() > 1 ? GetPartBytes(demand, index) : size_bytes;
    if (part_bytes < size_bytes) return AddGroups(graph_.SplitGroup(group, part_bytes));
    if (!index) return;
    for (const size_t node : group) {
      Placement::Move& move = *moves_[node];
      placement_.Assign(move, index);
      std::vector<size_t>& partners = partners_by_source_[move.source_index];
      if (std::ranges::count(partners, *index) > 0) continue;
      partners.push_back(*index);
      downlinks_.Add(move.source_index, placement_.candidates[*index]);
    }
  }

  // The size to split the group to, or its own if it goes whole to the candidate `index`.
  uint64_t GetPartBytes(const Demand& demand, std::optional<size_t> index) const {
    const uint64_t size_bytes = demand.total.memory_bytes();
    if (index &&
        (!demand.total.affinity_group().empty() ||
         placement_.candidates[*index].GetInboundSeconds(size_bytes) <= group_limit_seconds_)) {
      return size_bytes;
    }
    uint64_t receivable_bytes = 0;
    uint64_t free_bytes = 0;
    for (const Candidate& candidate : placement_.candidates) {
      if (!candidate.capacity.CanHold(*demand.vms.front())) continue;
      receivable_bytes =
          std::max(receivable_bytes, GetReceivableBytes(candidate, group_limit_seconds_));
      free_bytes = std::max(free_bytes, candidate.capacity.GetFreeBytes());
    }
    // Where every link is at the limit, small parts would gain no time.
    if (index) return receivable_bytes < size_bytes / 4 ? size_bytes : receivable_bytes;
    // If memory is not what it lacks, a VM conflicts with another or needs a rare host.
    return free_bytes > 0 && free_bytes < size_bytes ? free_bytes : size_bytes / 2;
  }

  // A source keeps to the destinations that it already uses while their links finish in the floor.
  std::optional<size_t> FindDestination(const Demand& demand) const {
    const std::vector<Candidate>& candidates = placement_.candidates;
    const auto can_hold = [&](const Candidate& candidate) {
      return placement_.CanHoldAll(candidate, demand.vms);
    };
    std::optional<size_t> best;
    if (!demand.total.affinity_group().empty()) {
      best = FindLeastLoaded(candidates, demand.total, patched_limit_seconds_, can_hold);
      if (!best || candidates[*best].HasAffinityWith(demand.total)) return best;
    }
    const uint64_t size_bytes = demand.total.memory_bytes();
    for (const size_t index : partners_by_source_[demand.source_index]) {
      if (candidates[index].GetInboundSeconds(size_bytes) <= floor_seconds_ &&
          can_hold(candidates[index])) {
        return index;
      }
    }
    if (!best) best = FindLeastLoaded(candidates, demand.total, patched_limit_seconds_, can_hold);
    // A host that is as good, and behind a less loaded downlink, is better.
    while (best && placement_.goal == PlacementGoal::kShortestDrain) {
      const Candidate& chosen = candidates[*best];
      const uint64_t overload = downlinks_.GetOverload(demand.source_index, chosen);
      if (overload == 1) break;
      const std::optional<size_t> other = FindLeastLoaded(
          candidates, demand.total, patched_limit_seconds_, [&](const Candidate& candidate) {
            return candidate.capacity.pool == chosen.capacity.pool &&
                   candidate.GetInboundSeconds(size_bytes) <=
                       chosen.GetInboundSeconds(size_bytes) &&
                   downlinks_.GetOverload(demand.source_index, candidate) < overload &&
                   can_hold(candidate);
          });
      if (!other) break;
      best = other;
    }
    return best;
  }

  const PeerGraph& graph_;
  GroupOrder order_;
  Placement& placement_;
  // By node.
  std::vector<Placement::Move*> moves_;
  double floor_seconds_;
  double patched_limit_seconds_;
  double group_limit_seconds_;
  std::vector<std::vector<size_t>> partners_by_source_;
  DownlinkLoads downlinks_;
  std::map<std::tuple<uint64_t, uint64_t, const Placement::Move*>, Group> queue_;
};

// The time for which the busiest of the placement's destinations receives.
double GetBusiestLinkSeconds(const Placement& placement) {
  double seconds = 0;
  for (const Placement::Move& move : placement.moves) {
    seconds = std::max(seconds, placement.candidates[*move.destination_index].GetInboundSeconds());
  }
  return seconds;
}

uint64_t GetCutWeight(const PeerGraph& graph, Placement& placement) {
  const std::vector<Placement::Move*> moves = graph.ListMovesByNode(placement);
  return graph.GetCutWeight([&](size_t first_node, size_t second_node) {
    return moves[first_node]->destination_index == moves[second_node]->destination_index;
  });
}

// Where sources must share destinations, pairing leaves some links idle early and others late. This
// keeps each destination's share, and fills the destinations one after another, source by source
// (McNaughton's wrap-around rule). A source that spans two must start with the second, so its VMs
// are taken in reverse. Peers are adjacent. Nullopt if the result does not fit.
std::optional<Placement> WrapAround(const PeerGraph& graph, const Placement& paired) {
  std::vector<size_t> ranks(graph.GetNodeCount());
  size_t rank = 0;
  for (const Group& group : graph.ListGroups()) {
    for (const size_t node : group) ranks[node] = group.size() > 1 ? ++rank : 0;
  }
  Placement wrapped = paired;
  std::set<size_t> destinations;
  std::vector<Placement::Move*> moves;
  for (Placement::Move& move : std::views::reverse(wrapped.moves)) {
    // The operator's groups may have decided its host.
    if (!move.vm->affinity_group().empty() || HasRackScope(*move.vm)) continue;
    destinations.insert(*move.destination_index);
    wrapped.Assign(move, std::nullopt);
    moves.push_back(&move);
  }
  std::ranges::stable_sort(moves, {}, [&](const Placement::Move* move) {
    return std::pair(move->source_index, ranks[graph.GetNode(*move)]);
  });
  for (Placement::Move* move : moves) {
    const size_t paired_index = *paired.moves[move - wrapped.moves.data()].destination_index;
    const std::string& pool = paired.candidates[paired_index].capacity.pool;
    const auto destination = std::ranges::find_if(destinations, [&](size_t index) {
      const Candidate& candidate = wrapped.candidates[index];
      return candidate.inbound_bytes < paired.candidates[index].inbound_bytes &&
             candidate.capacity.pool == pool && wrapped.CanHold(candidate, *move->vm);
    });
    if (destination == destinations.end()) return std::nullopt;
    wrapped.Assign(*move, *destination);
  }
  return wrapped;
}

}  // namespace

void PairMoves(const std::vector<PlacementSource>& sources, const PeerGraph& graph,
               GroupOrder order, Placement& placement) {
  if (!placement.moves.empty()) Pairing(sources, graph, order, placement).PlaceAll();
}

Placement BalanceSharedLinks(const std::vector<PlacementSource>& sources, const PeerGraph& graph,
                             Placement paired) {
  const double paired_seconds = GetBusiestLinkSeconds(paired);
  if (paired_seconds <= GetFloorSeconds(sources)) return paired;
  std::optional<Placement> wrapped = WrapAround(graph, paired);
  if (!wrapped || GetBusiestLinkSeconds(*wrapped) > paired_seconds * kWrapImbalanceLimit)
    return paired;
  double total_weight = 0;
  for (const PlacementSource& source : sources) {
    for (const PeerEdge& edge : source.peer_edges) total_weight += edge.weight;
  }
  const auto extra_weight = static_cast<uint64_t>(kWrapCutLimit * total_weight);
  return GetCutWeight(graph, *wrapped) <= GetCutWeight(graph, paired) + extra_weight
             ? *std::move(wrapped)
             : std::move(paired);
}

}  // namespace cutover

#include "drain/scheduler/placement.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <tuple>

#include "directory/records/vm_attributes.h"
#include "drain/scheduler/peer_graph.h"
#include "drain/scheduler/placement_pairing.h"
#include "drain/scheduler/placement_search.h"
#include "drain/scheduler/placement_swaps.h"

namespace cutover {
namespace {

// Largest first; among equals the constrained VMs first, and the sources in turn so that each
// claims a destination before any claims a second.
std::vector<Placement::Move> ListMoves(const std::vector<PlacementSource>& sources) {
  std::vector<Placement::Move> moves;
  for (size_t source_index = 0; source_index < sources.size(); ++source_index) {
    for (const v1::VmSpec& vm : sources[source_index].vms) moves.push_back({source_index, &vm});
  }
  std::ranges::sort(moves, {}, [&](const Placement::Move& move) {
    return std::tuple(~move.vm->memory_bytes(), move.vm->anti_affinity_group().empty(),
                      move.vm - sources[move.source_index].vms.data(), move.source_index);
  });
  return moves;
}

// A host that is half empty cannot be patched. So this packs each source that fits whole, the
// smallest first, and then what fits of the others. Returns `partial` unless that empties more.
Placement PreferWholeSources(const std::vector<PlacementSource>& sources, Placement partial) {
  Placement whole = partial;
  whole.strategy = PlacementStrategy::kBestFitWithSwaps;
  std::map<std::pair<uint64_t, size_t>, std::vector<Placement::Move*>> moves_by_source;
  std::vector<uint64_t> source_bytes;
  for (const PlacementSource& source : sources) source_bytes.push_back(source.GetTotalBytes());
  for (Placement::Move& move : whole.moves) {
    whole.Assign(move, std::nullopt);
    moves_by_source[{source_bytes[move.source_index], move.source_index}].push_back(&move);
  }
  const auto pack = [&](Placement::Move* move) {
    whole.Assign(*move, whole.FindBestFit(*move->vm));
    return move->destination_index.has_value();
  };
  for (const auto& [key, moves] : moves_by_source) {
    if (std::ranges::all_of(moves, pack)) continue;
    for (Placement::Move* move : moves) whole.Assign(*move, std::nullopt);
  }
  if (whole.CountUnfinishedSources() >= partial.CountUnfinishedSources()) return partial;
  for (Placement::Move& move : whole.moves) {
    if (!move.destination_index) pack(&move);
  }
  return whole;
}

Placement FindPlacement(const std::vector<PlacementSource>& sources, const PeerGraph& graph,
                        std::vector<Candidate> candidates, PlacementGoal goal) {
  Placement spread;
  for (const GroupOrder order : {GroupOrder::kByTotalSize, GroupOrder::kByLargestVm}) {
    spread = CreatePlacement(sources, candidates, PlacementStrategy::kPair);
    spread.goal = goal;
    PairMoves(sources, graph, order, spread);
    if (spread.CountUnplaced() == 0) return BalanceSharedLinks(sources, graph, std::move(spread));
    if (graph.ListGroups().size() == graph.GetNodeCount()) break;
  }
  Placement packed = PlaceVms(sources, std::move(candidates), PlacementStrategy::kBestFitWithSwaps);
  if (packed.CountUnplaced() == 0 || PlaceAllBySearch(packed)) return packed;
  return PreferWholeSources(sources, packed.CountUnplaced() < spread.CountUnplaced()
                                         ? std::move(packed)
                                         : std::move(spread));
}

void SetGroupIds(const PeerGraph& graph, Placement& placement) {
  const std::vector<Placement::Move*> moves = graph.ListMovesByNode(placement);
  const auto are_together = [&](size_t first_node, size_t second_node) {
    return moves[first_node]->destination_index == moves[second_node]->destination_index;
  };
  uint32_t group_count = 0;
  for (const PeerGraph::Group& group : graph.ListGroups(are_together)) {
    if (group.size() == 1) continue;
    ++group_count;
    for (const size_t node : group) moves[node]->group_id = group_count;
  }
}

}  // namespace

uint64_t PlacementSource::GetTotalBytes() const {
  uint64_t total_bytes = 0;
  for (const v1::VmSpec& vm : vms) total_bytes += vm.memory_bytes();
  return total_bytes;
}

size_t Placement::CountUnplaced() const {
  return std::ranges::count_if(moves, [](const Move& move) { return !move.destination_index; });
}

size_t Placement::CountUnfinishedSources() const {
  std::set<size_t> indexes;
  for (const Move& move : moves) {
    if (!move.destination_index) indexes.insert(move.source_index);
  }
  return indexes.size();
}

bool Placement::IsRackFree(const Candidate& candidate, const v1::VmSpec& vm) const {
  return !candidate.rack || !HasRackScope(vm) ||
         !reserved_rack_groups.contains({*candidate.rack, vm.anti_affinity_group()});
}

bool Placement::CanHoldAll(const Candidate& candidate,
                           std::span<const v1::VmSpec* const> vms) const {
  uint64_t size_bytes = 0;
  int64_t native_count = 0;
  std::set<std::string_view> groups;
  const HostCapacity& capacity = candidate.capacity;
  for (const v1::VmSpec* vm : vms) {
    size_bytes += vm->memory_bytes();
    if (vm->has_native()) ++native_count;
    if (size_bytes > capacity.GetFreeBytes() || !CanHold(candidate, *vm) ||
        (!vm->anti_affinity_group().empty() && !groups.insert(vm->anti_affinity_group()).second)) {
      return false;
    }
  }
  return (native_count == 0 || native_count <= capacity.native_guest_slots) &&
         std::ssize(vms) <= capacity.vm_slots.value_or(INT64_MAX);
}

std::optional<size_t> Placement::FindBestFit(const v1::VmSpec& vm) const {
  return cutover::FindBestFit(
      candidates, vm, [&](const Candidate& candidate) { return IsRackFree(candidate, vm); });
}

void Placement::Reserve(size_t candidate_index, const v1::VmSpec& vm) {
  Candidate& candidate = candidates[candidate_index];
  candidate.Reserve(vm);
  if (candidate.rack && HasRackScope(vm))
    reserved_rack_groups.emplace(*candidate.rack, vm.anti_affinity_group());
}

void Placement::Unreserve(size_t candidate_index, const v1::VmSpec& vm) {
  Candidate& candidate = candidates[candidate_index];
  candidate.Unreserve(vm);
  if (candidate.rack && HasRackScope(vm))
    reserved_rack_groups.extract({*candidate.rack, vm.anti_affinity_group()});
}

void Placement::Assign(Move& move, std::optional<size_t> destination_index) {
  if (move.destination_index) Unreserve(*move.destination_index, *move.vm);
  move.destination_index = destination_index;
  if (destination_index) Reserve(*destination_index, *move.vm);
}

Placement CreatePlacement(const std::vector<PlacementSource>& sources,
                          std::vector<Candidate> candidates, PlacementStrategy strategy) {
  return {strategy, ListMoves(sources), std::move(candidates)};
}

Placement PlaceVms(const std::vector<PlacementSource>& sources, std::vector<Candidate> candidates,
                   PlacementStrategy strategy, PlacementGoal goal) {
  Placement placement = CreatePlacement(sources, std::move(candidates), strategy);
  placement.goal = goal;
  if (strategy == PlacementStrategy::kPair) {
    PairMoves(sources, PeerGraph(sources), GroupOrder::kByLargestVm, placement);
  } else {
    for (Placement::Move& move : placement.moves)
      placement.Assign(move, placement.FindBestFit(*move.vm));
  }
  if (strategy == PlacementStrategy::kBestFitWithSwaps) PlaceRestBySwapping(placement);
  return placement;
}

Placement PlaceVms(const std::vector<PlacementSource>& sources, std::vector<Candidate> candidates,
                   PlacementGoal goal) {
  const PeerGraph graph(sources);
  Placement placement = FindPlacement(sources, graph, std::move(candidates), goal);
  SetGroupIds(graph, placement);
  return placement;
}

}  // namespace cutover

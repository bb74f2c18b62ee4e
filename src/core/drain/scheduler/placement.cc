#include "drain/scheduler/placement.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "drain/scheduler/placement_search.h"
#include "drain/scheduler/placement_swaps.h"

namespace cutover {
namespace {

// With PlacementGoal::kFewestMoves, a drain may take this many times its floor. Without a limit,
// one patched canary would receive a whole rack over its one link.
constexpr double kPatchedSlowdownLimit = 4;
// Below what wrapping around gained in journal/placement.md.
constexpr double kWrapImbalanceLimit = 1.1;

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

// No drain is faster than its slowest source.
double GetFloorSeconds(const std::vector<PlacementSource>& sources) {
  double seconds = 0;
  for (const PlacementSource& source : sources) {
    seconds = std::max(
        seconds, GetTransferSeconds(source.GetTotalBytes(), source.bandwidth_bytes_per_second));
  }
  return seconds;
}

void Assign(Placement::Move& move, std::optional<size_t> destination_index, Placement& placement) {
  move.destination_index = destination_index;
  if (destination_index) placement.candidates[*destination_index].Reserve(*move.vm);
}

bool CanReceiveWithin(const Candidate& candidate, const v1::VmSpec& vm, double limit_seconds) {
  return candidate.GetInboundSeconds(vm.memory_bytes()) <= limit_seconds &&
         candidate.capacity.CanHold(vm);
}

// A source keeps to the destinations that it already uses while their links finish in the floor.
void PairMoves(const std::vector<PlacementSource>& sources, PlacementGoal goal,
               Placement& placement) {
  const double floor_seconds = GetFloorSeconds(sources);
  std::vector<std::vector<size_t>> partners_by_source(sources.size());
  const double patched_limit_seconds =
      goal == PlacementGoal::kFewestMoves ? floor_seconds * kPatchedSlowdownLimit : 0;
  for (Placement::Move& move : placement.moves) {
    std::vector<size_t>& partners = partners_by_source[move.source_index];
    const auto partner = std::ranges::find_if(partners, [&](size_t index) {
      return CanReceiveWithin(placement.candidates[index], *move.vm, floor_seconds);
    });
    const std::optional<size_t> index =
        partner != partners.end()
            ? *partner
            : FindLeastLoaded(placement.candidates, *move.vm, patched_limit_seconds);
    Assign(move, index, placement);
    if (index && std::ranges::count(partners, *index) == 0) partners.push_back(*index);
  }
}

// The time for which the busiest of the placement's destinations receives.
double GetBusiestLinkSeconds(const Placement& placement) {
  double seconds = 0;
  for (const Placement::Move& move : placement.moves) {
    seconds = std::max(seconds, placement.candidates[*move.destination_index].GetInboundSeconds());
  }
  return seconds;
}

// Where sources must share destinations, pairing leaves some links idle early and others late. This
// keeps each destination's share, and fills the destinations one after another, source by source
// (McNaughton's wrap-around rule). A source that spans two must start with the second, so its VMs
// are taken in reverse. Returns `paired` if the result does not fit or is unbalanced.
Placement WrapAround(Placement paired) {
  Placement wrapped = paired;
  std::set<size_t> destinations;
  std::vector<Placement::Move*> moves;
  for (Placement::Move& move : std::views::reverse(wrapped.moves)) {
    destinations.insert(*move.destination_index);
    wrapped.candidates[*move.destination_index].Unreserve(*move.vm);
    moves.push_back(&move);
  }
  std::ranges::stable_sort(moves, {}, &Placement::Move::source_index);
  for (Placement::Move* move : moves) {
    const std::string& pool = paired.candidates[*move->destination_index].capacity.pool;
    const auto destination = std::ranges::find_if(destinations, [&](size_t index) {
      const Candidate& candidate = wrapped.candidates[index];
      return candidate.inbound_bytes < paired.candidates[index].inbound_bytes &&
             candidate.capacity.pool == pool && candidate.capacity.CanHold(*move->vm);
    });
    if (destination == destinations.end()) return paired;
    Assign(*move, *destination, wrapped);
  }
  const bool is_balanced =
      GetBusiestLinkSeconds(wrapped) <= GetBusiestLinkSeconds(paired) * kWrapImbalanceLimit;
  return is_balanced ? std::move(wrapped) : std::move(paired);
}

void PackMoves(Placement& placement) {
  for (Placement::Move& move : placement.moves) {
    Assign(move, FindBestFit(placement.candidates, *move.vm), placement);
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

Placement PlaceVms(const std::vector<PlacementSource>& sources, std::vector<Candidate> candidates,
                   PlacementStrategy strategy, PlacementGoal goal) {
  Placement placement{strategy, ListMoves(sources), std::move(candidates), goal};
  if (strategy == PlacementStrategy::kPair) {
    PairMoves(sources, goal, placement);
  } else {
    PackMoves(placement);
  }
  if (strategy == PlacementStrategy::kBestFitWithSwaps) PlaceRestBySwapping(placement);
  return placement;
}

Placement PlaceVms(const std::vector<PlacementSource>& sources, std::vector<Candidate> candidates,
                   PlacementGoal goal) {
  Placement spread = PlaceVms(sources, candidates, PlacementStrategy::kPair, goal);
  if (spread.CountUnplaced() == 0) {
    if (GetBusiestLinkSeconds(spread) <= GetFloorSeconds(sources)) return spread;
    return WrapAround(std::move(spread));
  }
  Placement packed = PlaceVms(sources, std::move(candidates), PlacementStrategy::kBestFitWithSwaps);
  if (packed.CountUnplaced() > 0 && PlaceAllBySearch(packed)) return packed;
  return packed.CountUnplaced() < spread.CountUnplaced() ? std::move(packed) : std::move(spread);
}

}  // namespace cutover

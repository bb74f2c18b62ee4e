#include "drain/scheduler/placement.h"

#include <algorithm>
#include <map>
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

// The least loaded host, or one that is as good and behind a less loaded downlink.
std::optional<size_t> FindPartner(const Placement& placement, const Placement::Move& move,
                                  double patched_limit_seconds, const DownlinkLoads& downlinks) {
  const std::vector<Candidate>& candidates = placement.candidates;
  std::optional<size_t> best = FindLeastLoaded(candidates, *move.vm, patched_limit_seconds);
  while (best && placement.goal == PlacementGoal::kShortestDrain) {
    const Candidate& chosen = candidates[*best];
    const uint64_t overload = downlinks.GetOverload(move.source_index, chosen);
    if (overload == 1) break;
    const std::optional<size_t> other = FindLeastLoaded(
        candidates, *move.vm, patched_limit_seconds, [&](const Candidate& candidate) {
          return candidate.capacity.pool == chosen.capacity.pool &&
                 candidate.GetInboundSeconds(move.vm->memory_bytes()) <=
                     chosen.GetInboundSeconds(move.vm->memory_bytes()) &&
                 downlinks.GetOverload(move.source_index, candidate) < overload;
        });
    if (!other) break;
    best = other;
  }
  return best;
}

// A source keeps to the destinations that it already uses while their links finish in the floor.
void PairMoves(const std::vector<PlacementSource>& sources, PlacementGoal goal,
               Placement& placement) {
  const double floor_seconds = GetFloorSeconds(sources);
  std::vector<std::vector<size_t>> partners_by_source(sources.size());
  const double patched_limit_seconds =
      goal == PlacementGoal::kFewestMoves ? floor_seconds * kPatchedSlowdownLimit : 0;
  DownlinkLoads downlinks(sources);
  for (Placement::Move& move : placement.moves) {
    std::vector<size_t>& partners = partners_by_source[move.source_index];
    const auto partner = std::ranges::find_if(partners, [&](size_t index) {
      return CanReceiveWithin(placement.candidates[index], *move.vm, floor_seconds);
    });
    const std::optional<size_t> index =
        partner != partners.end() ? *partner
                                  : FindPartner(placement, move, patched_limit_seconds, downlinks);
    Assign(move, index, placement);
    if (!index || std::ranges::count(partners, *index) > 0) continue;
    partners.push_back(*index);
    downlinks.Add(move.source_index, placement.candidates[*index]);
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

size_t CountUnfinishedSources(const Placement& placement) {
  std::set<size_t> indexes;
  for (const Placement::Move& move : placement.moves) {
    if (!move.destination_index) indexes.insert(move.source_index);
  }
  return indexes.size();
}

void Unassign(Placement::Move& move, Placement& placement) {
  if (move.destination_index) placement.candidates[*move.destination_index].Unreserve(*move.vm);
  move.destination_index.reset();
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
    Unassign(move, whole);
    moves_by_source[{source_bytes[move.source_index], move.source_index}].push_back(&move);
  }
  const auto pack = [&](Placement::Move* move) {
    Assign(*move, FindBestFit(whole.candidates, *move->vm), whole);
    return move->destination_index.has_value();
  };
  for (const auto& [key, moves] : moves_by_source) {
    if (std::ranges::all_of(moves, pack)) continue;
    for (Placement::Move* move : moves) Unassign(*move, whole);
  }
  if (CountUnfinishedSources(whole) >= CountUnfinishedSources(partial)) return partial;
  for (Placement::Move& move : whole.moves) {
    if (!move.destination_index) pack(&move);
  }
  return whole;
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
  if (packed.CountUnplaced() == 0) return packed;
  return PreferWholeSources(sources, packed.CountUnplaced() < spread.CountUnplaced()
                                         ? std::move(packed)
                                         : std::move(spread));
}

}  // namespace cutover

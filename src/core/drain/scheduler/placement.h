#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "drain/scheduler/candidate.h"

namespace cutover {

// Two VMs of one source, by index, and the cost of separating them.
struct PeerEdge {
  size_t first_index = 0;
  size_t second_index = 0;
  uint32_t weight = 0;
};

struct PlacementSource {
  std::vector<v1::VmSpec> vms;
  // 0 means unlimited.
  uint64_t bandwidth_bytes_per_second = 0;
  std::optional<uint32_t> rack = std::nullopt;
  std::vector<PeerEdge> peer_edges = {};
  // False for version 0.6.0, which ignores the relocations of its plan.
  bool requests_relocations = true;

  uint64_t GetTotalBytes() const;
};

enum class PlacementStrategy : uint8_t {
  // Pairs each source with its own destination, so that no destination link is the bottleneck,
  // and keeps peers together.
  kPair,
  // Best fit decreasing.
  kBestFit,
  // As kBestFit, then moves and swaps VMs between destinations to make room for the rest.
  kBestFitWithSwaps,
};

// How far pairing prefers patched hosts, from which a VM need not move again in a rolling patch.
enum class PlacementGoal : uint8_t {
  // Only among links that finish at the same time, so no two sources share one for that reason.
  kShortestDrain,
  // Saves 15% of the moves of a patch that starts with a canary. It is not the default, since
  // a drain then takes up to four times as long. Select it if a move costs more than a longer
  // maintenance window (journal/placement.md).
  kFewestMoves,
};

struct Placement {
  struct Move {
    size_t source_index = 0;
    const v1::VmSpec* vm = nullptr;
    // An index into `candidates`; nullopt if no host can take the VM.
    std::optional<size_t> destination_index;
    // As in EvacuationPlan::Target.
    uint32_t group_id = 0;
  };

  // A move between two of `candidates`.
  struct Relocation {
    const v1::VmSpec* vm = nullptr;
    size_t source_index = 0;
    size_t destination_index = 0;
  };

  PlacementStrategy strategy{};
  // One for each VM, largest first.
  std::vector<Move> moves;
  // With the moves reserved.
  std::vector<Candidate> candidates;
  PlacementGoal goal{};
  // They precede the moves to their sources.
  std::vector<Relocation> relocations = {};
  // The rack and the anti-affinity group of each reserved VM whose scope is the rack.
  std::multiset<std::pair<uint32_t, std::string>> reserved_rack_groups = {};

  size_t CountUnplaced() const;
  size_t CountUnfinishedSources() const;

  // False if a VM that is reserved in the rack of `candidate` keeps `vm` out of it.
  bool IsRackFree(const Candidate& candidate, const v1::VmSpec& vm) const;
  bool CanHold(const Candidate& candidate, const v1::VmSpec& vm) const {
    return candidate.capacity.CanHold(vm) && IsRackFree(candidate, vm);
  }
  bool CanHoldAll(const Candidate& candidate, std::span<const v1::VmSpec* const> vms) const;
  std::optional<size_t> FindBestFit(const v1::VmSpec& vm) const;

  void Reserve(size_t candidate_index, const v1::VmSpec& vm);
  void Unreserve(size_t candidate_index, const v1::VmSpec& vm);
  // Releases the move's earlier destination, if any.
  void Assign(Move& move, std::optional<size_t> destination_index);
};

// With no move assigned. It points into `sources`.
Placement CreatePlacement(const std::vector<PlacementSource>& sources,
                          std::vector<Candidate> candidates, PlacementStrategy strategy);

// The result points into `sources`. It never overcommits a host or breaks a pool or anti-affinity
// rule, and it is a function of its arguments alone. journal/placement.md compares the strategies.
Placement PlaceVms(const std::vector<PlacementSource>& sources, std::vector<Candidate> candidates,
                   PlacementStrategy strategy, PlacementGoal goal = PlacementGoal::kShortestDrain);

// kPair, rearranged if sources must share destination links, unless kBestFitWithSwaps places
// more VMs, or a search places them all. If not all fit, it places as many whole sources as it can.
Placement PlaceVms(const std::vector<PlacementSource>& sources, std::vector<Candidate> candidates,
                   PlacementGoal goal = PlacementGoal::kShortestDrain);

}  // namespace cutover

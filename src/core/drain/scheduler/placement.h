#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "drain/scheduler/candidate.h"

namespace cutover {

struct PlacementSource {
  std::vector<v1::VmSpec> vms;
  // 0 means unlimited.
  uint64_t bandwidth_bytes_per_second = 0;
  std::optional<uint32_t> rack = std::nullopt;

  uint64_t GetTotalBytes() const;
};

enum class PlacementStrategy : uint8_t {
  // Pairs each source with its own destination, so that no destination link is the bottleneck.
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
  };

  PlacementStrategy strategy{};
  // One for each VM, largest first.
  std::vector<Move> moves;
  // With the moves reserved.
  std::vector<Candidate> candidates;
  PlacementGoal goal{};

  size_t CountUnplaced() const;
};

// The result points into `sources`. It never overcommits a host or breaks a pool or anti-affinity
// rule, and it is a function of its arguments alone. journal/placement.md compares the strategies.
Placement PlaceVms(const std::vector<PlacementSource>& sources, std::vector<Candidate> candidates,
                   PlacementStrategy strategy, PlacementGoal goal = PlacementGoal::kShortestDrain);

// kPair, rearranged if sources must share destination links, unless kBestFitWithSwaps places
// more VMs, or a search places them all. If not all fit, it places as many whole sources as it can.
Placement PlaceVms(const std::vector<PlacementSource>& sources, std::vector<Candidate> candidates,
                   PlacementGoal goal = PlacementGoal::kShortestDrain);

}  // namespace cutover

#pragma once

#include <cstdint>
#include <vector>

#include "drain/scheduler/peer_graph.h"
#include "drain/scheduler/placement.h"

namespace cutover {

// Which groups of peers choose their hosts first.
enum class GroupOrder : uint8_t {
  // It separates the fewest peers, but a group may take the only host that a large VM fits on.
  kByTotalSize,
  kByLargestVm,
};

// PlacementStrategy::kPair, for a placement with no move assigned.
void PairMoves(const std::vector<PlacementSource>& sources, const PeerGraph& graph,
               GroupOrder order, Placement& placement);

// Rearranges the result of PairMoves if sources share destination links. Every move is assigned.
Placement BalanceSharedLinks(const std::vector<PlacementSource>& sources, const PeerGraph& graph,
                             Placement paired);

}  // namespace cutover

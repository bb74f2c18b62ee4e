#include "drain/scheduler/placement_room.h"

#include <algorithm>
#include <functional>
#include <set>
#include <string>
#include <utility>

#include "directory/records/vm_attributes.h"
#include "drain/scheduler/relocation_planner.h"

namespace cutover {
namespace {

using Group = PeerGraph::Group;

// The emptiest hosts need the fewest bytes moved, so only this many are compared for each VM.
constexpr size_t kMaxComparedHostCount = 16;
// Peers are separated only if moving them together would take this many times the bytes.
constexpr uint64_t kSeparationCostFactor = 2;

// Groups that would leave one host.
struct Selection {
  size_t host = 0;
  std::vector<Group> groups;
  uint64_t cost = UINT64_MAX;
};

// A subset with at least `min_bytes` and little more. `groups` is in descending order of size.
Selection SelectGroups(const PeerGraph& graph, const std::vector<Group>& groups,
                       uint64_t min_bytes) {
  Selection best;
  std::vector<Group> taken;
  uint64_t taken_bytes = 0;
  for (const Group& group : groups) {
    const uint64_t size_bytes = taken_bytes + graph.GetBytes(group);
    if (size_bytes < min_bytes) {
      taken.push_back(group);
      taken_bytes = size_bytes;
    } else if (size_bytes < best.cost) {
      best = {.groups = taken, .cost = size_bytes};
      best.groups.push_back(group);
    }
  }
  return best;
}

class RoomMaker {
 public:
  RoomMaker(const std::vector<PlacementSource>& residents, Placement& placement)
      : placement_(placement), planner_(residents, placement) {}

  // Returns the host that can then hold `vm`.
  std::optional<size_t> MakeRoom(const v1::VmSpec& vm) {
    const std::vector<size_t> hosts = ListHosts(vm);
    uint64_t max_bytes = 0;
    for (const Candidate& candidate : placement_.candidates)
      max_bytes = std::max(max_bytes, candidate.capacity.GetFreeBytes());
    // Smaller VMs fit in more places.
    for (max_bytes = std::min(max_bytes, vm.memory_bytes()); max_bytes > 0; max_bytes /= 2) {
      std::vector<Selection> selections;
      for (const size_t host : hosts) {
        Selection selection = SelectOnHost(host, vm, max_bytes);
        if (!selection.groups.empty()) selections.push_back(std::move(selection));
      }
      if (selections.empty()) break;
      std::ranges::stable_sort(selections, {}, &Selection::cost);
      for (const Selection& selection : selections) {
        if (TryRelocate(selection)) return selection.host;
      }
    }
    return std::nullopt;
  }

 private:
  const HostCapacity& GetCapacity(size_t host) const {
    return placement_.candidates[host].capacity;
  }

  // Those that lack only memory for `vm`.
  std::vector<size_t> ListHosts(const v1::VmSpec& vm) const {
    std::vector<size_t> hosts;
    for (size_t host = 0; host < placement_.candidates.size(); ++host) {
      if (!planner_.HasResidents(host) || !placement_.IsRackFree(placement_.candidates[host], vm))
        continue;
      HostCapacity empty = GetCapacity(host);
      empty.used_bytes = 0;
      if (empty.CanHold(vm)) hosts.push_back(host);
    }
    std::ranges::stable_sort(hosts, std::greater(),
                             [this](size_t host) { return GetCapacity(host).GetFreeBytes(); });
    hosts.resize(std::min(hosts.size(), kMaxComparedHostCount));
    return hosts;
  }

  Selection SelectOnHost(size_t host, const v1::VmSpec& vm, uint64_t max_bytes) {
    const HostCapacity& capacity = GetCapacity(host);
    const uint64_t min_bytes = capacity.used_bytes + vm.memory_bytes() - capacity.capacity_bytes;
    const PeerGraph& graph = planner_.GetGraph(host);
    std::vector<Group> groups = planner_.ListGroups(host);
    std::vector<Group> single_vms;
    for (const Group& group : groups) {
      for (const size_t node : group) {
        if (group.size() == 1 || graph.GetVm(node).affinity_group().empty())
          single_vms.push_back({node});
      }
    }
    const auto get_bytes = [&](const Group& group) { return graph.GetBytes(group); };
    // The later placement would not see the rack that such a VM enters.
    const auto must_stay = [&](const Group& group) {
      return get_bytes(group) > max_bytes || std::ranges::any_of(group, [&](size_t node) {
               return HasRackScope(graph.GetVm(node));
             });
    };
    std::erase_if(groups, must_stay);
    std::erase_if(single_vms, must_stay);
    std::ranges::stable_sort(single_vms, std::greater(), get_bytes);
    Selection whole = SelectGroups(graph, groups, min_bytes);
    Selection separated = SelectGroups(graph, single_vms, min_bytes);
    if (!separated.groups.empty()) separated.cost *= kSeparationCostFactor;
    Selection& best = whole.cost <= separated.cost ? whole : separated;
    best.host = host;
    return std::move(best);
  }

  // Best fit, which keeps the large holes.
  bool TryRelocate(const Selection& selection) {
    const size_t relocation_count = placement_.relocations.size();
    const PeerGraph& graph = planner_.GetGraph(selection.host);
    for (const Group& group : selection.groups) {
      const std::optional<size_t> destination = FindBestFit(
          placement_.candidates, graph.GetVm(group.front()), [&](const Candidate& candidate) {
            return planner_.CanRelocate(selection.host, group,
                                        &candidate - placement_.candidates.data());
          });
      if (!destination) {
        planner_.RollBack(relocation_count);
        return false;
      }
      planner_.Relocate(selection.host, group, *destination);
    }
    return true;
  }

  Placement& placement_;
  RelocationPlanner planner_;
};

// Best fit decreasing, which makes room for each VM that fits nowhere.
Placement PackByMakingRoom(const std::vector<PlacementSource>& sources,
                           const std::vector<Candidate>& candidates,
                           const std::vector<PlacementSource>& residents) {
  Placement packed = CreatePlacement(sources, candidates, PlacementStrategy::kBestFitWithSwaps);
  RoomMaker room_maker(residents, packed);
  // By pool and size: a VM like one that has failed would repeat that search.
  std::set<std::pair<std::string, uint64_t>> failures;
  for (Placement::Move& move : packed.moves) {
    std::optional<size_t> index = packed.FindBestFit(*move.vm);
    const std::pair key(move.vm->pool(), move.vm->memory_bytes());
    if (!index && sources[move.source_index].requests_relocations && !failures.contains(key)) {
      index = room_maker.MakeRoom(*move.vm);
      if (!index && move.vm->anti_affinity_group().empty()) failures.insert(key);
    }
    packed.Assign(move, index);
  }
  return packed;
}

// Those from hosts that take no VM in the end.
void DropUnneededRelocations(Placement& placement) {
  std::vector<bool> is_used(placement.candidates.size());
  for (const Placement::Move& move : placement.moves) {
    if (move.destination_index) is_used[*move.destination_index] = true;
  }
  std::erase_if(placement.relocations, [&](const Placement::Relocation& relocation) {
    if (is_used[relocation.source_index]) return false;
    placement.Unreserve(relocation.destination_index, *relocation.vm);
    placement.candidates[relocation.source_index].capacity.Add(*relocation.vm);
    return true;
  });
}

}  // namespace

std::optional<Placement> PlaceVmsByMakingRoom(const std::vector<PlacementSource>& sources,
                                              const std::vector<Candidate>& candidates,
                                              const std::vector<PlacementSource>& residents,
                                              const Placement& partial) {
  Placement packed = PackByMakingRoom(sources, candidates, residents);
  if (packed.relocations.empty()) return std::nullopt;
  // With the room made, the usual rules spread the other VMs over links and keep peers together.
  Placement cleared = packed;
  for (Placement::Move& move : cleared.moves) cleared.Assign(move, std::nullopt);
  Placement spread = PlaceVms(sources, std::move(cleared.candidates), partial.goal);
  spread.relocations = packed.relocations;
  const bool is_spread_usable =
      spread.CountUnfinishedSources() <= packed.CountUnfinishedSources() &&
      std::ranges::all_of(sources, &PlacementSource::requests_relocations);
  Placement& best = is_spread_usable ? spread : packed;
  if (best.CountUnfinishedSources() >= partial.CountUnfinishedSources()) return std::nullopt;
  DropUnneededRelocations(best);
  return std::move(best);
}

}  // namespace cutover

#include "drain/scheduler/relocation_planner.h"

#include <algorithm>
#include <functional>
#include <span>

#include "directory/records/vm_attributes.h"

namespace cutover {

RelocationPlanner::RelocationPlanner(const std::vector<PlacementSource>& residents,
                                     Placement& placement)
    : residents_(residents), placement_(placement), given_bytes_(residents.size()) {}

RelocationPlanner::Residents& RelocationPlanner::GetResidents(size_t host) {
  if (!residents_by_host_.contains(host)) {
    residents_by_host_.emplace(host, Residents{PeerGraph(std::span(&residents_[host], 1)),
                                               std::vector<bool>(residents_[host].vms.size())});
  }
  return residents_by_host_.at(host);
}

std::vector<PeerGraph::Group> RelocationPlanner::ListGroups(size_t host) {
  const Residents& residents = GetResidents(host);
  std::vector<Group> groups = residents.graph.ListGroups([&](size_t first, size_t second) {
    return !residents.has_left[first] && !residents.has_left[second];
  });
  std::erase_if(groups, [&](const Group& group) { return residents.has_left[group.front()]; });
  std::ranges::stable_sort(groups, std::greater(),
                           [&](const Group& group) { return residents.graph.GetBytes(group); });
  return groups;
}

bool RelocationPlanner::CanRelocate(size_t host, const Group& group, size_t destination) {
  if (destination == host) return false;
  const Candidate& candidate = placement_.candidates[destination];
  const std::vector<const v1::VmSpec*> vms = GetGraph(host).ListVms(group);
  // What the destination has given up may still be there.
  const auto needs_more_than_memory = [&](const v1::VmSpec* vm) {
    return !vm->anti_affinity_group().empty() || vm->has_native() || candidate.capacity.vm_slots;
  };
  if (given_bytes_[destination] > 0 && (GetGraph(host).GetBytes(group) + given_bytes_[destination] >
                                            candidate.capacity.GetFreeBytes() ||
                                        std::ranges::any_of(vms, needs_more_than_memory))) {
    return false;
  }
  return placement_.CanHoldAll(candidate, vms);
}

void RelocationPlanner::Relocate(size_t host, const Group& group, size_t destination) {
  Residents& residents = GetResidents(host);
  for (const size_t node : group) {
    const v1::VmSpec& vm = residents.graph.GetVm(node);
    placement_.candidates[host].capacity.Remove(vm);
    placement_.Reserve(destination, vm);
    placement_.relocations.push_back({&vm, host, destination});
    residents.has_left[node] = true;
    given_bytes_[host] += vm.memory_bytes();
  }
}

void RelocationPlanner::RollBack(size_t count) {
  for (; placement_.relocations.size() > count; placement_.relocations.pop_back()) {
    const auto& [vm, host, destination] = placement_.relocations.back();
    placement_.Unreserve(destination, *vm);
    placement_.candidates[host].capacity.Add(*vm);
    GetResidents(host).has_left[vm - residents_[host].vms.data()] = false;
    given_bytes_[host] -= vm->memory_bytes();
  }
}

}  // namespace cutover

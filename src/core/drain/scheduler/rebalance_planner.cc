#include "drain/scheduler/rebalance_planner.h"

#include <algorithm>
#include <utility>

#include "directory/records/vm_attributes.h"
#include "drain/scheduler/candidate_fleet.h"
#include "drain/scheduler/candidate_racks.h"
#include "drain/scheduler/placement_balance.h"

namespace cutover {
namespace {

// Without the relocations for which `is_undone` returns true.
template <typename Predicate>
v1::MemoryUse MeasureUse(const Placement& placement, const Predicate& is_undone) {
  std::vector<double> used_bytes;
  for (const Candidate& candidate : placement.candidates)
    used_bytes.push_back(static_cast<double>(candidate.capacity.used_bytes));
  for (size_t index = 0; index < placement.relocations.size(); ++index) {
    if (!is_undone(index)) continue;
    const auto& [vm, source_index, destination_index] = placement.relocations[index];
    used_bytes[source_index] += static_cast<double>(vm->memory_bytes());
    used_bytes[destination_index] -= static_cast<double>(vm->memory_bytes());
  }
  v1::MemoryUse use;
  double total_used_bytes = 0;
  double total_capacity_bytes = 0;
  for (size_t index = 0; index < used_bytes.size(); ++index) {
    const HostCapacity& capacity = placement.candidates[index].capacity;
    if (!capacity.is_reachable || capacity.capacity_bytes == 0) continue;
    const double fill = used_bytes[index] / static_cast<double>(capacity.capacity_bytes);
    use.set_min(total_capacity_bytes == 0 ? fill : std::min(use.min(), fill));
    use.set_max(std::max(use.max(), fill));
    total_used_bytes += used_bytes[index];
    total_capacity_bytes += static_cast<double>(capacity.capacity_bytes);
    use.set_mean(total_used_bytes / total_capacity_bytes);
  }
  return use;
}

}  // namespace

std::vector<std::string> RebalancePlan::ListHostsToRead(const DrainSnapshot& snapshot) {
  std::vector<std::string> names;
  for (const auto& [name, host] : snapshot.hosts) {
    if (host.HasReported() && host.usage.used_bytes() > 0) names.push_back(name);
  }
  return names;
}

RebalancePlan::RebalancePlan(const DrainSnapshot& snapshot) {
  std::vector<Candidate> candidates = ListCandidates(snapshot);
  residents_ = ListResidents(snapshot, candidates);
  const auto has_rack_scope = [](const PlacementSource& host) {
    return std::ranges::any_of(host.vms, HasRackScope);
  };
  if (std::ranges::any_of(residents_, has_rack_scope)) SetRackGroups(snapshot, candidates);
  placement_ = BalanceHosts(std::move(candidates), residents_);
}

std::vector<Relocation> RebalancePlan::ListRelocations() const {
  return cutover::ListRelocations(placement_);
}

v1::RebalanceReply RebalancePlan::CreateReply(
    const std::vector<std::string>& failure_reasons) const {
  const auto has_failed = [&](size_t index) {
    return !failure_reasons.empty() && !failure_reasons[index].empty();
  };
  v1::RebalanceReply reply;
  for (size_t index = 0; index < placement_.relocations.size(); ++index) {
    const auto& [vm, source_index, destination_index] = placement_.relocations[index];
    v1::RebalanceMove& move = *reply.add_moves();
    move.set_vm(vm->name());
    move.set_memory_bytes(vm->memory_bytes());
    move.set_source(placement_.candidates[source_index].host.name);
    move.set_destination(placement_.candidates[destination_index].host.name);
    reply.set_total_bytes(reply.total_bytes() + vm->memory_bytes());
    if (failure_reasons.empty()) continue;
    move.set_state(has_failed(index) ? v1::RebalanceMove::FAILED : v1::RebalanceMove::MOVED);
    move.set_reason(failure_reasons[index]);
  }
  *reply.mutable_before() = MeasureUse(placement_, [](size_t /*index*/) { return true; });
  *reply.mutable_after() = MeasureUse(placement_, has_failed);
  for (const Candidate& candidate : placement_.candidates) {
    if (!candidate.capacity.is_reachable) reply.add_unreachable_hosts(candidate.host.name);
  }
  return reply;
}

}  // namespace cutover

#include "drain/scheduler/candidate_fleet.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <utility>

namespace cutover {
namespace {

// The hosts whose VMs are read, besides two for each VM that needs room.
constexpr size_t kSpareRoomHostCount = 32;

v1::VmSpec CreateSpec(const v1::VmDrainStatus& vm) {
  v1::VmSpec spec;
  spec.set_id(vm.id());
  spec.set_name(vm.name().empty() ? kUnlistedName : vm.name());
  spec.set_memory_bytes(vm.memory_bytes());
  spec.set_anti_affinity_group(vm.anti_affinity_group());
  spec.set_anti_affinity_scope(vm.anti_affinity_scope());
  spec.set_affinity_group(vm.affinity_group());
  spec.set_pool(vm.pool());
  if (vm.has_processor_features())
    spec.mutable_native()->set_processor_features(vm.processor_features());
  return spec;
}

template <typename Predicate>
PlacementSource ListReportedVms(const HostEntry& host, const Predicate& is_included) {
  PlacementSource source{.rack = host.GetRack(),
                         .requests_relocations = host.usage.runs_scheduler()};
  if (!host.HasReported()) return source;
  absl::flat_hash_map<uint64_t, size_t> indexes;
  for (const v1::VmDrainStatus& vm : host.report.vms()) {
    if (!is_included(vm)) continue;
    indexes[vm.id()] = source.vms.size();
    source.vms.push_back(CreateSpec(vm));
  }
  for (const v1::VmDrainStatus& vm : host.report.vms()) {
    for (const v1::VmDrainStatus::Peer& peer : vm.peers()) {
      if (indexes.contains(vm.id()) && indexes.contains(peer.id()))
        source.peer_edges.push_back({indexes[vm.id()], indexes[peer.id()], peer.weight()});
    }
  }
  return source;
}

// `candidates` is in ascending order of name.
Candidate* FindCandidate(std::vector<Candidate>& candidates, const std::string& name) {
  const auto found = std::ranges::lower_bound(
      candidates, name, {}, [](const Candidate& entry) -> auto& { return entry.host.name; });
  return found == candidates.end() || found->host.name != name ? nullptr : &*found;
}

// Returns false if `plan` makes no room on that host.
bool ReserveRelocations(const records::EvacuationPlan& plan, const std::string& host_name,
                        std::vector<Candidate>& candidates) {
  bool has_relocation = false;
  for (const records::EvacuationPlan::Relocation& relocation : plan.relocations()) {
    if (relocation.source().name() != host_name) continue;
    has_relocation = true;
    if (Candidate* destination = FindCandidate(candidates, relocation.destination()))
      destination->capacity.used_bytes += relocation.memory_bytes();
  }
  return has_relocation;
}

// Returns the VMs that have no planned host with room.
std::vector<v1::VmSpec> ReservePlannedMoves(const HostEntry& source,
                                            std::vector<Candidate>& candidates) {
  const records::EvacuationPlan& plan = source.directive.plan();
  std::map<uint64_t, Candidate*> planned_hosts;
  for (const records::EvacuationPlan::Target& target : plan.targets()) {
    Candidate* candidate = FindCandidate(candidates, target.host().name());
    for (const uint64_t id : target.vm_ids()) planned_hosts[id] = candidate;
  }
  std::vector<v1::VmSpec> unplanned_vms;
  std::set<const Candidate*> overcommitted_hosts;
  PlacementSource waiting = ListWaitingVms(source);
  for (v1::VmSpec& vm : waiting.vms) {
    Candidate* candidate = planned_hosts[vm.id()];
    if (candidate != nullptr && !candidate->capacity.CanHold(vm) &&
        !overcommitted_hosts.contains(candidate)) {
      if (ReserveRelocations(plan, candidate->host.name, candidates)) {
        overcommitted_hosts.insert(candidate);
      } else {
        candidate = nullptr;
      }
    }
    if (candidate != nullptr) {
      candidate->Reserve(vm);
    } else {
      unplanned_vms.push_back(std::move(vm));
    }
  }
  return unplanned_vms;
}

// Only a plan counts these. A source may still try such a host, whose admission measures again.
void ApplyLimits(const records::HostUsage& usage, size_t moving_vm_count, HostCapacity& capacity) {
  // Slots that cannot run out would only keep the search from skipping equal hosts.
  if (usage.has_vm_slots() && usage.vm_slots() < moving_vm_count)
    capacity.vm_slots = usage.vm_slots();
  if (usage.has_limited_capacity_bytes()) capacity.capacity_bytes = usage.limited_capacity_bytes();
  if (usage.has_native_guest_slots()) capacity.native_guest_slots = usage.native_guest_slots();
  if (usage.has_max_native_guest_bytes())
    capacity.max_native_guest_bytes = usage.max_native_guest_bytes();
}

// The running drains take their room first, also where they must leave their plans.
std::vector<Candidate> ReserveRunningDrains(const DrainSnapshot& snapshot,
                                            const std::set<std::string>& source_names,
                                            std::vector<Candidate> candidates) {
  std::vector<PlacementSource> sources;
  for (const auto& [name, host] : snapshot.hosts) {
    if (!host.IsDraining() || source_names.contains(name)) continue;
    std::vector<v1::VmSpec> vms = ReservePlannedMoves(host, candidates);
    if (!vms.empty()) sources.push_back({std::move(vms), host.usage.bandwidth_bytes_per_second()});
  }
  return PlaceVms(sources, std::move(candidates), PlacementStrategy::kPair).candidates;
}

}  // namespace

PlacementSource ListWaitingVms(const HostEntry& host) {
  PlacementSource source = ListReportedVms(host, [](const v1::VmDrainStatus& vm) {
    return vm.wait_reason() != v1::WAIT_REASON_MIGRATING;
  });
  if (!host.HasReported()) return source;
  for (const records::HostReport::VmClass& vm_class : host.report.unlisted_vms())
    source.vms.insert(source.vms.end(), vm_class.vm_count(), CreateSpec(vm_class.vm()));
  return source;
}

std::vector<Candidate> ListCandidates(const DrainSnapshot& snapshot,
                                      const std::set<std::string>& source_names,
                                      const std::set<std::string>& excluded_names,
                                      const PatchLevel& source_level) {
  size_t moving_vm_count = 0;
  for (const auto& [name, host] : snapshot.hosts) {
    if (source_names.empty() || host.IsDraining() || source_names.contains(name))
      moving_vm_count +=
          std::max(host.usage.vm_count(), host.report.progress().remaining_vm_count());
  }
  std::vector<Candidate> candidates;
  for (const auto& [name, host] : snapshot.hosts) {
    std::optional<Candidate> candidate = host.ToCandidate(source_level);
    if (!candidate || excluded_names.contains(name)) continue;
    ApplyLimits(host.usage, std::max<size_t>(moving_vm_count, 1), candidate->capacity);
    for (const std::string& source : host.unreachable_sources) {
      for (const v1::VmDrainStatus& vm : snapshot.hosts.at(source).report.vms())
        candidate->capacity.unreachable_vm_ids.insert(vm.id());
    }
    candidates.push_back(*std::move(candidate));
  }
  return ReserveRunningDrains(snapshot, source_names, std::move(candidates));
}

std::vector<std::string> ListHostsToMakeRoomOn(const DrainSnapshot& snapshot,
                                               const Placement& placement) {
  if (placement.CountUnplaced() == 0) return {};
  std::set<std::string> pools = {""};
  uint64_t min_bytes = UINT64_MAX;
  for (const Placement::Move& move : placement.moves) {
    if (move.destination_index) continue;
    pools.insert(move.vm->pool());
    min_bytes = std::min(min_bytes, move.vm->memory_bytes());
  }
  std::vector<std::pair<uint64_t, std::string>> hosts;
  for (const Candidate& candidate : placement.candidates) {
    const HostCapacity& capacity = candidate.capacity;
    const uint64_t used_bytes = snapshot.hosts.at(candidate.host.name).usage.used_bytes();
    if (candidate.runs_scheduler && pools.contains(capacity.pool) && used_bytes > 0 &&
        capacity.capacity_bytes >= std::max(min_bytes, used_bytes)) {
      hosts.emplace_back(capacity.capacity_bytes - used_bytes, candidate.host.name);
    }
  }
  std::ranges::sort(hosts, std::greater());
  hosts.resize(std::min(hosts.size(), kSpareRoomHostCount + (2 * placement.CountUnplaced())));
  std::vector<std::string> names;
  names.reserve(hosts.size());
  for (auto& [free_bytes, name] : hosts) names.push_back(std::move(name));
  return names;
}

std::vector<Relocation> ListRelocations(const Placement& placement) {
  std::vector<Relocation> relocations;
  relocations.reserve(placement.relocations.size());
  for (const auto& [vm, source_index, destination_index] : placement.relocations) {
    relocations.push_back({VmId{vm->id()}, placement.candidates[source_index].host,
                           placement.candidates[destination_index].host.name});
  }
  return relocations;
}

std::vector<PlacementSource> ListResidents(const DrainSnapshot& snapshot,
                                           const std::vector<Candidate>& candidates) {
  std::vector<PlacementSource> residents;
  residents.reserve(candidates.size());
  for (const Candidate& candidate : candidates) {
    // A host is overcommitted while a drain makes room on it. Version 0.6.0 relocates nothing.
    const bool may_relocate = candidate.runs_scheduler &&
                              candidate.capacity.used_bytes <= candidate.capacity.capacity_bytes;
    residents.push_back(
        ListReportedVms(snapshot.hosts.at(candidate.host.name), [&](const v1::VmDrainStatus& vm) {
          return may_relocate && vm.wait_reason() == v1::WAIT_REASON_NOT_DRAINING;
        }));
  }
  return residents;
}

}  // namespace cutover

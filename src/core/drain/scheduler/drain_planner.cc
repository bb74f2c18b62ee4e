#include "drain/scheduler/drain_planner.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

#include "drain/scheduler/placement_spares.h"

namespace cutover {
namespace {

// Bounds of a source's start delay: as a share of the time to copy one of its VMs, so that every
// source has started before the first cut; as a share of the time to copy all of them, which is
// what the drain loses; and for each earlier source, which is more than one cut's work lasts.
constexpr double kMaxDelayPerVmTime = 0.9;
constexpr double kMaxDelayPerSourceTime = 0.03;
constexpr double kMaxDelaySecondsPerSource = 0.05;

// The name of a VM that its host's report has no room to list.
constexpr const char* kUnlistedName = "(unlisted)";

v1::VmSpec CreateSpec(const v1::VmDrainStatus& vm) {
  v1::VmSpec spec;
  spec.set_id(vm.id());
  spec.set_name(vm.name().empty() ? kUnlistedName : vm.name());
  spec.set_memory_bytes(vm.memory_bytes());
  spec.set_anti_affinity_group(vm.anti_affinity_group());
  spec.set_pool(vm.pool());
  if (vm.has_processor_features())
    spec.mutable_native()->set_processor_features(vm.processor_features());
  return spec;
}

// A VM that is migrating already has a reservation.
std::vector<v1::VmSpec> ListWaitingVms(const HostEntry& host) {
  std::vector<v1::VmSpec> vms;
  if (!host.HasReported()) return vms;
  for (const v1::VmDrainStatus& vm : host.report.vms()) {
    if (vm.wait_reason() != v1::WAIT_REASON_MIGRATING) vms.push_back(CreateSpec(vm));
  }
  for (const records::HostReport::VmClass& vm_class : host.report.unlisted_vms())
    vms.insert(vms.end(), vm_class.vm_count(), CreateSpec(vm_class.vm()));
  return vms;
}

uint32_t CountOmittedVms(const HostEntry& host) {
  if (!host.HasReported()) return 0;
  if (host.report.has_omitted_vm_count()) return host.report.omitted_vm_count();
  const uint32_t listed_count = host.report.vms_size();
  return std::max(host.report.progress().remaining_vm_count(), listed_count) - listed_count;
}

// Returns the VMs that have no planned host with room. `candidates` is in ascending order of name.
std::vector<v1::VmSpec> ReservePlannedMoves(const HostEntry& source,
                                            std::vector<Candidate>& candidates) {
  std::map<uint64_t, Candidate*> planned_hosts;
  for (const records::EvacuationPlan::Target& target : source.directive.plan().targets()) {
    const auto candidate =
        std::ranges::lower_bound(candidates, target.host().name(), {},
                                 [](const Candidate& entry) -> auto& { return entry.host.name; });
    if (candidate == candidates.end() || candidate->host.name != target.host().name()) continue;
    for (const uint64_t id : target.vm_ids()) planned_hosts[id] = &*candidate;
  }
  std::vector<v1::VmSpec> unplanned_vms;
  for (v1::VmSpec& vm : ListWaitingVms(source)) {
    Candidate* candidate = planned_hosts[vm.id()];
    if (candidate != nullptr && candidate->capacity.CanHold(vm)) {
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

DrainPlanner::DrainPlanner(const DrainSnapshot& snapshot, const std::set<std::string>& source_names,
                           const std::set<std::string>& drained_names,
                           const v1::StartDrainRequest& request)
    : source_names_(source_names.begin(), source_names.end()) {
  PatchLevel newest_level;
  for (const std::string& name : source_names_) {
    const HostEntry& host = snapshot.hosts.at(name);
    v1::DrainSettings settings = host.directive.settings();
    settings.MergeFrom(request.settings());
    sources_.push_back({ListWaitingVms(host),
                        GetLowerLimit(host.usage.bandwidth_bytes_per_second(),
                                      settings.bandwidth_bytes_per_second()),
                        host.GetRack()});
    const uint64_t waiting_bytes = sources_.back().GetTotalBytes();
    const uint64_t remaining_bytes =
        host.HasReported() ? host.report.progress().remaining_bytes() : 0;
    in_flight_bytes_.push_back(std::max(remaining_bytes, waiting_bytes) - waiting_bytes);
    if (const uint32_t omitted_count = CountOmittedVms(host); omitted_count > 0) {
      v1::PlannedMove& omission = omissions_.emplace_back();
      omission.set_vm(kUnlistedName);
      omission.set_source(name);
      omission.set_reason(
          fmt::format("the host's report is full and omits {} VMs, so the plan cannot place them",
                      omitted_count));
    }
    if (host.GetPatchLevel().IsNewerThan(newest_level)) newest_level = host.GetPatchLevel();
  }
  size_t moving_vm_count = 0;
  for (const PlacementSource& source : sources_) moving_vm_count += source.vms.size();
  for (const auto& [name, host] : snapshot.hosts) {
    if (host.IsDraining() && !source_names.contains(name)) moving_vm_count += host.usage.vm_count();
  }
  std::vector<Candidate> candidates;
  for (const auto& [name, host] : snapshot.hosts) {
    std::optional<Candidate> candidate = host.ToCandidate(newest_level);
    if (!candidate || drained_names.contains(name)) continue;
    ApplyLimits(host.usage, moving_vm_count, candidate->capacity);
    for (const std::string& source : host.unreachable_sources) {
      for (const v1::VmDrainStatus& vm : snapshot.hosts.at(source).report.vms())
        candidate->capacity.unreachable_vm_ids.insert(vm.id());
    }
    candidates.push_back(*std::move(candidate));
  }
  placement_ = PlaceVms(
      sources_, ReserveRunningDrains(snapshot, source_names, std::move(candidates)),
      request.minimize_moves() ? PlacementGoal::kFewestMoves : PlacementGoal::kShortestDrain);
}

v1::DrainPlan DrainPlanner::DescribePlan() const {
  v1::DrainPlan plan;
  for (const std::string& name : source_names_) plan.add_hosts(name);
  std::vector<Placement::Move> moves = placement_.moves;
  std::ranges::sort(moves, {}, [](const Placement::Move& move) {
    return std::tie(move.source_index, move.vm->name());
  });
  for (const Placement::Move& move : moves) {
    v1::PlannedMove& planned = move.destination_index ? *plan.add_moves() : *plan.add_blockers();
    planned.set_vm(move.vm->name());
    planned.set_memory_bytes(move.vm->memory_bytes());
    planned.set_source(source_names_[move.source_index]);
    if (move.destination_index) {
      planned.set_destination(placement_.candidates[*move.destination_index].host.name);
    } else {
      planned.set_reason(DescribeWhyNoneFits(placement_.candidates, *move.vm));
    }
    plan.set_total_bytes(plan.total_bytes() + move.vm->memory_bytes());
  }
  plan.mutable_blockers()->Add(omissions_.begin(), omissions_.end());
  plan.set_fits(plan.blockers().empty());
  EstimateTime(plan);
  return plan;
}

int64_t DrainPlanner::EstimateSourceMs(const std::string& name) const {
  const size_t index = std::ranges::lower_bound(source_names_, name) - source_names_.begin();
  const PlacementSource& source = sources_.at(index);
  return std::llround(1e3 * GetTransferSeconds(source.GetTotalBytes() + in_flight_bytes_[index],
                                               source.bandwidth_bytes_per_second));
}

void DrainPlanner::EstimateTime(v1::DrainPlan& plan) const {
  const auto add_link = [&](uint64_t size_bytes, uint64_t bandwidth_bytes_per_second) {
    const auto link_ms = static_cast<uint64_t>(
        std::ceil(1e3 * GetTransferSeconds(size_bytes, bandwidth_bytes_per_second)));
    if (link_ms <= plan.estimated_ms()) return;
    plan.set_estimated_ms(link_ms);
    plan.set_is_bandwidth_assumed(bandwidth_bytes_per_second == 0);
  };
  for (size_t index = 0; index < sources_.size(); ++index) {
    add_link(sources_[index].GetTotalBytes() + in_flight_bytes_[index],
             sources_[index].bandwidth_bytes_per_second);
  }
  for (const Placement::Move& move : placement_.moves) {
    if (!move.destination_index) continue;
    const Candidate& destination = placement_.candidates[*move.destination_index];
    add_link(destination.inbound_bytes, destination.bandwidth_bytes_per_second);
  }
}

std::map<std::string, records::EvacuationPlan> DrainPlanner::BuildEvacuationPlans() const {
  std::vector<records::EvacuationPlan> plans(sources_.size());
  std::map<std::pair<size_t, size_t>, records::EvacuationPlan::Target*> targets;
  for (const Placement::Move& move : placement_.moves) {
    records::EvacuationPlan& plan = plans[move.source_index];
    plan.set_is_tight(placement_.strategy == PlacementStrategy::kBestFitWithSwaps);
    if (!move.destination_index) continue;
    auto*& target = targets[{move.source_index, *move.destination_index}];
    if (target == nullptr) {
      target = plan.add_targets();
      *target->mutable_host() = placement_.candidates[*move.destination_index].host.ToProto();
    }
    if (move.vm->id() != 0) target->add_vm_ids(move.vm->id());
  }
  AddSpareHosts(sources_, placement_, plans);
  AddSchedulers(placement_, plans);
  AddHostLimits(sources_, placement_, plans);
  SetStartDelays(plans);
  std::map<std::string, records::EvacuationPlan> plans_by_name;
  for (size_t index = 0; index < plans.size(); ++index) {
    plans_by_name[source_names_[index]] = std::move(plans[index]);
  }
  return plans_by_name;
}

// Sources with like VMs that start together also cut together, for the whole drain. Their peers and
// the directory would get each round of cuts as one burst (journal/staggered-start.md).
void DrainPlanner::SetStartDelays(std::vector<records::EvacuationPlan>& plans) const {
  const auto source_count = static_cast<double>(
      std::ranges::count_if(sources_, [](const auto& source) { return !source.vms.empty(); }));
  double earlier_count = 0;
  for (size_t index = 0; index < plans.size(); ++index) {
    const PlacementSource& source = sources_[index];
    if (source.vms.empty()) continue;
    const double copy_seconds =
        GetTransferSeconds(source.GetTotalBytes(), source.bandwidth_bytes_per_second);
    const double spread_seconds =
        std::min({kMaxDelayPerVmTime * copy_seconds / static_cast<double>(source.vms.size()),
                  kMaxDelayPerSourceTime * copy_seconds, kMaxDelaySecondsPerSource * source_count});
    plans[index].set_start_delay_ms(
        static_cast<uint32_t>(1e3 * spread_seconds * earlier_count++ / source_count));
  }
}

}  // namespace cutover

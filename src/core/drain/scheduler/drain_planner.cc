#include "drain/scheduler/drain_planner.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "directory/records/vm_attributes.h"
#include "drain/scheduler/candidate_fleet.h"
#include "drain/scheduler/candidate_racks.h"
#include "drain/scheduler/placement_room.h"
#include "drain/scheduler/placement_spares.h"

namespace cutover {
namespace {

// Bounds of a source's start delay: as a share of the time to copy one of its VMs, so that every
// source has started before the first cut; as a share of the time to copy all of them, which is
// what the drain loses; and for each earlier source, which is more than one cut's work lasts.
constexpr double kMaxDelayPerVmTime = 0.9;
constexpr double kMaxDelayPerSourceTime = 0.03;
constexpr double kMaxDelaySecondsPerSource = 0.05;

// Each names the largest VM that is planned for its source.
void DescribeRelocations(const Placement& placement, v1::DrainPlan& plan) {
  std::map<size_t, const v1::VmSpec*> largest_vms;
  for (const Placement::Move& move : placement.moves) {
    if (move.destination_index) largest_vms.try_emplace(*move.destination_index, move.vm);
  }
  for (const Placement::Relocation& relocation : placement.relocations) {
    v1::PlannedMove& planned = *plan.add_moves();
    planned.set_vm(relocation.vm->name());
    planned.set_memory_bytes(relocation.vm->memory_bytes());
    planned.set_source(placement.candidates[relocation.source_index].host.name);
    planned.set_destination(placement.candidates[relocation.destination_index].host.name);
    planned.set_makes_room_for(largest_vms.at(relocation.source_index)->name());
  }
}

void AddRelocations(const Placement& placement, size_t host_index, records::EvacuationPlan& plan) {
  for (const Placement::Relocation& relocation : placement.relocations) {
    if (relocation.source_index != host_index) continue;
    records::EvacuationPlan::Relocation& entry = *plan.add_relocations();
    entry.set_vm_id(relocation.vm->id());
    entry.set_memory_bytes(relocation.vm->memory_bytes());
    *entry.mutable_source() = placement.candidates[host_index].host.ToProto();
    entry.set_destination(placement.candidates[relocation.destination_index].host.name);
  }
}

uint32_t CountOmittedVms(const HostEntry& host) {
  if (!host.HasReported()) return 0;
  if (host.report.has_omitted_vm_count()) return host.report.omitted_vm_count();
  const uint32_t listed_count = host.report.vms_size();
  return std::max(host.report.progress().remaining_vm_count(), listed_count) - listed_count;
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
    sources_.emplace_back(ListWaitingVms(host)).bandwidth_bytes_per_second = GetLowerLimit(
        host.usage.bandwidth_bytes_per_second(), settings.bandwidth_bytes_per_second());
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
  std::vector<Candidate> candidates =
      ListCandidates(snapshot, source_names, drained_names, newest_level);
  const auto has_rack_scope = [](const PlacementSource& source) {
    return std::ranges::any_of(source.vms, HasRackScope);
  };
  if (std::ranges::any_of(sources_, has_rack_scope)) SetRackGroups(snapshot, candidates);
  placement_ = PlaceVms(
      sources_, candidates,
      request.minimize_moves() ? PlacementGoal::kFewestMoves : PlacementGoal::kShortestDrain);
  if (placement_.CountUnplaced() > 0) MakeRoom(snapshot, std::move(candidates));
}

void DrainPlanner::MakeRoom(const DrainSnapshot& snapshot, std::vector<Candidate> candidates) {
  residents_ = ListResidents(snapshot, candidates);
  if (std::ranges::all_of(residents_, [](const auto& host) { return host.vms.empty(); })) return;
  // The survey has probed only the hosts of earlier plans, and will probe those of this one.
  for (Candidate& candidate : candidates) {
    candidate.capacity.is_reachable |=
        snapshot.hosts.at(candidate.host.name).unreachable_sources.empty();
  }
  if (auto placement = PlaceVmsByMakingRoom(sources_, candidates, residents_, placement_))
    placement_ = *std::move(placement);
}

void DrainPlanner::DescribeBlockers(v1::StartDrainResponse& response) const {
  const auto move = std::ranges::find_if(
      placement_.moves, [](const Placement::Move& other) { return !other.destination_index; });
  if (move == placement_.moves.end()) return;
  response.set_blocked_vm_count(placement_.CountUnplaced());
  response.set_blocked_host_count(placement_.CountUnfinishedSources());
  *response.mutable_first_blocker() = DescribeMove(*move);
}

v1::PlannedMove DrainPlanner::DescribeMove(const Placement::Move& move) const {
  v1::PlannedMove planned;
  planned.set_vm(move.vm->name());
  planned.set_memory_bytes(move.vm->memory_bytes());
  planned.set_source(source_names_[move.source_index]);
  if (move.destination_index) {
    planned.set_destination(placement_.candidates[*move.destination_index].host.name);
  } else {
    planned.set_reason(DescribeWhyNoneFits(placement_.candidates, *move.vm));
  }
  return planned;
}

v1::DrainPlan DrainPlanner::DescribePlan() const {
  v1::DrainPlan plan;
  for (const std::string& name : source_names_) plan.add_hosts(name);
  DescribeRelocations(placement_, plan);
  std::vector<Placement::Move> moves = placement_.moves;
  std::ranges::sort(moves, {}, [](const Placement::Move& move) {
    return std::tie(move.source_index, move.vm->name());
  });
  for (const Placement::Move& move : moves) {
    *(move.destination_index ? plan.add_moves() : plan.add_blockers()) = DescribeMove(move);
    plan.set_total_bytes(plan.total_bytes() + move.vm->memory_bytes());
  }
  plan.mutable_blockers()->Add(omissions_.begin(), omissions_.end());
  plan.set_fits(plan.blockers().empty());
  return plan;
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
      AddRelocations(placement_, *move.destination_index, plan);
    }
    if (move.vm->id() == 0) continue;
    target->add_vm_ids(move.vm->id());
    if (move.group_id == 0 && target->group_ids().empty()) continue;
    target->mutable_group_ids()->Resize(target->vm_ids_size() - 1, 0);
    target->add_group_ids(move.group_id);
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

#include "drain/commands/drain_edits.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "base/check.h"
#include "directory/records/names.h"
#include "directory/recovery/generation.h"
#include "directory/recovery/host_restoration.h"
#include "directory/recovery/recovery.h"
#include "drain/commands/drain_status.h"
#include "drain/drain_settings.h"
#include "drain/scheduler/drain_planner.h"
#include "drain/scheduler/rack_scheduler.h"

namespace cutover {
namespace {

constexpr size_t kMaxOpenDrains = 1024;
constexpr size_t kRetainedClosedDrains = 16;
// Keeps a drain's record small, since each poll and each drained host reads it.
constexpr int kMaxStartVmCount = 2048;
// Silent hosts in more racks suggest that the fleet is still reporting, with hosts yet unknown.
constexpr size_t kMaxSilentRackCount = 2;

absl::Status CheckHostHasReported(const DrainSnapshot& snapshot, const std::string& name) {
  const HostEntry& host = snapshot.GetHost(name);
  if (host.IsRegistered() ? !host.IsAwaited() : snapshot.GetGeneration().is_open)
    return absl::OkStatus();
  if (!host.IsRegistered() || host.view.is_fenced)
    return CreateRecoveryError(fmt::format("the state of host {} is unknown", name));
  return absl::UnavailableError(
      fmt::format("host {} has not reported since the directory (etcd) was restarted or restored; "
                  "if it is dead, restart or fence it",
                  name));
}

absl::Status CheckHostExists(const DrainSnapshot& snapshot, const std::string& name) {
  CUTOVER_RETURN_IF_ERROR(CheckHostHasReported(snapshot, name));
  if (snapshot.hosts.contains(name) && !snapshot.hosts.at(name).IsRemoved())
    return absl::OkStatus();
  return absl::NotFoundError(fmt::format("no host is named {}", name));
}

// True if the directory is open, or would open with the same hosts in those racks once a few other
// racks were fenced.
bool AreRacksKnown(const DrainSnapshot& snapshot, const v1::StartDrainRequest& request) {
  const Generation generation = snapshot.GetGeneration();
  if (generation.is_open) return true;
  if (!snapshot.has_min_recovery_age || !snapshot.CheckNoRecordIsDelayed().ok()) return false;
  std::set<uint32_t> silent_racks;
  for (const auto& [name, host] : snapshot.hosts) {
    if (!IsAwaited(host.view, generation)) continue;
    const std::optional<uint32_t> rack = host.GetRack();
    if (!rack || IsStub(host.view.record) || std::ranges::count(request.racks(), *rack) > 0)
      return false;
    silent_racks.insert(*rack);
  }
  return silent_racks.size() <= kMaxSilentRackCount;
}

void Cordon(HostEntry& host, bool is_for_rollout = false) {
  if (!is_for_rollout && host.directive.rollout_cordon_generation() != 0)
    host.EditDirective().clear_rollout_cordon_generation();
  if (host.IsCordoned()) return;
  records::HostDirective& directive = host.EditDirective();
  directive.set_cordon_generation(directive.generation());
  if (is_for_rollout) directive.set_rollout_cordon_generation(directive.generation());
}

void MergeSettings(HostEntry& host, const v1::DrainSettings& settings, int64_t now_unix_ms) {
  records::HostDirective& directive = host.EditDirective();
  directive.mutable_settings()->MergeFrom(settings);
  if (settings.deadline_unix_ms() != 0) {
    directive.set_deadline_duration_ms(
        std::max<int64_t>(settings.deadline_unix_ms() - now_unix_ms, 1));
  }
}

// Version 0.4.0 records no duration, so its deadlines count from the start of the drain.
int64_t GetDeadlineDurationMs(const DrainSnapshot& snapshot, const HostEntry& host) {
  if (host.directive.deadline_duration_ms() != 0) return host.directive.deadline_duration_ms();
  for (const auto& [id, drain] : snapshot.drains) {
    if (host.IsInDrain(id))
      return host.directive.settings().deadline_unix_ms() - drain.record.start_unix_ms();
  }
  return 0;
}

void Pause(HostEntry& host) {
  records::HostDirective& directive = host.EditDirective();
  if (!directive.is_paused()) directive.set_pause_generation(directive.generation());
  directive.set_is_paused(true);
}

// Continues a host that stopped itself or passed its deadline.
void Restart(const DrainSnapshot& snapshot, HostEntry& host, int64_t now_unix_ms) {
  records::HostDirective& directive = host.EditDirective();
  if (!directive.is_paused()) directive.set_resume_generation(directive.generation());
  if (HasDeadlinePassed(directive.settings(), now_unix_ms)) {
    const int64_t duration_ms = GetDeadlineDurationMs(snapshot, host);
    directive.set_deadline_duration_ms(duration_ms);
    directive.mutable_settings()->set_deadline_unix_ms(now_unix_ms + duration_ms);
  }
}

v1::HostDrainState GetFinalState(const HostEntry& host,
                                 const records::DrainRecord::Member& member) {
  if (WasDrained(host, member)) return v1::HOST_DRAIN_STATE_DRAINED;
  return HasFinished(host, member) ? v1::HOST_DRAIN_STATE_FENCED : v1::HOST_DRAIN_STATE_CANCELLED;
}

void RemoveFromDirective(HostEntry& host, uint64_t id) {
  if (!host.IsInDrain(id)) return;
  records::HostDirective& directive = host.EditDirective();
  directive.mutable_drain_ids()->erase(std::ranges::find(directive.drain_ids(), id));
  if (host.HasReportedSafe()) {
    directive.set_last_drained_id(std::max(directive.last_drained_id(), id));
  }
  if (!directive.drain_ids().empty()) return;
  directive.clear_settings();
  directive.clear_is_paused();
  directive.clear_plan();
  directive.clear_minimizes_moves();
  directive.clear_deadline_duration_ms();
}

void CloseMember(DrainEntry& drain, records::DrainRecord::Member& member, HostEntry& host,
                 int64_t now_unix_ms) {
  if (member.final_state() != v1::HOST_DRAIN_STATE_UNSPECIFIED) return;
  member.set_final_state(GetFinalState(host, member));
  *member.mutable_final_progress() = host.GetProgress(drain.record.id(), member);
  member.set_final_unix_ms(now_unix_ms);
  // A host before version 0.6.0 has started the drain, and the plan is about to be cleared.
  if (member.start_generation() == 0 && host.FindProgress(drain.record.id()) == nullptr) {
    for (const uint64_t id : host.ListPlannedVms(drain.record.id())) member.add_start_vm_ids(id);
  }
  drain.is_changed = true;
  // A start of many hosts may not have reached this directive yet, and must then conflict.
  if (host.IsRegistered()) member.set_final_generation(host.EditDirective().generation());
}

// A drain that has reported its losses is over, and a command that joined it could never succeed.
DrainEntry* FindJoinableDrain(DrainSnapshot& snapshot, const std::set<std::string>& names) {
  for (auto& [id, drain] : snapshot.drains) {
    const records::DrainRecord::Result& result = drain.record.result();
    if (!result.lost_vms().empty() && !result.is_unread()) continue;
    const auto is_present = [](const records::DrainRecord::Member& member, const auto& name) {
      return member.host() == name && member.final_state() == v1::HOST_DRAIN_STATE_UNSPECIFIED;
    };
    const auto& members = drain.record.members();
    if (std::equal(members.begin(), members.end(), names.begin(), names.end(), is_present)) {
      return &drain;
    }
  }
  return nullptr;
}

int64_t GetEndUnixMs(const records::DrainRecord& drain) {
  int64_t end_unix_ms = drain.start_unix_ms();
  for (const auto& member : drain.members())
    end_unix_ms = std::max(end_unix_ms, member.final_unix_ms());
  return end_unix_ms;
}

// Returns the number of open drains.
size_t DeleteOldDrains(DrainSnapshot& snapshot) {
  std::set<std::pair<int64_t, uint64_t>, std::greater<>> ends;
  for (const auto& [id, drain] : snapshot.drains) {
    if (!drain.IsOpen()) ends.emplace(GetEndUnixMs(drain.record), id);
  }
  size_t closed_count = 0;
  for (const auto& [end_unix_ms, id] : ends)
    snapshot.drains.at(id).is_deleted = ++closed_count > kRetainedClosedDrains;
  return snapshot.drains.size() - closed_count;
}

void AddStartVms(const HostEntry& host, records::DrainRecord::Member& member, int& vm_count) {
  if (!host.HasReported()) return;
  if (host.report.drains().empty())
    member.set_start_moved_vm_count(host.report.progress().moved_vm_count());
  for (const v1::VmDrainStatus& vm : host.report.vms()) {
    if (vm.wait_reason() != v1::WAIT_REASON_INCOMING && ++vm_count <= kMaxStartVmCount)
      member.add_start_vm_ids(vm.id());
  }
}

// A fence overwrites the generation in the host's record, and not that in its usage.
GenerationId GetClaimGeneration(const HostEntry& host) {
  const records::HostRecord& record = host.view.record;
  if (!host.view.is_fenced)
    return record.reported_generation() == host.generation.id ? host.generation.id : 0;
  return host.usage.incarnation() == record.ref().incarnation() ? host.usage.directory_generation()
                                                                : 0;
}

// A record is deleted only after a newer one is written, so the highest id never falls.
absl::StatusOr<uint64_t> AddDrain(DrainSnapshot& snapshot, const std::set<std::string>& names,
                                  int64_t now_unix_ms) {
  if (DeleteOldDrains(snapshot) >= kMaxOpenDrains) {
    return absl::ResourceExhaustedError(fmt::format(
        "{} drains still have cordoned hosts; uncordon the hosts that are done", kMaxOpenDrains));
  }
  const uint64_t id = snapshot.GetNextDrainId();
  records::DrainRecord& record = snapshot.drains[id].record;
  record.set_format_version(kRecordFormatVersion);
  record.set_id(id);
  record.set_directory_generation(snapshot.GetGeneration().id);
  record.set_start_unix_ms(now_unix_ms);
  int vm_count = 0;
  for (const std::string& name : names) {
    records::DrainRecord::Member& member = *record.add_members();
    member.set_host(name);
    member.set_start_incarnation(snapshot.hosts.at(name).view.record.ref().incarnation());
    member.set_claim_generation(GetClaimGeneration(snapshot.hosts.at(name)));
    AddStartVms(snapshot.hosts.at(name), member, vm_count);
  }
  return id;
}

// What a host has reported earlier may be from before a restore of the directory.
void RequireNewReports(const DrainSnapshot& snapshot, DrainEntry& drain, int64_t now_unix_ms) {
  if (IsResultOutdated(snapshot, drain)) drain.record.clear_result();
  for (records::DrainRecord::Member& member : *drain.record.mutable_members()) {
    member.set_start_generation(snapshot.hosts.at(member.host()).directive.generation());
    member.set_start_unix_ms(now_unix_ms);
  }
  drain.is_changed = true;
}

// Besides the drain being started, these may be drains whose own start was interrupted.
void EnterOpenDrains(DrainSnapshot& snapshot, const std::set<std::string>& names) {
  for (const auto& [id, drain] : snapshot.drains) {
    for (const records::DrainRecord::Member& member : drain.record.members()) {
      if (member.final_state() != v1::HOST_DRAIN_STATE_UNSPECIFIED) continue;
      if (!names.contains(member.host())) continue;
      HostEntry& host = snapshot.hosts.at(member.host());
      if (!host.IsInDrain(id)) host.EditDirective().add_drain_ids(id);
    }
  }
}

// A host that is already in a drain keeps its plan.
void PlanNewSources(DrainSnapshot& snapshot, const std::set<std::string>& names,
                    const v1::StartDrainRequest& request, v1::StartDrainResponse& response) {
  std::set<std::string> new_names = names;
  std::erase_if(new_names, [&](const std::string& name) {
    return !snapshot.hosts.at(name).directive.drain_ids().empty();
  });
  if (new_names.empty()) return;
  const auto source_count = std::ranges::count_if(snapshot.hosts, [&](const auto& entry) {
    const auto& [name, host] = entry;
    return (host.IsDraining() || names.contains(name)) && host.usage.vm_count() > 0;
  });
  const DrainPlanner planner(snapshot, new_names, names, request);
  planner.DescribeBlockers(response);
  std::map<std::string, records::EvacuationPlan> plans = planner.BuildEvacuationPlans();
  ShareRunningSchedulers(snapshot, names, plans);
  for (auto& [name, plan] : plans) {
    records::HostDirective& directive = snapshot.hosts.at(name).EditDirective();
    plan.set_fleet_source_count(source_count);
    *directive.mutable_plan() = std::move(plan);
    directive.set_minimizes_moves(request.minimize_moves());
  }
}

absl::Status CheckPlanGoal(const HostEntry& host, const v1::StartDrainRequest& request) {
  if (!request.minimize_moves() || !host.IsDraining() || host.directive.minimizes_moves())
    return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("minimize_moves cannot apply: drain {} has planned host {} without it; cancel "
                  "that drain first",
                  host.directive.drain_ids(0), host.view.record.ref().name()));
}

void LeaveDrains(DrainSnapshot& snapshot, const std::string& host_name, int64_t now_unix_ms) {
  HostEntry& host = snapshot.hosts.at(host_name);
  for (auto& [id, drain] : snapshot.drains) {
    for (records::DrainRecord::Member& member : *drain.record.mutable_members()) {
      if (member.host() == host_name) CloseMember(drain, member, host, now_unix_ms);
    }
  }
  while (!host.directive.drain_ids().empty()) {
    RemoveFromDirective(host, host.directive.drain_ids(0));
  }
}

// A drain that a restore has erased may have a higher id than later ones, so it counts as the first
// id that the present generation skips.
uint64_t LimitErasedDrainId(const DrainSnapshot& snapshot, uint64_t id) {
  if (snapshot.drains.contains(id)) return id;
  uint64_t skipped_id = 1;
  for (const auto& [recorded_id, drain] : snapshot.drains) {
    if (drain.record.directory_generation() != snapshot.GetGeneration().id)
      skipped_id = recorded_id + 1;
  }
  return std::min(id, skipped_id);
}

}  // namespace

absl::Status ValidateHostNames(const std::vector<std::string>& names) {
  if (names.size() > kMaxHostsPerDrain) {
    return absl::InvalidArgumentError(fmt::format("the request names {} hosts; the limit is {}",
                                                  names.size(), kMaxHostsPerDrain));
  }
  for (const std::string& name : names) CUTOVER_RETURN_IF_ERROR(ValidateName("host", name));
  return absl::OkStatus();
}

absl::Status CheckMembersHaveReported(const DrainSnapshot& snapshot, const DrainEntry& drain) {
  for (const records::DrainRecord::Member& member : drain.record.members()) {
    if (member.final_state() == v1::HOST_DRAIN_STATE_UNSPECIFIED &&
        !HasFinished(snapshot.GetHost(member.host()), member)) {
      CUTOVER_RETURN_IF_ERROR(CheckHostHasReported(snapshot, member.host()));
    }
  }
  return absl::OkStatus();
}

absl::Status CheckMembersAreInDrain(const DrainSnapshot& snapshot, const DrainEntry& drain) {
  for (const records::DrainRecord::Member& member : drain.record.members()) {
    const HostEntry& host = snapshot.GetHost(member.host());
    if (member.final_state() != v1::HOST_DRAIN_STATE_UNSPECIFIED || !host.IsRegistered() ||
        host.IsInDrain(drain.record.id())) {
      continue;
    }
    return absl::UnavailableError(
        fmt::format("a command for drain {} and host {} has not finished; if it was interrupted, "
                    "repeat it or cancel the drain",
                    drain.record.id(), member.host()));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::set<std::string>> ResolveHosts(const DrainSnapshot& snapshot,
                                                   const v1::StartDrainRequest& request) {
  if (!request.racks().empty() && !AreRacksKnown(snapshot, request))
    return CreateRecoveryError(fmt::format("the hosts of rack {} are unknown", request.racks(0)));
  std::set<std::string> names(request.hosts().begin(), request.hosts().end());
  const std::set<uint32_t> racks(request.racks().begin(), request.racks().end());
  std::set<uint32_t> empty_racks = racks;
  for (const auto& [name, host] : snapshot.hosts) {
    if (!host.view.record.has_rack() || !racks.contains(host.view.record.rack())) continue;
    if (host.IsRemoved()) continue;
    names.insert(name);
    empty_racks.erase(host.view.record.rack());
  }
  if (!empty_racks.empty() && !snapshot.GetGeneration().is_open)
    return CreateRecoveryError(
        fmt::format("the hosts of rack {} are unknown", *empty_racks.begin()));
  if (!empty_racks.empty()) {
    return absl::NotFoundError(fmt::format("rack {} has no hosts", *empty_racks.begin()));
  }
  if (names.empty()) return absl::InvalidArgumentError("a drain needs at least one host or rack");
  CUTOVER_RETURN_IF_ERROR(ValidateHostNames({names.begin(), names.end()}));
  for (const std::string& name : names) CUTOVER_RETURN_IF_ERROR(CheckHostExists(snapshot, name));
  return names;
}

absl::StatusOr<v1::StartDrainResponse> StartOrJoinDrain(DrainSnapshot& snapshot,
                                                        const v1::StartDrainRequest& request,
                                                        int64_t now_unix_ms) {
  snapshot.interruption_revision = snapshot.interruption_revision.value_or(0);
  if (request.issue_revision() != 0 && snapshot.interruption_revision > request.issue_revision()) {
    return absl::OutOfRangeError(fmt::format(
        "all drains were paused or cancelled after issue_revision {}", request.issue_revision()));
  }
  const absl::StatusOr<std::set<std::string>> names = ResolveHosts(snapshot, request);
  if (!names.ok()) return names.status();
  const DrainEntry* joined = FindJoinableDrain(snapshot, *names);
  const absl::StatusOr<uint64_t> id =
      joined != nullptr ? joined->record.id() : AddDrain(snapshot, *names, now_unix_ms);
  if (!id.ok()) return id.status();

  v1::StartDrainResponse response;
  PlanNewSources(snapshot, *names, request, response);
  for (const std::string& name : *names) {
    HostEntry& host = snapshot.hosts.at(name);
    CUTOVER_RETURN_IF_ERROR(CheckPlanGoal(host, request));
    Cordon(host, request.is_for_rollout());
    Restart(snapshot, host, now_unix_ms);
    MergeSettings(host, request.settings(), now_unix_ms);
  }
  EnterOpenDrains(snapshot, *names);
  RequireNewReports(snapshot, snapshot.drains.at(*id), now_unix_ms);
  records::DrainRecord& record = snapshot.drains.at(*id).record;
  if (!request.racks().empty()) record.set_may_lack_hosts(!snapshot.GetGeneration().is_open);
  response.set_may_lack_hosts(record.may_lack_hosts());
  response.set_id(*id);
  response.set_was_joined(joined != nullptr);
  response.set_start_unix_ms(record.start_unix_ms());
  return response;
}

v1::DrainSettings PredictSettings(const DrainSnapshot& snapshot, const std::string& host_name,
                                  const v1::DrainSettings& requested, int64_t now_unix_ms) {
  HostEntry host{.directive = snapshot.GetHost(host_name).directive};
  Restart(snapshot, host, now_unix_ms);
  MergeSettings(host, requested, now_unix_ms);
  return host.directive.settings();
}

void UpdateDrain(DrainSnapshot& snapshot, uint64_t id, const v1::UpdateDrainsRequest& request,
                 int64_t now_unix_ms) {
  DrainEntry& drain = snapshot.drains.at(id);
  for (records::DrainRecord::Member& member : *drain.record.mutable_members()) {
    HostEntry& host = snapshot.hosts[member.host()];
    if (request.action() == v1::UpdateDrainsRequest::ACTION_CANCEL) {
      CloseMember(drain, member, host, now_unix_ms);
      RemoveFromDirective(host, id);
    }
    const bool was_written =
        request.request_id() != 0 && host.directive.request_id() == request.request_id();
    if (!host.IsInDrain(id) || was_written) continue;
    if (request.action() == v1::UpdateDrainsRequest::ACTION_PAUSE) {
      Pause(host);
    } else if (request.action() == v1::UpdateDrainsRequest::ACTION_RESUME) {
      host.EditDirective().set_is_paused(false);
      Restart(snapshot, host, now_unix_ms);
    }
    MergeSettings(host, request.settings(), now_unix_ms);
  }
}

absl::Status SetHostCordon(DrainSnapshot& snapshot, const std::string& host_name, bool is_cordoned,
                           int64_t now_unix_ms) {
  CUTOVER_RETURN_IF_ERROR(CheckHostExists(snapshot, host_name));
  HostEntry& host = snapshot.hosts.at(host_name);
  host.is_directive_reasserted = true;
  if (is_cordoned) {
    Cordon(host);
    return absl::OkStatus();
  }
  if (host.IsClosedForPatch()) {
    return absl::FailedPreconditionError(fmt::format(
        "host {} admits no VM, since its maintenance.command has started; reboot it, or if no "
        "reboot is still to come, delete its maintenance.marker_file and restart its daemon",
        host_name));
  }
  if (host.IsStopping()) {
    return absl::FailedPreconditionError(fmt::format(
        "host {} was asked to stop, and admits no VM; uncordon it once it has restarted",
        host_name));
  }
  LeaveDrains(snapshot, host_name, now_unix_ms);
  if (host.IsCordoned()) host.EditDirective().clear_cordon_generation();
  return absl::OkStatus();
}

// The host's record stays, since it holds the fence that keeps its VMs lost.
absl::Status RemoveHost(DrainSnapshot& snapshot, const std::string& host_name,
                        int64_t now_unix_ms) {
  CUTOVER_RETURN_IF_ERROR(CheckHostHasReported(snapshot, host_name));
  // A removal of many hosts may have been interrupted after this one's directive.
  if (snapshot.GetHost(host_name).IsRemoved()) {
    LeaveDrains(snapshot, host_name, now_unix_ms);
    return absl::OkStatus();
  }
  CUTOVER_RETURN_IF_ERROR(CheckHostExists(snapshot, host_name));
  HostEntry& host = snapshot.hosts.at(host_name);
  if (!host.view.is_fenced) {
    return absl::FailedPreconditionError(fmt::format(
        "host {0} is not fenced: drain it, power it off and run 'cutover host fence {0}' first",
        host_name));
  }
  LeaveDrains(snapshot, host_name, now_unix_ms);
  records::HostDirective& directive = host.EditDirective();
  directive.clear_cordon_generation();
  directive.set_removed_incarnation(host.view.record.ref().incarnation());
  return absl::OkStatus();
}

// A drain whose record is lost is not rebuilt: with only some of its members, it would complete.
absl::Status RestoreDirective(DrainSnapshot& snapshot, const std::string& host_name,
                              const records::HostDirective& enforced, const DirectiveOrder& order,
                              int64_t now_unix_ms) {
  if (!snapshot.hosts.contains(host_name))
    return absl::UnavailableError(fmt::format("host {} has no record yet", host_name));
  HostEntry& host = snapshot.hosts.at(host_name);
  if (!order.IsOlder(host.directive, enforced)) return absl::OkStatus();
  // The backup's drains wait for a report under its counter.
  const uint64_t counter = std::max(host.directive.generation(), enforced.generation());
  host.directive = enforced;
  host.directive.set_generation(counter);
  host.EditDirective();
  std::set<uint64_t> unrecorded_ids(enforced.drain_ids().begin(), enforced.drain_ids().end());
  for (auto& [id, drain] : snapshot.drains) {
    for (records::DrainRecord::Member& member : *drain.record.mutable_members()) {
      if (member.host() != host_name || member.final_state() != v1::HOST_DRAIN_STATE_UNSPECIFIED ||
          unrecorded_ids.erase(id) > 0) {
        continue;
      }
      CloseMember(drain, member, host, now_unix_ms);
      const bool was_drained = enforced.last_drained_id() == id ||
                               drain.record.result().state() == v1::DRAIN_STATE_COMPLETED;
      member.set_final_state(was_drained ? v1::HOST_DRAIN_STATE_DRAINED
                                         : v1::HOST_DRAIN_STATE_CANCELLED);
    }
  }
  for (const uint64_t id : unrecorded_ids) RemoveFromDirective(host, id);
  host.directive.set_last_drained_id(
      LimitErasedDrainId(snapshot, host.directive.last_drained_id()));
  return absl::OkStatus();
}

}  // namespace cutover

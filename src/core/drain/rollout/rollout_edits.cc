#include "drain/rollout/rollout_edits.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <set>
#include <string>
#include <utility>

#include "base/check.h"
#include "base/units.h"
#include "directory/recovery/generation.h"
#include "drain/commands/drain_edits.h"

namespace cutover {
namespace {

using Rollout = records::RolloutRecord;
using Update = v1::UpdateRolloutRequest;

constexpr uint32_t kHostsPerDefaultUnavailableHost = 20;
constexpr Duration kDefaultRebootTimeout = std::chrono::minutes(30);
constexpr Duration kMinRebootTimeout = 1s;
constexpr Duration kMaxSettingDuration = std::chrono::hours(7 * 24);
// A later command is for another patch.
constexpr Duration kJoinPeriod = std::chrono::hours(24);
// Every host watches the record that lists them.
constexpr size_t kMaxEarlierLostVms = 16'384;

absl::Status ValidateSettings(const v1::RolloutSettings& settings) {
  if (settings.has_max_unavailable() && settings.max_unavailable() == 0)
    return absl::InvalidArgumentError("max_unavailable is 0; expected at least 1");
  constexpr uint64_t kMinMs = kMinRebootTimeout / 1ms;
  constexpr uint64_t kMaxMs = kMaxSettingDuration / 1ms;
  if (settings.soak_ms() > kMaxMs) {
    return absl::InvalidArgumentError(
        fmt::format("soak_ms is {}; expected at most 7 days", settings.soak_ms()));
  }
  if (settings.has_reboot_timeout_ms() &&
      (settings.reboot_timeout_ms() < kMinMs || settings.reboot_timeout_ms() > kMaxMs)) {
    return absl::InvalidArgumentError(fmt::format(
        "reboot_timeout_ms is {}; expected 1 second to 7 days", settings.reboot_timeout_ms()));
  }
  return absl::OkStatus();
}

absl::Status CheckIsOpen(const RolloutSnapshot& snapshot) {
  if (snapshot.fleet.GetGeneration().is_open) return absl::OkStatus();
  return CreateRecoveryError("the state of the rollout is unknown");
}

absl::Status CheckRolloutExists(const RolloutSnapshot& snapshot) {
  if (snapshot.rollout.id() != 0) return absl::OkStatus();
  CUTOVER_RETURN_IF_ERROR(CheckIsOpen(snapshot));
  return absl::NotFoundError("no rollout has been started");
}

bool HasValidSelection(const v1::StartRolloutRequest& request) {
  return request.is_whole_fleet() == (request.hosts().empty() && request.racks().empty());
}

void SetSelection(const v1::StartRolloutRequest& request, Rollout& rollout) {
  const std::set<std::string> hosts(request.hosts().begin(), request.hosts().end());
  const std::set<uint32_t> racks(request.racks().begin(), request.racks().end());
  rollout.mutable_hosts()->Assign(hosts.begin(), hosts.end());
  rollout.mutable_racks()->Assign(racks.begin(), racks.end());
}

// Each rack is resolved alone, since together they may have more hosts than one drain.
absl::Status CheckSelection(const DrainSnapshot& fleet, const Rollout& rollout) {
  v1::StartDrainRequest request;
  *request.mutable_hosts() = rollout.hosts();
  if (!request.hosts().empty()) CUTOVER_RETURN_IF_ERROR(ResolveHosts(fleet, request).status());
  for (const uint32_t rack : rollout.racks()) {
    request.Clear();
    request.add_racks(rack);
    CUTOVER_RETURN_IF_ERROR(ResolveHosts(fleet, request).status());
  }
  return absl::OkStatus();
}

bool HasUnpatchedHost(const RolloutSnapshot& snapshot) {
  return std::ranges::any_of(snapshot.ListMembers(), [](const auto& entry) {
    return entry.second.state() != v1::ROLLOUT_HOST_STATE_PATCHED;
  });
}

bool IsContinuable(const RolloutSnapshot& snapshot) {
  return snapshot.rollout.state() == v1::ROLLOUT_STATE_COMPLETED && !snapshot.rollout.is_closed() &&
         HasUnpatchedHost(snapshot);
}

void Retry(Rollout& rollout) {
  rollout.set_state(v1::ROLLOUT_STATE_RUNNING);
  rollout.set_retry_count(rollout.retry_count() + 1);
  rollout.clear_detail();
  rollout.clear_needs_resume();
  rollout.clear_is_idle();
  rollout.clear_is_surveyed();
  rollout.clear_end_unix_ms();
}

absl::Status MergeSettings(const v1::RolloutSettings& settings, Rollout& rollout) {
  CUTOVER_RETURN_IF_ERROR(ValidateSettings(settings));
  rollout.mutable_settings()->MergeFrom(settings);
  return absl::OkStatus();
}

absl::Status JoinRollout(RolloutSnapshot& snapshot, const v1::StartRolloutRequest& request) {
  Rollout& rollout = snapshot.rollout;
  const std::string stored = rollout.SerializeAsString();
  if (IsContinuable(snapshot) ||
      (rollout.state() == v1::ROLLOUT_STATE_STOPPED && !rollout.needs_resume())) {
    Retry(rollout);
  }
  if (request.is_awaited()) rollout.set_is_awaited(true);
  CUTOVER_RETURN_IF_ERROR(MergeSettings(request.settings(), rollout));
  // A backup's record must not overtake the one that the hosts are writing back.
  return rollout.SerializeAsString() == stored && !HasEnded(rollout) ? absl::OkStatus()
                                                                     : CheckIsOpen(snapshot);
}

absl::Status CheckPreviousRolloutIsOver(const Rollout& rollout) {
  if (rollout.id() == 0 || (HasEnded(rollout) && rollout.is_idle())) return absl::OkStatus();
  if (HasEnded(rollout)) {
    return absl::UnavailableError(fmt::format(
        "rollout {} is cancelled, but some of its hosts are still returning to service; see "
        "'cutover rollout status'",
        rollout.id()));
  }
  return absl::FailedPreconditionError(
      fmt::format("rollout {} covers other hosts and has not ended; wait for it, or run 'cutover "
                  "rollout cancel'",
                  rollout.id()));
}

absl::Status Resume(RolloutSnapshot& snapshot, const v1::RolloutSettings& settings) {
  Rollout& rollout = snapshot.rollout;
  CUTOVER_RETURN_IF_ERROR(CheckIsOpen(snapshot));
  if (rollout.state() == v1::ROLLOUT_STATE_STOPPED || IsContinuable(snapshot)) Retry(rollout);
  if (HasEnded(rollout))
    return absl::FailedPreconditionError(fmt::format("rollout {} has ended", rollout.id()));
  rollout.set_state(v1::ROLLOUT_STATE_RUNNING);
  rollout.clear_detail();
  return MergeSettings(settings, rollout);
}

absl::Status ApplyAction(RolloutSnapshot& snapshot, const Update& request, int64_t now_unix_ms) {
  Rollout& rollout = snapshot.rollout;
  if (request.action() == Update::ACTION_RESUME) return Resume(snapshot, request.settings());
  if (request.settings().ByteSizeLong() > 0)
    return absl::InvalidArgumentError("settings is set; expected none without ACTION_RESUME");
  // Only the interruption of a rollout cannot wait for a recovery.
  if (rollout.state() != v1::ROLLOUT_STATE_RUNNING && rollout.state() != v1::ROLLOUT_STATE_PAUSED)
    CUTOVER_RETURN_IF_ERROR(CheckIsOpen(snapshot));
  switch (request.action()) {
    case Update::ACTION_PAUSE:
      if (rollout.state() == v1::ROLLOUT_STATE_RUNNING) rollout.set_state(v1::ROLLOUT_STATE_PAUSED);
      // A repeated start continues neither a paused rollout nor this one.
      if (rollout.state() == v1::ROLLOUT_STATE_STOPPED) rollout.set_needs_resume(true);
      return absl::OkStatus();
    case Update::ACTION_CANCEL:
      rollout.set_is_closed(true);
      if (HasEnded(rollout)) return absl::OkStatus();
      rollout.set_state(v1::ROLLOUT_STATE_CANCELLED);
      rollout.set_end_unix_ms(now_unix_ms);
      rollout.clear_detail();
      rollout.clear_is_idle();
      return absl::OkStatus();
    case Update::ACTION_ACKNOWLEDGE:
      if (HasEnded(rollout)) rollout.clear_is_awaited();
      return absl::OkStatus();
    default:
      return absl::InvalidArgumentError(
          fmt::format("action {} is unknown", static_cast<int>(request.action())));
  }
}

// A host shows its next state only once it is back in service.
v1::RolloutHostState GetPublicState(const records::RolloutMember& member) {
  if (!member.is_leaving()) return member.state();
  return member.state() == v1::ROLLOUT_HOST_STATE_PATCHED ? v1::ROLLOUT_HOST_STATE_PATCHING
                                                          : v1::ROLLOUT_HOST_STATE_DRAINING;
}

// After the canaries, the hosts pass in waves of max_unavailable.
void EstimateRemainingTime(int64_t now_unix_ms, v1::RolloutStatus& status) {
  int64_t patched_count = 0;
  int64_t patched_ms = 0;
  for (const v1::RolloutHostStatus& host : status.hosts()) {
    if (host.state() != v1::ROLLOUT_HOST_STATE_PATCHED) continue;
    ++patched_count;
    patched_ms += host.times().end_unix_ms() - host.times().draining_unix_ms();
  }
  if (patched_count == 0 || status.state() != v1::ROLLOUT_STATE_RUNNING) return;
  const int64_t host_ms = std::max<int64_t>(patched_ms / patched_count, 0);
  int64_t total_ms = 0;
  int64_t longest_ms = 0;
  for (const v1::RolloutHostStatus& host : status.hosts()) {
    if (host.times().end_unix_ms() != 0) continue;
    const int64_t start_unix_ms = host.times().draining_unix_ms();
    const int64_t left_ms =
        start_unix_ms == 0 ? host_ms : std::max<int64_t>(start_unix_ms + host_ms - now_unix_ms, 0);
    total_ms += left_ms;
    longest_ms = std::max(longest_ms, left_ms);
  }
  status.set_estimated_remaining_ms(
      std::max<int64_t>(status.soak_end_unix_ms() - now_unix_ms, 0) +
      std::max(longest_ms, total_ms / std::max(status.settings().max_unavailable(), 1U)));
}

}  // namespace

absl::StatusOr<Rollout> CreateRollout(const RolloutSnapshot& snapshot,
                                      const v1::StartRolloutRequest& request, int64_t now_unix_ms) {
  if (!HasValidSelection(request)) {
    return absl::InvalidArgumentError("expected either is_whole_fleet, or some hosts or racks");
  }
  Rollout rollout;
  rollout.set_format_version(kRecordFormatVersion);
  rollout.set_id(snapshot.rollout.id() + 1);
  rollout.set_state(v1::ROLLOUT_STATE_RUNNING);
  rollout.set_is_awaited(request.is_awaited());
  rollout.set_start_unix_ms(now_unix_ms);
  rollout.set_directory_generation(snapshot.fleet.GetGeneration().id);
  rollout.set_fleet_host_count(std::ranges::count_if(
      snapshot.fleet.hosts, [](const auto& entry) { return !entry.second.IsRemoved(); }));
  SetSelection(request, rollout);
  v1::RolloutSettings& settings = *rollout.mutable_settings();
  settings.set_max_unavailable(
      std::max(rollout.fleet_host_count() / kHostsPerDefaultUnavailableHost, 1U));
  settings.set_canary_count(1);
  settings.set_reboot_timeout_ms(kDefaultRebootTimeout / 1ms);
  settings.set_is_restart_only(false);
  settings.set_is_manual(false);
  CUTOVER_RETURN_IF_ERROR(MergeSettings(request.settings(), rollout));
  CUTOVER_RETURN_IF_ERROR(CheckIsOpen(snapshot));
  CUTOVER_RETURN_IF_ERROR(CheckSelection(snapshot.fleet, rollout));
  return rollout;
}

bool IsJoinable(const RolloutSnapshot& snapshot, const v1::StartRolloutRequest& request,
                int64_t now_unix_ms) {
  const Rollout& rollout = snapshot.rollout;
  Rollout requested;
  SetSelection(request, requested);
  if (rollout.id() == 0 || rollout.is_closed() || !HasValidSelection(request) ||
      !std::ranges::equal(rollout.hosts(), requested.hosts()) ||
      !std::ranges::equal(rollout.racks(), requested.racks())) {
    return false;
  }
  return !HasEnded(rollout) || ((rollout.is_awaited() || HasUnpatchedHost(snapshot)) &&
                                now_unix_ms < rollout.end_unix_ms() + (kJoinPeriod / 1ms));
}

absl::StatusOr<v1::StartRolloutResponse> StartOrJoinRollout(
    RolloutSnapshot& snapshot, const v1::StartRolloutRequest& request,
    const std::vector<v1::RolloutLostVm>& lost_vms, int64_t now_unix_ms) {
  v1::StartRolloutResponse response;
  response.set_was_joined(IsJoinable(snapshot, request, now_unix_ms));
  if (response.was_joined()) {
    CUTOVER_RETURN_IF_ERROR(JoinRollout(snapshot, request));
  } else {
    absl::StatusOr<Rollout> rollout = CreateRollout(snapshot, request, now_unix_ms);
    if (!rollout.ok()) return rollout.status();
    CUTOVER_RETURN_IF_ERROR(CheckPreviousRolloutIsOver(snapshot.rollout));
    if (lost_vms.size() > kMaxEarlierLostVms) {
      return absl::FailedPreconditionError(
          fmt::format("the fleet has {} lost VMs, and the limit is {}; destroy them first",
                      FormatCount(lost_vms.size()), FormatCount(kMaxEarlierLostVms)));
    }
    for (const v1::RolloutLostVm& vm : lost_vms) rollout->add_known_lost_vm_ids(vm.id());
    std::ranges::sort(*rollout->mutable_known_lost_vm_ids());
    snapshot.rollout = *std::move(rollout);
  }
  response.set_id(snapshot.rollout.id());
  return response;
}

absl::StatusOr<v1::UpdateRolloutResponse> ApplyRolloutUpdate(RolloutSnapshot& snapshot,
                                                             const Update& request,
                                                             int64_t now_unix_ms) {
  CUTOVER_RETURN_IF_ERROR(CheckRolloutExists(snapshot));
  if (request.id() != 0 && request.id() != snapshot.rollout.id()) {
    CUTOVER_RETURN_IF_ERROR(CheckIsOpen(snapshot));
    return absl::FailedPreconditionError(
        fmt::format("id is {}, but the latest rollout is {}", request.id(), snapshot.rollout.id()));
  }
  CUTOVER_RETURN_IF_ERROR(ApplyAction(snapshot, request, now_unix_ms));
  v1::UpdateRolloutResponse response;
  response.set_id(snapshot.rollout.id());
  response.set_state(snapshot.rollout.state());
  return response;
}

absl::StatusOr<v1::RolloutStatus> DeriveRolloutStatus(const RolloutSnapshot& snapshot,
                                                      int64_t now_unix_ms) {
  CUTOVER_RETURN_IF_ERROR(CheckRolloutExists(snapshot));
  const Rollout& rollout = snapshot.rollout;
  v1::RolloutStatus status;
  status.set_id(rollout.id());
  status.set_state(rollout.state());
  status.set_detail(rollout.state() == v1::ROLLOUT_STATE_RUNNING ? snapshot.driver.wait_reason()
                                                                 : rollout.detail());
  *status.mutable_settings() = rollout.settings();
  status.set_start_unix_ms(rollout.start_unix_ms());
  status.set_end_unix_ms(rollout.end_unix_ms());
  *status.mutable_lost_vms() = rollout.lost_vms();
  status.set_driver(snapshot.driver.host());
  status.set_soak_start_unix_ms(rollout.soak_start_unix_ms());
  status.set_soak_end_unix_ms(rollout.soak_end_unix_ms());
  status.set_is_awaited(rollout.is_awaited());
  for (const auto& [name, member] : snapshot.ListMembers()) {
    const HostEntry& entry = snapshot.fleet.GetHost(name);
    v1::RolloutHostStatus& host = *status.add_hosts();
    host.set_name(name);
    host.set_state(GetPublicState(member));
    host.set_detail(member.detail());
    if (member.state() == v1::ROLLOUT_HOST_STATE_WAITING &&
        std::ranges::binary_search(rollout.excused_hosts(), name)) {
      host.set_detail("it is off, and will be skipped unless it returns");
    }
    if (entry.GetRack()) host.set_rack(*entry.GetRack());
    host.set_is_canary(member.is_canary());
    host.set_is_cordoned(entry.IsCordoned());
    *host.mutable_times() = member.times();
    if (entry.HasReported()) host.set_vm_count(entry.usage.vm_count());
  }
  EstimateRemainingTime(now_unix_ms, status);
  return status;
}

}  // namespace cutover

#include "drain/rollout/member_policy.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace cutover {
namespace {

// A host that still runs ends its own command at the reboot timeout, and reports the output.
constexpr Duration kCommandReportDelay = 3s;
constexpr uint32_t kMaxAbandonedDrains = 3;

std::string DescribeBlockedDrain(const HostEntry& host) {
  if (!host.report.stop_reason().empty()) return host.report.stop_reason();
  const v1::VmDrainStatus& vm = host.report.vms(0);
  return fmt::format("VM {}: {}", vm.name(), vm.wait_detail());
}

class MemberStep {
 public:
  MemberStep(const DrainSnapshot& fleet, const RolloutObservations& observations,
             records::RolloutMember& member, RolloutStep& step)
      : host_(fleet.GetHost(member.host())),
        generation_id_(fleet.GetGeneration().id),
        observations_(observations),
        member_(member),
        step_(step),
        rollout_(step.rollout) {}

  void Advance() {
    // Its records may be a backup's.
    if (!host_.IsRegistered() || host_.IsAwaited()) {
      if (member_.state() == v1::ROLLOUT_HOST_STATE_PATCHING) CheckRebootTimeout();
      return;
    }
    if (member_.is_leaving()) return ReturnToService();
    if (IsExpectedBack(member_) && HasRebooted() && IsCommandIncomplete()) {
      return SetState(
          v1::ROLLOUT_HOST_STATE_FAILED,
          "it rebooted, but maintenance.marker_file does not show that its command "
          "completed; the machine may have crashed or been shut down during the patch. A command "
          "that never exits must first run: echo done >>\"$CUTOVER_MARKER_FILE\"");
    }
    switch (member_.state()) {
      case v1::ROLLOUT_HOST_STATE_DRAINING:
        return AdvanceDraining();
      case v1::ROLLOUT_HOST_STATE_READY:
        return member_.has_command() ? AdvanceReadyWithCommand() : AdvanceReadyWithoutCommand();
      case v1::ROLLOUT_HOST_STATE_PATCHING:
        return AdvancePatching();
      case v1::ROLLOUT_HOST_STATE_PATCHED:
        return CheckPatchedHost();
      case v1::ROLLOUT_HOST_STATE_FAILED:
        return AdvanceFailed();
      case v1::ROLLOUT_HOST_STATE_SKIPPED:
        return AdvanceSkipped();
      default:
        return;
    }
  }

 private:
  uint64_t GetIncarnation() const { return host_.view.record.ref().incarnation(); }
  bool IsAnswering() const { return host_.HasReported() && !IsSilent(host_, observations_); }
  bool IsWindingDown() const {
    return rollout_.state() == v1::ROLLOUT_STATE_STOPPED || HasEnded(rollout_);
  }
  bool IsRetryRequested() const { return member_.retry_count() < rollout_.retry_count(); }
  bool HasRebooted() const { return cutover::HasRebooted(rollout_, member_, host_.view.record); }
  bool IsCommandIncomplete() const {
    return cutover::IsCommandIncomplete(member_, host_.view.record);
  }

  void SetState(v1::RolloutHostState state, std::string detail = "") {
    SetMemberState(member_, state, observations_.now_unix_ms, std::move(detail));
    member_.set_retry_count(rollout_.retry_count());
  }

  void Leave(v1::RolloutHostState state, std::string detail = "") {
    SetState(state, std::move(detail));
    member_.set_is_leaving(true);
    ReturnToService();
  }

  void ReturnToService() {
    if (HasRolloutCordon(host_) && !host_.IsClosedForPatch()) {
      step_.actions.uncordoned_hosts.push_back(member_.host());
    } else if (host_.IsInDrain(member_.drain_id()) && host_.IsDraining()) {
      step_.actions.cancelled_drain_ids.insert(member_.drain_id());
    } else if (host_.HasAppliedDirective() || IsDown(host_, observations_)) {
      member_.clear_is_leaving();
      member_.clear_drain_id();
    }
  }

  void YieldToOperator() {
    Leave(v1::ROLLOUT_HOST_STATE_WAITING);
    if (rollout_.state() != v1::ROLLOUT_STATE_RUNNING) return;
    rollout_.set_state(v1::ROLLOUT_STATE_PAUSED);
    rollout_.set_detail(
        fmt::format("another command has ended the drain of host {}", member_.host()));
  }

  void AdvanceDraining() {
    if (IsWindingDown() || IsDown(host_, observations_))
      return Leave(v1::ROLLOUT_HOST_STATE_WAITING);
    if (host_.HasReportedSafe()) {
      // Until then, a restore may have erased a patch of this host.
      if (IsAnswering() && rollout_.directory_generation() == generation_id_) BecomeReady();
      return;
    }
    const bool was_started =
        member_.has_drain_generation() && member_.drain_generation() == generation_id_;
    if (host_.directive.drain_ids().empty()) {
      if (was_started) return YieldToOperator();
      return step_.actions.drained_hosts.push_back(member_.host());
    }
    // Uncordoning ends the drain of any other host.
    if (!was_started && !HasRolloutCordon(host_))
      member_.set_drain_id(host_.directive.drain_ids(0));
    member_.set_drain_generation(generation_id_);
    if (!ShouldAbandonDrain()) return;
    member_.set_abandoned_drain_count(member_.abandoned_drain_count() + 1);
    Leave(member_.abandoned_drain_count() % kMaxAbandonedDrains == 0
              ? v1::ROLLOUT_HOST_STATE_SKIPPED
              : v1::ROLLOUT_HOST_STATE_WAITING,
          "its drain could not end: " + DescribeBlockedDrain(host_));
  }

  // Each host that returns brings room, and so does the first drain that is abandoned.
  bool ShouldAbandonDrain() const {
    const auto blocked = observations_.blocked_drains.find(member_.host());
    if (blocked == observations_.blocked_drains.end() || blocked->second < kNoRoomTimeout)
      return false;
    return !host_.report.stop_reason().empty() ||
           std::ranges::none_of(step_.members, [this](const auto& entry) {
             return IsInProgress(entry.second) &&
                    (entry.second.is_leaving() ||
                     !observations_.blocked_drains.contains(entry.first));
           });
  }

  void BecomeReady() {
    const records::HostRecord& record = host_.view.record;
    member_.set_has_command(record.has_maintenance_command() && !rollout_.settings().is_manual());
    SetState(v1::ROLLOUT_HOST_STATE_READY,
             member_.has_command()
                 ? ""
                 : "it runs no maintenance.command, and waits for someone to patch and reboot it");
    member_.set_boot_id(GetBootId(record));
    member_.set_incarnation(GetIncarnation());
    member_.set_drain_generation(generation_id_);
  }

  void AdvanceReadyWithCommand() {
    if (member_.drain_generation() != generation_id_) {
      // A running incarnation writes back its claim, which then outranks this record.
      if (GetIncarnation() == member_.incarnation() && !host_.view.is_fenced)
        return member_.set_drain_generation(generation_id_);
      return SetState(
          v1::ROLLOUT_HOST_STATE_FAILED,
          "it went down around a restore of etcd, so whether its command ran is unknown");
    }
    if (IsWindingDown() || IsDown(host_, observations_))
      return Leave(v1::ROLLOUT_HOST_STATE_WAITING);
    if (!host_.IsCordoned()) return YieldToOperator();
    if (GetIncarnation() != member_.incarnation() && host_.HasReportedSafe()) BecomeReady();
  }

  void AdvanceReadyWithoutCommand() {
    if (HasRebooted() || IsDown(host_, observations_))
      return SetState(v1::ROLLOUT_HOST_STATE_PATCHING);
    if (!host_.IsCordoned()) return YieldToOperator();
    if (HasEnded(rollout_)) {
      SetState(v1::ROLLOUT_HOST_STATE_SKIPPED,
               "it stays cordoned, since someone may be about to reboot it");
    }
  }

  bool HasReturned() const {
    return HasRebooted() && IsAnswering() &&
           (!host_.view.record.has_health_command() ||
            member_.healthy_incarnation() == GetIncarnation());
  }

  void BecomePatched() {
    member_.set_patched_incarnation(GetIncarnation());
    const bool keeps_cordon = host_.IsCordoned() && !HasRolloutCordon(host_);
    Leave(v1::ROLLOUT_HOST_STATE_PATCHED,
          keeps_cordon ? "it stays cordoned, as another command has asked" : "");
  }

  void AdvancePatching() {
    if (HasReturned()) return BecomePatched();
    if (!host_.IsCordoned()) step_.actions.drained_hosts.push_back(member_.host());
    // It was only cut off.
    if (!member_.has_command() && IsAnswering() && !HasRebooted() && host_.HasReportedSafe())
      return BecomeReady();
    CheckRebootTimeout();
  }

  void CheckRebootTimeout() {
    const Duration timeout = rollout_.settings().reboot_timeout_ms() * 1ms;
    const Duration age = (observations_.now_unix_ms - member_.times().patching_unix_ms()) * 1ms;
    if (age < timeout + (IsAnswering() ? kCommandReportDelay : 0s)) return;
    const char* cause = !IsAnswering()  ? "did not return"
                        : HasRebooted() ? "did not pass its health check"
                        : GetIncarnation() == member_.incarnation() ? "did not reboot"
                        : IsCommandIncomplete()
                            ? "restarted its daemon, and did not complete its command"
                            : "restarted its daemon (see --restart-only), but did not reboot";
    SetState(v1::ROLLOUT_HOST_STATE_FAILED,
             fmt::format("it {} within {}", cause, FormatDuration(timeout)));
    member_.set_may_return(true);
  }

  void CheckPatchedHost() {
    // An operator has emptied it, and may do anything with it.
    if (host_.IsCordoned() && (host_.usage.vm_count() == 0 || host_.IsRemoved()))
      return member_.set_patched_incarnation(GetIncarnation());
    if (rollout_.state() != v1::ROLLOUT_STATE_RUNNING) return;
    const bool has_restarted = GetIncarnation() > member_.patched_incarnation();
    if (!has_restarted && !IsDown(host_, observations_)) return;
    SetState(v1::ROLLOUT_HOST_STATE_FAILED,
             has_restarted ? "it restarted again after its patch" : "it went down after its patch");
    member_.set_is_unhealthy(true);
  }

  void AdvanceSkipped() {
    if (host_.IsCordoned() || host_.IsRemoved()) member_.clear_needs_cordon();
    if (member_.needs_cordon()) return step_.actions.drained_hosts.push_back(member_.host());
    if (IsRetryRequested()) SetState(v1::ROLLOUT_HOST_STATE_WAITING);
  }

  void AdvanceFailed() {
    if (member_.may_return() && HasReturned()) return BecomePatched();
    if (!IsRetryRequested() || !member_.is_failure_handled()) return;
    if (member_.is_unhealthy()) {
      // It has its patch, so it only needs to be healthy.
      member_.clear_is_unhealthy();
      member_.clear_healthy_incarnation();
      member_.set_may_return(true);
    } else if (!member_.may_return() || (IsAnswering() && !HasRebooted())) {
      SetState(v1::ROLLOUT_HOST_STATE_WAITING);
    }
    member_.set_retry_count(rollout_.retry_count());
  }

  const HostEntry& host_;
  GenerationId generation_id_;
  const RolloutObservations& observations_;
  records::RolloutMember& member_;
  RolloutStep& step_;
  records::RolloutRecord& rollout_;
};

}  // namespace

void AdvanceMember(const DrainSnapshot& fleet, const RolloutObservations& observations,
                   records::RolloutMember& member, RolloutStep& step) {
  MemberStep(fleet, observations, member, step).Advance();
}

bool IsSilent(const HostEntry& host, const RolloutObservations& observations) {
  return IsDown(host, observations, 0s);
}

bool IsDown(const HostEntry& host, const RolloutObservations& observations, Duration timeout) {
  const auto silent = observations.silent_hosts.find(host.view.record.ref().name());
  return host.view.is_fenced ||
         (silent != observations.silent_hosts.end() && silent->second >= timeout);
}

bool IsDrainBlocked(const HostEntry& host) {
  const auto& vms = host.report.vms();
  return host.IsDraining() && host.HasAppliedDirective() && !vms.empty() &&
         (!host.report.stop_reason().empty() ||
          std::ranges::count(vms, v1::WAIT_REASON_NO_DESTINATION,
                             &v1::VmDrainStatus::wait_reason) == vms.size());
}

}  // namespace cutover

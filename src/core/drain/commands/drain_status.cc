#include "drain/commands/drain_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "drain/commands/drain_client.h"
#include "drain/drain_settings.h"

namespace cutover {
namespace {

// A draining host reports every 2 s. The rest allows for clock skew.
constexpr int64_t kMaxReportAgeMs = 10'000;

// A drain takes the state of the first row that one of its hosts matches.
constexpr std::array<std::pair<v1::HostDrainState, v1::DrainState>, 7> kStatePrecedence = {{
    {v1::HOST_DRAIN_STATE_PENDING, v1::DRAIN_STATE_RUNNING},
    {v1::HOST_DRAIN_STATE_DRAINING, v1::DRAIN_STATE_RUNNING},
    {v1::HOST_DRAIN_STATE_UNREACHABLE, v1::DRAIN_STATE_RUNNING},
    {v1::HOST_DRAIN_STATE_PAUSED, v1::DRAIN_STATE_PAUSED},
    {v1::HOST_DRAIN_STATE_STOPPED, v1::DRAIN_STATE_STOPPED},
    {v1::HOST_DRAIN_STATE_DEADLINE_EXCEEDED, v1::DRAIN_STATE_DEADLINE_EXCEEDED},
    {v1::HOST_DRAIN_STATE_CANCELLED, v1::DRAIN_STATE_CANCELLED},
}};

// A later command that the host has not yet applied ends neither a pause nor a stop.
bool IsPauseApplied(const HostEntry& host) {
  const records::HostDirective& directive = host.directive;
  return directive.is_paused() &&
         host.HasApplied(directive.pause_generation() > directive.resume_generation()
                             ? directive.pause_generation()
                             : directive.generation());
}

v1::HostDrainState DeriveHostState(const HostEntry& host,
                                   const records::DrainRecord::Member& member,
                                   int64_t start_unix_ms, int64_t now_unix_ms) {
  if (IsDrained(host, member)) return v1::HOST_DRAIN_STATE_DRAINED;
  if (host.IsDead()) return v1::HOST_DRAIN_STATE_FENCED;
  if (!host.IsStopping()) {
    if (HasDeadlinePassed(host.directive.settings(), now_unix_ms))
      return v1::HOST_DRAIN_STATE_DEADLINE_EXCEEDED;
    if (IsPauseApplied(host)) return v1::HOST_DRAIN_STATE_PAUSED;
  }
  // A drained host is idle until the next command.
  if (host.HasReportedSafe()) start_unix_ms = member.start_unix_ms();
  if (now_unix_ms - std::max(host.report.write_unix_ms(), start_unix_ms) > kMaxReportAgeMs) {
    return v1::HOST_DRAIN_STATE_UNREACHABLE;
  }
  if (!host.report.stop_reason().empty() && host.HasApplied(host.directive.resume_generation())) {
    return v1::HOST_DRAIN_STATE_STOPPED;
  }
  return host.HasAppliedDirective() ? v1::HOST_DRAIN_STATE_DRAINING : v1::HOST_DRAIN_STATE_PENDING;
}

std::string DescribeHostState(const HostEntry& host, v1::HostDrainState state) {
  if (host.IsAwaited()) {
    return host.view.is_fenced ? "the host's fence counts once the directory has recovered"
                               : "the host has not reported since etcd was restarted or restored; "
                                 "if it is dead, restart or fence it";
  }
  switch (state) {
    case v1::HOST_DRAIN_STATE_PENDING:
      return "the host has not yet confirmed the latest command";
    case v1::HOST_DRAIN_STATE_UNREACHABLE:
      if (host.HasReportedSafe()) {
        return "the host was drained, but has not confirmed that to this command; if it is off, "
               "start or fence it";
      }
      return "the host does not report; if 'cutover host list' shows that it answers, check etcd, "
             "and if it is dead, restart or fence it";
    case v1::HOST_DRAIN_STATE_STOPPED:
      return host.report.stop_reason();
    case v1::HOST_DRAIN_STATE_FENCED:
      return fmt::format("the host is fenced, and last reported {} VMs", host.usage.vm_count());
    case v1::HOST_DRAIN_STATE_DRAINING:
      if (host.report.vms().empty()) {
        const std::string& hold_reason = host.report.witness_hold_reason();
        return hold_reason.empty() ? "waiting for the directory and for peers to fence"
                                   : hold_reason;
      }
      return host.IsStopping() ? "the host was asked to stop, and exits once it is empty" : "";
    default:
      return "";
  }
}

// Keeps the counts of finished work, since the host is no longer working.
void ClearRemainingWork(v1::HostDrainStatus& status) {
  v1::DrainProgress& progress = *status.mutable_progress();
  progress.clear_in_flight_count();
  progress.clear_estimated_remaining_ms();
  if (status.state() == v1::HOST_DRAIN_STATE_CANCELLED) return;
  progress.clear_remaining_vm_count();
  progress.clear_remaining_bytes();
  progress.set_estimated_remaining_ms(0);
}

// Version 0.6.0 reports only its progress, which omits the pages that it sends again.
uint64_t GetBytesPerSecond(const records::HostReport& report) {
  if (report.has_bytes_per_second()) return report.bytes_per_second();
  uint64_t rate = 0;
  for (const v1::Transfer& transfer : report.transfers())
    rate = std::max(rate, transfer.bytes_per_second());
  return rate;
}

// A stopping host may exceed the drain's limit, which only its report shows.
uint64_t GetBandwidthLimit(const HostEntry& host) {
  if (host.HasAppliedDirective() && host.report.has_bandwidth_limit_bytes_per_second())
    return host.report.bandwidth_limit_bytes_per_second();
  return GetLowerLimit(host.usage.bandwidth_bytes_per_second(),
                       host.directive.settings().bandwidth_bytes_per_second());
}

// A host without an estimate is blocked or silent, or has not started.
void SetStraggler(v1::DrainStatus& status) {
  const auto straggler = std::ranges::max_element(status.hosts(), {}, [](const auto& host) {
    const v1::DrainProgress& progress = host.progress();
    const bool has_left = host.safe_to_reboot() || host.state() == v1::HOST_DRAIN_STATE_CANCELLED ||
                          host.state() == v1::HOST_DRAIN_STATE_DRAINED ||
                          host.state() == v1::HOST_DRAIN_STATE_FENCED;
    return std::tuple(
        !has_left,
        host.state() != v1::HOST_DRAIN_STATE_DRAINING || !progress.has_estimated_remaining_ms(),
        progress.estimated_remaining_ms(), progress.remaining_bytes());
  });
  if (status.state() == v1::DRAIN_STATE_RUNNING) status.set_straggler(straggler->name());
}

v1::HostDrainStatus DeriveHostStatus(const records::DrainRecord::Member& member,
                                     const HostEntry& host, const records::DrainRecord& drain,
                                     int64_t now_unix_ms, bool include_vms) {
  v1::HostDrainStatus status;
  status.set_name(member.host());
  status.set_safe_to_reboot(host.IsSafeToReboot() && host.HasConfirmed(member.start_generation()));
  if (member.final_state() != v1::HOST_DRAIN_STATE_UNSPECIFIED) {
    status.set_state(member.final_state());
    status.set_is_confirmed(true);
    *status.mutable_progress() = member.final_progress();
    ClearRemainingWork(status);
    return status;
  }
  // The directive lacks the id during a change that takes several transactions or reads.
  status.set_state(host.IsInDrain(drain.id())
                       ? DeriveHostState(host, member, drain.start_unix_ms(), now_unix_ms)
                       : v1::HOST_DRAIN_STATE_PENDING);
  status.set_detail(
      host.IsInDrain(drain.id()) || host.IsAwaited()
          ? DescribeHostState(host, status.state())
          : "a command for this drain has not finished; if it was interrupted, repeat it");
  status.set_is_confirmed(host.IsInDrain(drain.id()) &&
                          (status.safe_to_reboot() || host.HasAppliedDirective()));
  if (host.IsInDrain(drain.id())) {
    const v1::DrainSettings settings = FillDefaults(host.directive.settings());
    *status.mutable_settings() = host.IsStopping() ? AdaptToShutdown(settings) : settings;
    status.set_bandwidth_limit_bytes_per_second(GetBandwidthLimit(host));
  }
  *status.mutable_progress() = host.GetProgress(drain.id(), member);
  if (status.state() == v1::HOST_DRAIN_STATE_DRAINING) {
    *status.mutable_transfers() = host.report.transfers();
    status.set_bytes_per_second(GetBytesPerSecond(host.report));
  }
  if (host.IsSafeToReboot()) {
    ClearRemainingWork(status);
  } else if (include_vms) {
    *status.mutable_vms() = host.report.vms();
  }
  return status;
}

v1::DrainState DeriveDrainState(const v1::DrainStatus& status) {
  for (const auto& [host_state, drain_state] : kStatePrecedence) {
    if (std::ranges::count(status.hosts(), host_state, &v1::HostDrainStatus::state) > 0) {
      return drain_state;
    }
  }
  return v1::DRAIN_STATE_COMPLETED;
}

// The drain has ended for such a host, but the host may still be moving VMs.
void MarkUnconfirmedCancellations(const DrainSnapshot& snapshot, const records::DrainRecord& drain,
                                  v1::DrainStatus& status) {
  for (int index = 0; index < drain.members_size(); ++index) {
    if (!IsCancellationPending(snapshot, drain.members(index))) continue;
    status.mutable_hosts(index)->set_state(v1::HOST_DRAIN_STATE_PENDING);
    status.mutable_hosts(index)->set_is_confirmed(false);
    status.mutable_hosts(index)->set_detail("the host has not yet confirmed the cancellation");
  }
}

// A host that has finished keeps the settings of whichever drain it was last in.
void SetSettings(v1::DrainStatus& status) {
  for (const bool includes_finished : {false, true}) {
    for (const v1::HostDrainStatus& host : status.hosts()) {
      if (!host.has_settings() || (host.safe_to_reboot() && !includes_finished)) continue;
      *status.mutable_settings() = host.settings();
      return;
    }
  }
}

// As HostEntry::HasConfirmed, but the report may be of an earlier generation of the directory.
bool HadConfirmed(const HostEntry& host, const records::DrainRecord::Member& member) {
  return host.usage.directive_generation() >= member.start_generation() ||
         (host.usage.is_stopping() && host.HadReportedSafe());
}

template <typename Predicate>
bool HasCompletedWithHost(const DrainSnapshot& snapshot, const DrainEntry& drain,
                          const Predicate& predicate) {
  return drain.record.result().state() == v1::DRAIN_STATE_COMPLETED &&
         std::ranges::any_of(drain.record.members(), [&](const auto& member) {
           return member.final_state() == v1::HOST_DRAIN_STATE_UNSPECIFIED &&
                  predicate(snapshot.GetHost(member.host()), member);
         });
}

}  // namespace

bool IsDrained(const HostEntry& host, const records::DrainRecord::Member& member) {
  return host.HasReportedSafe() && host.HasConfirmed(member.start_generation());
}

bool WasDrained(const HostEntry& host, const records::DrainRecord::Member& member) {
  return host.HadReportedSafe() && (host.view.is_fenced || HadConfirmed(host, member));
}

bool HasFinished(const HostEntry& host, const records::DrainRecord::Member& member) {
  return WasDrained(host, member) || (host.view.is_fenced && !host.IsRecordOutdated());
}

bool IsResultUnconfirmed(const DrainSnapshot& snapshot, const DrainEntry& drain) {
  return HasCompletedWithHost(snapshot, drain, [](const HostEntry& host, const auto& member) {
    return host.IsRegistered() && !HadConfirmed(host, member) && !HasFinished(host, member);
  });
}

bool IsResultOutdated(const DrainSnapshot& snapshot, const DrainEntry& drain) {
  return HasCompletedWithHost(snapshot, drain, [&](const HostEntry& host, const auto& /*member*/) {
    return host.IsInDrain(drain.record.id()) && (host.HasReported() || host.IsRecordOutdated()) &&
           host.usage.used_bytes() > 0;
  });
}

bool WillMissDeadline(const v1::HostDrainStatus& host, int64_t now_unix_ms) {
  const auto remaining_ms = static_cast<int64_t>(host.progress().estimated_remaining_ms());
  return !host.safe_to_reboot() && HasDeadlinePassed(host.settings(), now_unix_ms + remaining_ms);
}

v1::DrainProgress SumProgress(const v1::DrainStatus& status) {
  v1::DrainProgress sum;
  sum.set_estimated_remaining_ms(0);
  for (const v1::HostDrainStatus& host : status.hosts()) {
    const v1::DrainProgress& part = host.progress();
    sum.set_moved_vm_count(sum.moved_vm_count() + part.moved_vm_count());
    sum.set_remaining_vm_count(sum.remaining_vm_count() + part.remaining_vm_count());
    sum.set_lost_vm_count(sum.lost_vm_count() + part.lost_vm_count());
    sum.set_in_flight_count(sum.in_flight_count() + part.in_flight_count());
    sum.set_failed_attempt_count(sum.failed_attempt_count() + part.failed_attempt_count());
    sum.set_moved_bytes(sum.moved_bytes() + part.moved_bytes());
    sum.set_remaining_bytes(sum.remaining_bytes() + part.remaining_bytes());
    if (sum.has_estimated_remaining_ms() && part.has_estimated_remaining_ms()) {
      sum.set_estimated_remaining_ms(
          std::max(sum.estimated_remaining_ms(), part.estimated_remaining_ms()));
    } else {
      sum.clear_estimated_remaining_ms();
    }
  }
  return sum;
}

bool IsCancellationPending(const DrainSnapshot& snapshot,
                           const records::DrainRecord::Member& member) {
  return member.final_state() == v1::HOST_DRAIN_STATE_CANCELLED &&
         snapshot.GetHost(member.host()).IsBehind(member.final_generation());
}

v1::DrainStatus DeriveDrainStatus(const DrainSnapshot& snapshot, const DrainEntry& drain,
                                  int64_t now_unix_ms, bool include_vms) {
  v1::DrainStatus status;
  status.set_id(drain.record.id());
  status.set_start_unix_ms(drain.record.start_unix_ms());
  status.set_may_lack_hosts(drain.record.may_lack_hosts());
  for (const records::DrainRecord::Member& member : drain.record.members()) {
    const HostEntry& host = snapshot.GetHost(member.host());
    *status.add_hosts() = DeriveHostStatus(member, host, drain.record, now_unix_ms, include_vms);
  }
  SetSettings(status);
  *status.mutable_progress() = SumProgress(status);
  status.set_state(DeriveDrainState(status));
  SetStraggler(status);
  MarkUnconfirmedCancellations(snapshot, drain.record, status);
  status.set_will_miss_deadline(status.state() == v1::DRAIN_STATE_RUNNING &&
                                std::ranges::any_of(status.hosts(), [&](const auto& host) {
                                  return WillMissDeadline(host, now_unix_ms);
                                }));
  return status;
}

bool HasValidResult(const DrainSnapshot& snapshot, const DrainEntry& drain) {
  return drain.record.has_result() && !IsResultUnconfirmed(snapshot, drain) &&
         !IsResultOutdated(snapshot, drain);
}

bool IsActive(const DrainSnapshot& snapshot, const DrainEntry& drain, int64_t now_unix_ms) {
  return !HasValidResult(snapshot, drain) &&
         !IsFinal(DeriveDrainStatus(snapshot, drain, now_unix_ms, false).state());
}

absl::StatusOr<std::vector<uint64_t>> SelectDrains(const DrainSnapshot& snapshot, uint64_t id,
                                                   int64_t now_unix_ms) {
  if (snapshot.drains.contains(id)) return std::vector{id};
  if (id != 0) return absl::NotFoundError(fmt::format("no drain has id {}", id));
  std::vector<uint64_t> ids;
  for (const auto& [drain_id, drain] : snapshot.drains) {
    if (drain.IsOpen() && IsActive(snapshot, drain, now_unix_ms)) ids.push_back(drain_id);
  }
  return ids;
}

bool IsFinal(v1::DrainState state) {
  return state == v1::DRAIN_STATE_COMPLETED || state == v1::DRAIN_STATE_CANCELLED;
}

bool HasEnded(const v1::DrainStatus& status) {
  return status.state() != v1::DRAIN_STATE_RUNNING && status.state() != v1::DRAIN_STATE_PAUSED;
}

}  // namespace cutover

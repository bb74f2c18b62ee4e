#include "cli/drain_run.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "base/check.h"
#include "cli/drain_output.h"
#include "cli/drain_progress.h"
#include "cli/output.h"
#include "client/confirmed_command.h"
#include "client/host_operations.h"
#include "daemon/wall_clock.h"
#include "drain/commands/drain_client.h"
#include "drain/drain_settings.h"

namespace cutover {
namespace {

constexpr Duration kFirstPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 200ms;
constexpr Duration kMaxSlowPollInterval = 1s;

v1::GetDrainsRequest CreatePollRequest(uint64_t id) {
  v1::GetDrainsRequest request;
  request.set_id(id);
  request.set_include_vms(true);
  request.set_defer_loss_check(true);
  return request;
}

// After a restore of the directory, another drain may get the id.
struct DrainIdentity {
  uint64_t id = 0;
  int64_t start_unix_ms = 0;
};

DrainIdentity IdentifyDrain(const v1::StartDrainResponse& started) {
  return {started.id(), started.start_unix_ms()};
}

// Sleeps for `interval`, reads the drain's status, and sets the next interval.
absl::StatusOr<v1::DrainStatus> PollDrain(ClusterClient& client, const DrainIdentity& drain,
                                          Duration& interval, bool includes_vms = false) {
  std::this_thread::sleep_for(interval);
  v1::GetDrainsRequest request = CreatePollRequest(drain.id);
  request.set_keep_losses_unread(true);
  request.set_include_vms(includes_vms);
  const TimePoint start_time = GetSteadyTime();
  const auto list = client.CallAnyHost<v1::DrainList>(request);
  // A large drain's status is costly, and a slow answer may mean that etcd is overloaded.
  interval = std::max(std::min(interval * 5 / 4, kMaxPollInterval),
                      std::min(GetSteadyTime() - start_time, kMaxSlowPollInterval));
  if (IsOverload(list.status())) return absl::UnavailableError(list.status().message());
  if (list.ok() ? list->drains(0).start_unix_ms() != drain.start_unix_ms
                : absl::IsNotFound(list.status())) {
    return absl::AbortedError(fmt::format(
        "the directory no longer has drain {}, as after a restore; drain the hosts again",
        drain.id));
  }
  // The drain is recorded, and goes on.
  if (!list.ok()) return ConvertRefusalToUnknown(list.status());
  return list->drains(0);
}

// Outlasts an outage of the directory or of any host, but not the deadline.
absl::StatusOr<v1::DrainStatus> WaitForDrain(ClusterClient& client, DrainIdentity drain,
                                             v1::DrainSettings settings) {
  DrainProgressDisplay display;
  Duration interval = kFirstPollInterval;
  while (true) {
    absl::StatusOr<v1::DrainStatus> status =
        PollDrain(client, drain, interval, /*includes_vms=*/true);
    if (!status.ok()) {
      if (!IsRetryable(status.status()) || HasDeadlinePassed(settings, GetUnixMilliseconds())) {
        return DescribeCommandError(status.status());
      }
      display.PrintOnce(
          fmt::format("still waiting; no status: {}", std::string(status.status().message())));
      continue;
    }
    settings = status->settings();
    display.Show(*status);
    if (!HasEnded(*status)) continue;
    display.Clear();
    return status;
  }
}

absl::Status WaitForConfirmation(ClusterClient& client, DrainIdentity drain) {
  const TimePoint deadline = GetSteadyTime() + kHostConfirmationTimeout;
  Duration interval = kFirstPollInterval;
  while (true) {
    const absl::StatusOr<v1::DrainStatus> status = PollDrain(client, drain, interval);
    if (!status.ok()) return status.status();
    std::vector<std::string> names;
    for (const v1::HostDrainStatus& host : status->hosts()) {
      if (!host.is_confirmed()) names.push_back(host.name());
    }
    if (names.empty()) return absl::OkStatus();
    if (GetSteadyTime() >= deadline) {
      return absl::UnavailableError(fmt::format(
          "drain {0} is recorded, but not yet confirmed by {1}; see 'cutover drain status {0}'",
          drain.id, fmt::join(names, ", ")));
    }
  }
}

// Fails for a host that has returned to service. The others are restarting.
absl::StatusOr<std::vector<std::string>> ListRestartingHosts(ClusterClient& client,
                                                             const v1::DrainStatus& status) {
  std::vector<std::string> names;
  std::set<std::string> unsafe_names;
  for (const v1::HostDrainStatus& host : status.hosts()) {
    if (!host.safe_to_reboot()) unsafe_names.insert(host.name());
  }
  if (unsafe_names.empty()) return names;
  const auto list = client.CallAnyHost<v1::ListHostsReply>(v1::ListHostsRequest());
  if (!list.ok()) return DescribeCommandError(list.status());
  for (const v1::HostStatus& host : list->hosts()) {
    if (!unsafe_names.contains(host.info().name()) || host.info().is_fenced()) continue;
    if (!host.is_cordoned() || host.reserved_bytes() > 0) {
      return absl::AbortedError(
          fmt::format("drain {} emptied host {}, but it has been uncordoned since, and is not safe "
                      "to reboot; drain it again",
                      status.id(), host.info().name()));
    }
    names.push_back(host.info().name());
  }
  return names;
}

// A drain keeps a host as drained, whatever is done with the host afterwards.
absl::Status WaitUntilHostsAreSafe(ClusterClient& client, absl::StatusOr<v1::DrainStatus> status) {
  const TimePoint deadline = GetSteadyTime() + kHostConfirmationTimeout;
  Duration interval = kFirstPollInterval;
  const DrainIdentity drain{.id = status->id(), .start_unix_ms = status->start_unix_ms()};
  for (; status.ok(); status = PollDrain(client, drain, interval)) {
    const absl::StatusOr<std::vector<std::string>> names = ListRestartingHosts(client, *status);
    if (!names.ok() || names->empty()) return names.status();
    if (GetSteadyTime() >= deadline) {
      return absl::UnavailableError(
          fmt::format("drain {} has completed, but {} no longer shows as safe to reboot",
                      status->id(), fmt::join(*names, ", ")));
    }
  }
  return DescribeCommandError(status.status());
}

// The status is from the directory, which a restore may have made wrong. A host that does not
// answer may be rebooting.
absl::Status CheckAnsweringHostsAreEmpty(ClusterClient& client, const v1::ListHostsReply& fleet,
                                         const v1::DrainStatus& status) {
  std::vector<HostReport> hosts;
  for (const v1::HostStatus& host : fleet.hosts()) {
    if (std::ranges::binary_search(status.hosts(), host.info().name(), {},
                                   &v1::HostDrainStatus::name))
      hosts.push_back({.status = host});
  }
  // The fence may be from a backup too.
  for (HostReport& host : hosts) host.status.mutable_info()->clear_is_fenced();
  QueryHosts(client, {}, hosts, kShortHostSilenceTimeout);
  for (const HostReport& host : hosts) {
    if (!host.is_reachable || (host.status.is_cordoned() && host.status.reserved_bytes() == 0))
      continue;
    return absl::AbortedError(fmt::format(
        "drain {} has completed, but host {} answers that it is {} and has {} VMs; drain it again",
        status.id(), host.status.info().name(),
        host.status.is_cordoned() ? "cordoned" : "uncordoned", host.status.vm_count()));
  }
  return absl::OkStatus();
}

// A drain has the hosts that its racks had at its start. A later one may have taken their VMs.
// A recovering directory lists such a host, since the drain waits until its VMs are claimed.
absl::Status CheckRacksHaveNoNewHost(ClusterClient& client, const v1::StartDrainRequest& request,
                                     const v1::DrainStatus& status) {
  if (request.racks().empty()) return absl::OkStatus();
  const auto hosts = SelectHosts(client, {.racks = {request.racks().begin(), request.racks().end()},
                                          .accepts_partial_racks = true});
  if (!hosts.ok()) return DescribeCommandError(hosts.status());
  for (const HostReport& host : *hosts) {
    const v1::HostInfo& info = host.status.info();
    if (info.is_fenced() ||
        std::ranges::binary_search(status.hosts(), info.name(), {}, &v1::HostDrainStatus::name))
      continue;
    return absl::AbortedError(fmt::format(
        "host {} joined rack {} during drain {}, and may hold VMs; drain the rack again",
        info.name(), info.rack(), status.id()));
  }
  return absl::OkStatus();
}

absl::Status CreateLossError(const v1::DrainStatus& status) {
  std::map<std::string, int> counts;
  for (const v1::LostVm& vm : status.lost_vms()) ++counts[vm.host()];
  std::vector<std::string> parts;
  parts.reserve(counts.size());
  for (const auto& [host, count] : counts) parts.push_back(fmt::format("{} on {}", count, host));
  if (const int64_t unlisted_count =
          int64_t{status.progress().lost_vm_count()} - status.lost_vms_size();
      unlisted_count > 0) {
    parts.push_back(fmt::format("and {} more", unlisted_count));
  }
  return absl::DataLossError(
      fmt::format("VMs were lost with a host that was fenced or restarted: {}; 'cutover vm list "
                  "--state lost' shows them",
                  fmt::join(parts, ", ")));
}

absl::StatusOr<int> DecideExitStatus(ClusterClient& client, const v1::StartDrainRequest& request,
                                     const v1::ListHostsReply& fleet,
                                     const v1::DrainStatus& status) {
  if (!status.lost_vms().empty()) return CreateLossError(status);
  if (status.state() == v1::DRAIN_STATE_COMPLETED) {
    if (!status.is_loss_checked()) {
      return absl::UnavailableError(
          fmt::format("drain {} has completed, but whether it lost VMs is unknown", status.id()));
    }
    CUTOVER_RETURN_IF_ERROR(WaitUntilHostsAreSafe(client, status));
    CUTOVER_RETURN_IF_ERROR(CheckAnsweringHostsAreEmpty(client, fleet, status));
    CUTOVER_RETURN_IF_ERROR(CheckRacksHaveNoNewHost(client, request, status));
    return kExitSuccess;
  }
  return absl::AbortedError(
      status.state() == v1::DRAIN_STATE_CANCELLED
          ? fmt::format("drain {} was cancelled before every host was drained", status.id())
          : fmt::format("drain {0} has not finished; continue it with 'cutover drain resume {0}'",
                        status.id()));
}

std::string DescribeStart(const v1::StartDrainResponse& started) {
  return fmt::format("{} drain {}", started.was_joined() ? "joined" : "started", started.id());
}

void WarnOfBlockers(const v1::StartDrainResponse& started) {
  if (started.blocked_vm_count() == 0) return;
  const v1::PlannedMove& blocker = started.first_blocker();
  std::cerr << fmt::format(
      "warning: the drain does not fit: {} VMs on {} hosts have no destination, and wait until "
      "there is room. VM {} on {}: {}\n",
      started.blocked_vm_count(), started.blocked_host_count(), blocker.vm(), blocker.source(),
      blocker.reason());
}

}  // namespace

absl::StatusOr<int> RunDrainToEnd(ClusterClient& client, const v1::StartDrainRequest& request,
                                  bool is_json) {
  const auto initial_hosts = client.CallAnyHost<v1::ListHostsReply>(v1::ListHostsRequest());
  if (!initial_hosts.ok()) return initial_hosts.status();
  const auto started = client.SendCommand<v1::StartDrainResponse>(request);
  if (!started.ok()) return started.status();
  std::cerr << DescribeStart(*started) + "; it continues if this command is interrupted\n";
  WarnOfBlockers(*started);
  absl::StatusOr<v1::DrainStatus> status =
      WaitForDrain(client, IdentifyDrain(*started), request.settings());
  if (!status.ok()) return status.status();
  if (is_json) {
    PrintJson(ConvertToJson(*status));
  } else {
    PrintStatus(*status);
  }
  // This marks the losses as read. If it fails, the next `drain` reports them again.
  if (!status->lost_vms().empty() && std::cout.flush())
    client.CallAnyHost<v1::DrainList>(CreatePollRequest(status->id())).IgnoreError();
  return DecideExitStatus(client, request, *initial_hosts, *status);
}

absl::StatusOr<int> RunDetachedDrain(ClusterClient& client, const v1::StartDrainRequest& request,
                                     bool is_json) {
  const auto started = client.SendCommand<v1::StartDrainResponse>(request);
  if (!started.ok()) return started.status();
  WarnOfBlockers(*started);
  if (started->may_lack_hosts()) std::cerr << kIncompleteRacksWarning << '\n';
  if (const absl::Status status = WaitForConfirmation(client, IdentifyDrain(*started));
      !status.ok())
    return DescribeCommandError(status);
  if (is_json) {
    nlohmann::ordered_json object = {{"id", started->id()}, {"was_joined", started->was_joined()}};
    if (started->blocked_vm_count() > 0) object["blocked_vm_count"] = started->blocked_vm_count();
    if (started->may_lack_hosts()) object["may_lack_hosts"] = true;
    PrintJson(object);
  } else {
    std::cout << DescribeStart(*started) << '\n';
  }
  return kExitSuccess;
}

}  // namespace cutover

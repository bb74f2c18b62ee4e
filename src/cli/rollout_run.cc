#include "cli/rollout_run.h"

#include <fmt/format.h>

#include <algorithm>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <thread>

#include "cli/output.h"
#include "cli/rollout_output.h"
#include "client/confirmed_command.h"
#include "directory/records/names.h"
#include "rpc/enum_names.h"

namespace cutover {
namespace {

// A status reads every host, so the interval grows with the rollout.
constexpr Duration kMinPollInterval = 200ms;
constexpr Duration kPollIntervalPerHost = 2ms;
// The hosts write the rollout back within this time after a restore of the directory.
constexpr Duration kMissingRolloutTimeout = 30s;
// How long a stopped rollout may take to return the hosts that it was draining.
constexpr Duration kWindDownTimeout = 20s;

bool HasEnded(const v1::RolloutStatus& status) {
  return status.state() == v1::ROLLOUT_STATE_COMPLETED ||
         status.state() == v1::ROLLOUT_STATE_CANCELLED;
}

// Prints each change to standard error, as a log of the rollout.
class ProgressLog {
 public:
  void Show(const v1::RolloutStatus& status) {
    bool has_ended_host = false;
    for (const v1::RolloutHostStatus& host : status.hosts()) {
      if (std::exchange(states_[host.name()], host.state()) == host.state()) continue;
      has_ended_host |= host.times().end_unix_ms() != 0;
      std::cerr << fmt::format("{} is {}{}{}\n", host.name(), GetEnumName(host.state()),
                               host.detail().empty() ? "" : ": ", host.detail());
    }
    // The caller prints the summary of one that has ended.
    if ((std::exchange(state_, status.state()) != status.state() || has_ended_host) &&
        !HasEnded(status))
      std::cerr << FormatSummary(status) + '\n';
    ShowNotice(status.detail());
  }

  void ShowNotice(const std::string& notice) {
    if (std::exchange(notice_, notice) != notice && !notice.empty()) std::cerr << notice + '\n';
  }

 private:
  std::map<std::string, v1::RolloutHostState> states_;
  v1::RolloutState state_ = v1::ROLLOUT_STATE_RUNNING;
  std::string notice_;
};

absl::StatusOr<v1::RolloutStatus> WaitForRollout(ClusterClient& client, uint64_t id) {
  ProgressLog log;
  Duration interval = kMinPollInterval;
  TimePoint missing_deadline = kNever;
  TimePoint wind_down_deadline = kNever;
  for (;; std::this_thread::sleep_for(interval)) {
    absl::StatusOr<v1::RolloutStatus> status =
        client.CallAnyHost<v1::RolloutStatus>(v1::GetRolloutRequest());
    if (status.ok() ? status->id() < id : absl::IsNotFound(status.status())) {
      missing_deadline = std::min(missing_deadline, GetSteadyTime() + kMissingRolloutTimeout);
      if (GetSteadyTime() < missing_deadline) continue;
      return absl::AbortedError(fmt::format(
          "the directory no longer has rollout {}, as after a restore while every host was down",
          id));
    }
    missing_deadline = kNever;
    if (!status.ok()) {
      if (!IsRetryable(status.status()) && !IsOverload(status.status()) &&
          !absl::IsUnimplemented(status.status()))
        return ConvertRefusalToUnknown(status.status());
      log.ShowNotice("still waiting; no status: " + std::string(status.status().message()));
      continue;
    }
    if (status->id() > id) {
      return absl::AbortedError(fmt::format(
          "rollout {} has ended, and rollout {} has replaced its result", id, status->id()));
    }
    log.Show(*status);
    interval = std::max<Duration>(kMinPollInterval, status->hosts_size() * kPollIntervalPerHost);
    if (!HasEnded(*status) && status->state() != v1::ROLLOUT_STATE_STOPPED) {
      wind_down_deadline = kNever;
      continue;
    }
    wind_down_deadline = std::min(wind_down_deadline, GetSteadyTime() + kWindDownTimeout);
    const bool is_draining = std::ranges::count(status->hosts(), v1::ROLLOUT_HOST_STATE_DRAINING,
                                                &v1::RolloutHostStatus::state) > 0;
    if (!is_draining || GetSteadyTime() >= wind_down_deadline) return status;
  }
}

absl::Status CheckResult(const v1::RolloutStatus& status) {
  if (status.state() == v1::ROLLOUT_STATE_STOPPED) {
    return absl::AbortedError(
        fmt::format("rollout {} has stopped: {}; fix the cause, and run 'cutover rollout resume'",
                    status.id(), status.detail()));
  }
  std::set<std::string> names;
  for (const v1::RolloutLostVm& vm : status.lost_vms()) names.insert(vm.name());
  if (!names.empty())
    return absl::DataLossError(
        fmt::format("VMs were lost during rollout {}: {}", status.id(), JoinNames(names)));
  if (status.state() == v1::ROLLOUT_STATE_CANCELLED)
    return absl::AbortedError(fmt::format("rollout {} was cancelled", status.id()));
  for (const v1::RolloutHostStatus& host : status.hosts()) {
    if (host.state() != v1::ROLLOUT_HOST_STATE_PATCHED) names.insert(host.name());
  }
  if (names.empty()) return absl::OkStatus();
  return absl::AbortedError(
      fmt::format("rollout {} has not patched {}; the same command tries only those again",
                  status.id(), JoinNames(names)));
}

}  // namespace

absl::StatusOr<int> RunRollout(ClusterClient& client, const v1::StartRolloutRequest& request,
                               bool is_json) {
  const auto started = SendConfirmedCommand<v1::StartRolloutResponse>(client, request);
  if (absl::IsUnimplemented(started.status())) {
    return absl::FailedPreconditionError(
        "no host in client.toml has version 0.7.0 or later, which rollouts need; upgrade one "
        "first");
  }
  if (!started.ok()) return started.status();
  const std::string description =
      fmt::format("{} rollout {}", started->was_joined() ? "joined" : "started", started->id());
  if (!request.is_awaited()) {
    if (is_json) {
      PrintJson({{"id", started->id()}, {"was_joined", started->was_joined()}});
    } else {
      std::cout << description << '\n';
    }
    return kExitSuccess;
  }
  std::cerr << description + "; it continues if this command is interrupted\n";
  const absl::StatusOr<v1::RolloutStatus> status = WaitForRollout(client, started->id());
  if (!status.ok()) return status.status();
  is_json ? PrintJson(ConvertToJson(*status)) : PrintStatus(*status);
  AcknowledgeResult(client, *status);
  if (const absl::Status result = CheckResult(*status); !result.ok()) return result;
  return kExitSuccess;
}

void AcknowledgeResult(ClusterClient& client, const v1::RolloutStatus& status) {
  if (!HasEnded(status) || !status.is_awaited() || !std::cout.flush()) return;
  v1::UpdateRolloutRequest request;
  request.set_id(status.id());
  request.set_action(v1::UpdateRolloutRequest::ACTION_ACKNOWLEDGE);
  client.SendCommand<v1::UpdateRolloutResponse>(request).IgnoreError();
}

}  // namespace cutover

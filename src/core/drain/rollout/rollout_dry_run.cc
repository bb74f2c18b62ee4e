#include "drain/rollout/rollout_dry_run.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <memory>
#include <utility>
#include <vector>

#include "drain/commands/drain_client.h"
#include "drain/rollout/rollout_edits.h"
#include "drain/rollout/rollout_estimate.h"

namespace cutover {
namespace {

// Each drain's plan reads the fleet, so the number of plans times the fleet's hosts is bounded.
constexpr size_t kMaxPlannedHostReads = 16'384;
constexpr Duration kProbeInterval = 100ms;
constexpr uint64_t kMaxExpectedRebootMs = std::chrono::hours(7 * 24) / 1ms;

class DryRun {
 public:
  DryRun(const DrainEnvironment& environment, v1::StartRolloutRequest request, Duration timeout,
         ResultCallback<v1::RolloutPlan> done)
      : environment_(environment),
        request_(std::move(request)),
        done_(std::move(done)),
        drains_(DrainClient::Create(environment, timeout)),
        liveness_(environment.timers, environment.probe_host,
                  environment.requester.value_or(HostRef()).name),
        step_(ReadRolloutSnapshot(environment.store, timeout,
                                  std::bind_front(&DryRun::OnSnapshot, this))) {}

 private:
  void OnSnapshot(absl::StatusOr<RolloutSnapshot> snapshot) {
    if (!snapshot.ok()) return Finish(snapshot.status());
    if (request_.expected_reboot_ms() > kMaxExpectedRebootMs) {
      return Finish(absl::InvalidArgumentError(fmt::format(
          "expected_reboot_ms is {}; expected at most 7 days", request_.expected_reboot_ms())));
    }
    snapshot_ = *std::move(snapshot);
    reboot_duration_ = request_.expected_reboot_ms() != 0
                           ? Duration(request_.expected_reboot_ms() * 1ms)
                           : EstimateRebootDuration(snapshot_);
    const int64_t now_unix_ms = environment_.get_unix_ms();
    const auto rollout = CreateRollout(snapshot_, request_, now_unix_ms);
    if (!rollout.ok()) return Finish(rollout.status());
    if (IsJoinable(snapshot_, request_, now_unix_ms)) {
      snapshot_.rollout.mutable_settings()->MergeFrom(request_.settings());
    } else {
      snapshot_.rollout = *rollout;
    }
    ProbeFleet();
  }

  void ProbeFleet() {
    liveness_.ProbeFleet(snapshot_.fleet, {}, [this] { OnProbed(); });
  }

  void OnProbed() {
    const SilentHosts silent_hosts = liveness_.ListSilentHosts();
    if (std::ranges::any_of(silent_hosts, [](const auto& entry) { return entry.second == 0s; })) {
      // Some hosts have not been probed, or their probes have not ended.
      step_ = environment_.store.Schedule(kProbeInterval, [this] { ProbeFleet(); });
      return;
    }
    plan_ = EstimateRollout(snapshot_, silent_hosts, reboot_duration_);
    // The first hosts must fit as the fleet is now, and the last ones are the fullest.
    const auto& steps = plan_.steps();
    const int count =
        static_cast<int>(std::max<size_t>(kMaxPlannedHostReads / snapshot_.fleet.hosts.size(), 2));
    for (int index = 0; index < steps.size(); ++index) {
      if (index < count / 2 || index >= steps.size() - (count / 2))
        unplanned_names_.push_back(steps[index].host());
    }
    PlanNextHost();
  }

  void PlanNextHost() {
    if (unplanned_names_.empty()) return FinishPlan();
    v1::StartDrainRequest request;
    request.add_hosts(unplanned_names_.back());
    unplanned_names_.pop_back();
    drains_->PlanDrain(request, [this](const absl::StatusOr<v1::DrainPlan>& plan) {
      if (!plan.ok()) return Finish(plan.status());
      has_fitting_host_ |=
          plan->blockers().empty() && !snapshot_.fleet.GetHost(plan->hosts(0)).IsCordoned();
      if (!plan->blockers().empty()) blockers_.push_back(plan->blockers(0));
      PlanNextHost();
    });
  }

  // A host that has been patched is empty, which solves a lack of memory on the others.
  void FinishPlan() {
    for (const v1::PlannedMove& move : blockers_) {
      if (has_fitting_host_ && absl::StrContains(move.reason(), "too little memory")) continue;
      v1::RolloutPlan::Omission& blocker = *plan_.add_blockers();
      blocker.set_host(move.source());
      blocker.set_reason(fmt::format("VM {}: {}", move.vm(), move.reason()));
    }
    plan_.set_fits(plan_.blockers().empty());
    Finish(std::move(plan_));
  }

  // The callback may destroy this object.
  void Finish(absl::StatusOr<v1::RolloutPlan> plan) {
    std::exchange(done_, nullptr)(std::move(plan));
  }

  DrainEnvironment environment_;
  v1::StartRolloutRequest request_;
  ResultCallback<v1::RolloutPlan> done_;
  std::unique_ptr<DrainClient> drains_;
  HostLiveness liveness_;
  RolloutSnapshot snapshot_;
  Duration reboot_duration_{};
  v1::RolloutPlan plan_;
  std::vector<std::string> unplanned_names_;
  std::vector<v1::PlannedMove> blockers_;
  bool has_fitting_host_ = false;
  RequestHandle step_;
};

}  // namespace

RequestHandle RunRolloutDryRun(const DrainEnvironment& environment,
                               const v1::StartRolloutRequest& request, Duration timeout,
                               ResultCallback<v1::RolloutPlan> done) {
  return std::make_shared<DryRun>(environment, request, timeout, std::move(done));
}

}  // namespace cutover

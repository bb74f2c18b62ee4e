#include "drain/rollout/rollout_dry_run.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "drain/commands/drain_operation.h"
#include "drain/rollout/rollout_edits.h"
#include "drain/rollout/rollout_estimate.h"
#include "drain/scheduler/candidate_fleet.h"
#include "drain/scheduler/candidate_racks.h"
#include "drain/scheduler/drain_planner.h"

namespace cutover {
namespace {

// Each drain's plan ranks the fleet, so the number of plans times the fleet's hosts is bounded.
constexpr size_t kMaxRankedHostCount = 16'384;
constexpr Duration kProbeInterval = 100ms;
constexpr uint64_t kMaxExpectedRebootMs = std::chrono::hours(7 * 24) / 1ms;

// Returns true if first fit finds a host for each VM of `host`, and leaves `placement` as it was.
bool FitsByFirstFit(const HostEntry& host, Placement& placement) {
  const std::vector<PlacementSource> sources = {ListWaitingVms(host)};
  if (sources.front().vms.size() < host.report.progress().remaining_vm_count()) return false;
  std::vector<Placement::Move> moves = CreatePlacement(sources, {}, {}).moves;
  const bool fits = std::ranges::all_of(moves, [&](Placement::Move& move) {
    const auto found = std::ranges::find_if(placement.candidates, [&](const Candidate& candidate) {
      return candidate.host.name != host.view.record.ref().name() &&
             placement.CanHold(candidate, *move.vm);
    });
    if (found == placement.candidates.end()) return false;
    placement.Assign(move, found - placement.candidates.begin());
    return true;
  });
  for (Placement::Move& move : moves) placement.Assign(move, std::nullopt);
  return fits;
}

class DryRun {
 public:
  DryRun(const DrainEnvironment& environment, v1::StartRolloutRequest request, Duration timeout,
         ResultCallback<v1::RolloutPlan> done)
      : environment_(environment),
        request_(std::move(request)),
        done_(std::move(done)),
        timeout_(timeout),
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
        static_cast<int>(std::max<size_t>(kMaxRankedHostCount / snapshot_.fleet.hosts.size(), 2));
    for (int index = 0; index < steps.size(); ++index) {
      if (index < count / 2 || index >= steps.size() - (count / 2))
        planned_names_.insert(steps[index].host());
    }
    for (const auto& [name, silence] : silent_hosts)
      snapshot_.fleet.hosts.at(name).is_reachable = false;
    step_ = ExtendSnapshot(environment_.store, std::move(snapshot_.fleet),
                           {std::bind_front(&DryRun::QuerySources, this),
                            std::bind_front(&DryRun::QueryResidents, this)},
                           timeout_, std::bind_front(&DryRun::FinishPlan, this));
  }

  SnapshotQuery QuerySources(const DrainSnapshot& fleet) const {
    SnapshotQuery query;
    for (const auto& [name, host] : fleet.hosts) {
      if (host.IsDraining() || planned_names_.contains(name)) query.AddReportWithVms(name);
    }
    return query;
  }

  // A drain's plan copies every group of the fleet, so only hosts that are in doubt get one.
  void RemoveFittingHosts(const DrainSnapshot& fleet) {
    Placement placement = CreatePlacement({}, ListCandidates(fleet), {});
    SetRackGroups(fleet, placement.candidates);
    std::erase_if(planned_names_, [&](const std::string& name) {
      const HostEntry& host = fleet.GetHost(name);
      const bool fits = FitsByFirstFit(host, placement);
      has_fitting_host_ |= fits && !host.IsCordoned();
      return fits;
    });
  }

  SnapshotQuery QueryResidents(const DrainSnapshot& fleet) {
    RemoveFittingHosts(fleet);
    std::set<std::string> names;
    for (const std::string& name : planned_names_) {
      const DrainPlanner planner(fleet, {name}, {name}, {});
      for (const std::string& other : ListHostsToMakeRoomOn(fleet, planner.GetPlacement()))
        names.insert(other);
    }
    SnapshotQuery query;
    for (const std::string& name : names) query.AddReportWithVms(name);
    return query;
  }

  // A host that has been patched is empty, which solves a lack of memory on the others.
  void FinishPlan(const absl::StatusOr<DrainSnapshot>& fleet) {
    if (!fleet.ok()) return Finish(fleet.status());
    std::vector<v1::PlannedMove> blockers;
    for (const std::string& name : planned_names_) {
      const v1::DrainPlan plan = DrainPlanner(*fleet, {name}, {name}, {}).DescribePlan();
      has_fitting_host_ |= plan.fits() && !fleet->GetHost(name).IsCordoned();
      if (!plan.fits()) blockers.push_back(plan.blockers(0));
    }
    for (const v1::PlannedMove& move : blockers) {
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
  Duration timeout_;
  HostLiveness liveness_;
  RolloutSnapshot snapshot_;
  Duration reboot_duration_{};
  v1::RolloutPlan plan_;
  std::set<std::string> planned_names_;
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

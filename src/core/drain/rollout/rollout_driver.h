#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "directory/records/fleet_directory.h"
#include "drain/commands/drain_client.h"
#include "drain/rollout/final_rebalance.h"
#include "drain/rollout/member_watcher.h"
#include "drain/rollout/rollout_policy.h"

namespace cutover {

struct RolloutDriverOptions {
  RelocationRunner run_relocations;
  // Takes RolloutStep::wait_reason.
  std::function<void(const std::string&)> on_wait_reason;
  // Runs if no other host answers this one, which is then the likelier one to be cut off. It may
  // destroy the driver.
  std::function<void()> on_isolated;
};

// Repeats one step of the rollout: it reads the records, probes the hosts, applies the policy,
// writes what has changed in one transaction, and issues the drains and uncordons. A step follows
// each change of a host in progress. Any host may replace it at any point. It belongs to the thread
// of `environment`, whose `requester` is its host.
class RolloutDriver {
 public:
  RolloutDriver(const DrainEnvironment& environment, RolloutDriverOptions options);

 private:
  void ScheduleStep(Duration delay);
  void OnMemberChange();
  void StartStep();
  void OnSnapshot(absl::StatusOr<RolloutSnapshot> snapshot);
  // Returns false if the directory has every record that this driver has seen.
  bool RestoreMembers();
  void CheckLosses();
  void OnVmList(const std::vector<VmView>& vms);
  void UpdateObservations();
  void Decide();
  void PlanCandidates();
  void OnPlan(const v1::DrainPlan& plan);
  void WriteStep();
  Transaction CreateTransaction() const;
  void AddMemberWrite(const records::RolloutMember& member, Transaction& transaction) const;
  void RunNextAction();

  // A command that is refused if anyone has changed its hosts since the step began.
  template <typename Request>
  Request BindToStep(Request request) const;

  DrainEnvironment environment_;
  RolloutDriverOptions options_;
  HostRef self_;
  std::unique_ptr<DrainClient> drains_;
  FleetDirectory directory_;
  HostLiveness liveness_;
  MemberWatcher watcher_{environment_.store.GetStore(), [this] { OnMemberChange(); }};

  // The newest copy of each member that it has seen.
  std::map<std::string, records::RolloutMember> known_members_;
  // True if it has driven in a generation in which no member was missing.
  bool knows_all_members_ = false;
  // The hosts at the last check for lost VMs: each one's incarnation, or 0 if it was fenced.
  std::map<std::string, uint64_t> checked_incarnations_;
  GenerationId checked_generation_ = 0;
  TimePoint vm_list_time_;
  std::map<std::string, TimePoint> blocked_times_;
  TimePoint unfit_time_ = kNever;
  TimePoint unfit_expiry_time_;
  std::optional<FinalRebalance> rebalance_;

  RolloutSnapshot snapshot_;
  RolloutObservations observations_;
  RolloutStep step_;
  TimePoint change_time_ = environment_.timers.Now();
  Duration next_step_delay_{};
  TimePoint step_start_time_ = environment_.timers.Now();
  // The earliest time for a step that a member's change starts. It is kNever during a step.
  TimePoint min_step_time_ = kNever;
  // A member has changed since the last step began.
  bool has_member_change_ = false;
  Timer step_timer_{environment_.timers, [this] { StartStep(); }};
  RequestHandle request_;
};

}  // namespace cutover

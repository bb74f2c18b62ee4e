#include "drain/rollout/rollout_driver.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "drain/rollout/member_policy.h"

namespace cutover {
namespace {

constexpr Duration kCallTimeout = 3s;
// No watch reports a host's silence or a timeout, so steps also repeat. A step reads every host, so
// that interval grows with the fleet. Reboots take minutes, so up to a limit it is also a small
// part of the time since the last change.
constexpr Duration kMinStepInterval = 100ms;
constexpr Duration kStepIntervalPerHost = 1ms;
constexpr int kIdleTimePerStepInterval = 40;
constexpr Duration kMaxIdleStepInterval = 2s;
constexpr size_t kMaxMemberWrites = kMaxTransactionOperations - 4;
// After this long, hosts that did not fit are planned again, since VMs may have been destroyed.
constexpr Duration kUnfitExpiry = 3s;
// The list of VMs is read again after this many steps if it matters, since VMs may be destroyed.
constexpr int kStepsPerVmList = 30;
// The hosts write their copies back within this time from the start of a generation.
constexpr Duration kWriteBackDelay = 2s;

uint64_t GetLiveIncarnation(const HostEntry& host) {
  return host.view.is_fenced ? 0 : host.view.record.ref().incarnation();
}

v1::StartDrainRequest CreateDrainRequest(const std::vector<std::string>& names) {
  v1::StartDrainRequest request;
  request.mutable_hosts()->Add(names.begin(), names.end());
  request.set_minimize_moves(true);
  request.set_is_for_rollout(true);
  return request;
}

}  // namespace

RolloutDriver::RolloutDriver(const DrainEnvironment& environment, RolloutDriverOptions options)
    : environment_(environment),
      options_(std::move(options)),
      self_(environment.requester.value()),
      drains_(DrainClient::Create(environment, kCallTimeout)),
      directory_(environment.store, self_, kCallTimeout),
      liveness_(environment.timers, environment.probe_host, self_.name) {
  observations_.driver_name = self_.name;
  ScheduleStep(0s);
}

void RolloutDriver::ScheduleStep(Duration delay) {
  const TimePoint now = environment_.timers.Now();
  // The changes of many hosts then share steps, and the directory is idle for half of the time.
  min_step_time_ = now + (now - step_start_time_);
  step_timer_.StartAfter(delay);
  if (has_member_change_) OnMemberChange();
}

void RolloutDriver::OnMemberChange() {
  has_member_change_ = true;
  if (min_step_time_ != kNever)
    step_timer_.StartNoLaterThan(std::max(min_step_time_, environment_.timers.Now()));
}

void RolloutDriver::StartStep() {
  step_start_time_ = environment_.timers.Now();
  min_step_time_ = kNever;
  has_member_change_ = false;
  request_ = ReadRolloutSnapshot(environment_.store, kCallTimeout,
                                 std::bind_front(&RolloutDriver::OnSnapshot, this));
}

void RolloutDriver::OnSnapshot(absl::StatusOr<RolloutSnapshot> snapshot) {
  if (snapshot.ok() && (snapshot->sequence_revision != snapshot_.sequence_revision ||
                        snapshot->rollout_revision != snapshot_.rollout_revision)) {
    change_time_ = environment_.timers.Now();
  }
  const Duration idle_duration = environment_.timers.Now() - change_time_;
  next_step_delay_ =
      std::max<Duration>(std::clamp<Duration>(idle_duration / kIdleTimePerStepInterval,
                                              kMinStepInterval, kMaxIdleStepInterval),
                         std::ssize(snapshot_.fleet.hosts) * kStepIntervalPerHost);
  if (!snapshot.ok()) {
    options_.on_wait_reason(std::string(snapshot.status().message()));
    return ScheduleStep(next_step_delay_);
  }
  snapshot_ = *std::move(snapshot);
  watcher_.SetSnapshot(snapshot_);
  if (RestoreMembers()) return;
  const Attachment attachment = environment_.store.GetStore().GetAttachment();
  const bool is_generation_new =
      !attachment.generation.is_open &&
      environment_.timers.Now() < attachment.start_time + kWriteBackDelay;
  if (is_generation_new || snapshot_.rollout.id() == 0 || snapshot_.rollout.is_idle())
    return ScheduleStep(next_step_delay_);
  knows_all_members_ |= snapshot_.rollout.directory_generation() == attachment.generation.id;
  CheckLosses();
}

bool RolloutDriver::RestoreMembers() {
  for (const auto& [name, member] : snapshot_.members) {
    if (records::RolloutMember& known = known_members_[name]; IsNewer(member, known))
      known = member;
  }
  Transaction transaction = CreateTransaction();
  size_t write_count = 0;
  for (const auto& [name, known] : known_members_) {
    const auto stored = snapshot_.members.find(name);
    if (stored != snapshot_.members.end() && !IsNewer(known, stored->second)) continue;
    AddMemberWrite(known, transaction);
    if (++write_count == kMaxMemberWrites) break;
  }
  if (write_count == 0) return false;
  request_ =
      environment_.store.Commit(std::move(transaction), kCallTimeout, [this](const auto& result) {
        ScheduleStep(result.ok() && result->succeeded ? 0s : next_step_delay_);
      });
  return true;
}

// Only the end of an incarnation loses a VM, and that of a host which the rollout has emptied
// does not. So most steps need not list the VMs.
void RolloutDriver::CheckLosses() {
  const Generation generation = snapshot_.fleet.GetGeneration();
  if (checked_generation_ != generation.id) observations_.is_loss_checked = false;
  std::set<std::string> urgent_names;
  for (const auto& [name, host] : snapshot_.fleet.hosts) {
    const auto found = snapshot_.members.find(name);
    const bool is_busy = found != snapshot_.members.end() && IsInProgress(found->second);
    if (is_busy) urgent_names.insert(name);
    const bool was_empty = is_busy && found->second.has_command() &&
                           found->second.state() == v1::ROLLOUT_HOST_STATE_PATCHING;
    const uint64_t incarnation = GetLiveIncarnation(host);
    if (std::exchange(checked_incarnations_[name], incarnation) != incarnation && !was_empty)
      observations_.is_loss_checked = false;
  }
  const auto probe_fleet = [this, urgent_names] {
    liveness_.ProbeFleet(snapshot_.fleet, urgent_names, [this] { Decide(); });
  };
  const bool is_list_old =
      step_.depends_on_vm_list &&
      environment_.timers.Now() >= vm_list_time_ + (kStepsPerVmList * next_step_delay_);
  if ((observations_.is_loss_checked && !is_list_old) || !generation.is_open) return probe_fleet();
  request_ =
      directory_.ListVms([this, probe_fleet](const absl::StatusOr<std::vector<VmView>>& vms) {
        if (vms.ok()) OnVmList(*vms);
        probe_fleet();
      });
}

void RolloutDriver::OnVmList(const std::vector<VmView>& vms) {
  checked_generation_ = snapshot_.fleet.GetGeneration().id;
  observations_.is_loss_checked = true;
  observations_.lost_vms = ListLostVms(vms);
  observations_.listed_vm_bytes = 0;
  vm_list_time_ = environment_.timers.Now();
  for (const VmView& vm : vms) {
    if (!vm.IsLost()) observations_.listed_vm_bytes += vm.record.spec().memory_bytes();
    if (vm.IsOrphaned() && environment_.on_orphaned_vm) environment_.on_orphaned_vm(vm);
    if (vm.IsUnknown() || (vm.IsOrphaned() && !vm.NeedsDecision()))
      observations_.is_loss_checked = false;
  }
}

void RolloutDriver::UpdateObservations() {
  const TimePoint now = environment_.timers.Now();
  observations_.now_unix_ms = environment_.get_unix_ms();
  observations_.silent_hosts = liveness_.ListSilentHosts();
  observations_.has_restored_members = knows_all_members_;
  observations_.is_rebalanced = rebalance_ && rebalance_->HasEnded();
  observations_.blocked_drains.clear();
  bool has_returning_host = false;
  for (const auto& [name, member] : snapshot_.members) {
    has_returning_host |= member.is_leaving();
    if (member.state() == v1::ROLLOUT_HOST_STATE_DRAINING &&
        IsDrainBlocked(snapshot_.fleet.GetHost(name))) {
      observations_.blocked_drains[name] =
          now - blocked_times_.try_emplace(name, now).first->second;
    } else {
      blocked_times_.erase(name);
    }
  }
  if (has_returning_host || (step_.lacks_room && now >= unfit_expiry_time_))
    observations_.unfit_hosts.clear();
  observations_.unfit_duration = unfit_time_ == kNever ? 0s : now - unfit_time_;
}

void RolloutDriver::Decide() {
  UpdateObservations();
  const auto is_answering = [this](const auto& entry) {
    return entry.first != self_.name && !IsSilent(entry.second, observations_);
  };
  const auto is_lately_down = [this](const auto& entry) {
    const auto member = snapshot_.members.find(entry.first);
    return entry.second >= kProbeTimeout &&
           !std::ranges::binary_search(snapshot_.rollout.excused_hosts(), entry.first) &&
           (member == snapshot_.members.end() || !IsExpectedBack(member->second));
  };
  if (std::ranges::none_of(snapshot_.fleet.hosts, is_answering) &&
      std::ranges::count_if(observations_.silent_hosts, is_lately_down) > 2) {
    return std::function(options_.on_isolated)();
  }
  step_ = DecideRolloutStep(snapshot_, observations_);
  if (step_.lacks_room) unfit_time_ = std::min(unfit_time_, environment_.timers.Now());
  options_.on_wait_reason(step_.wait_reason);
  PlanCandidates();
}

void RolloutDriver::PlanCandidates() {
  if (step_.candidates.empty()) return WriteStep();
  drains_->PlanDrain(CreateDrainRequest(step_.candidates), [this](const auto& plan) {
    if (plan.ok()) return OnPlan(*plan);
    options_.on_wait_reason(std::string(plan.status().message()));
    WriteStep();
  });
}

// Hosts that do not fit together may each fit alone, so only a plan for one host rules it out.
void RolloutDriver::OnPlan(const v1::DrainPlan& plan) {
  std::vector<std::string>& names = step_.candidates;
  if (plan.blockers().empty()) {
    StartMembers(names, observations_.now_unix_ms, step_);
    unfit_time_ = kNever;
    return WriteStep();
  }
  if (names.size() == 1) {
    const v1::PlannedMove& blocker = plan.blockers(0);
    observations_.unfit_hosts[names.front()] =
        fmt::format("VM {}: {}", blocker.vm(), blocker.reason());
    unfit_expiry_time_ = environment_.timers.Now() + kUnfitExpiry;
    return WriteStep();
  }
  const std::string first_name = names.front();
  std::erase_if(names, [&](const std::string& name) {
    return std::ranges::count(plan.blockers(), name, &v1::PlannedMove::source) > 0;
  });
  if (names.empty()) names = {first_name};
  PlanCandidates();
}

Transaction RolloutDriver::CreateTransaction() const {
  const std::string sequence_key(kRolloutSequenceKey);
  return {
      .compares = {Compare::RevisionEquals(sequence_key, snapshot_.sequence_revision),
                   Compare::RevisionEquals(std::string(kRolloutKey), snapshot_.rollout_revision),
                   RequireUnfenced(self_)},
      .on_success = {StoreOperation::Put(sequence_key, "")},
      .generation = snapshot_.fleet.GetGeneration().id};
}

void RolloutDriver::AddMemberWrite(const records::RolloutMember& member,
                                   Transaction& transaction) const {
  const std::string key = GetRolloutMemberKey(member.host());
  const auto revision = snapshot_.member_revisions.find(member.host());
  transaction.compares.push_back(Compare::RevisionEquals(
      key, revision == snapshot_.member_revisions.end() ? 0 : revision->second));
  transaction.on_success.push_back(StoreOperation::Put(key, member.SerializeAsString()));
}

// The rollout's record and the actions rest on all members, so a step that has too many changes
// for one transaction writes only some. A stop is always written, since its cause then counts as
// handled.
void RolloutDriver::WriteStep() {
  std::map<std::string, records::RolloutMember> stored = snapshot_.ListMembers();
  std::vector<records::RolloutMember> changes;
  for (const auto& [name, member] : step_.members) {
    if (member.SerializeAsString() == stored.at(name).SerializeAsString()) continue;
    changes.push_back(member);
    changes.back().set_version(member.version() + 1);
  }
  if (changes.size() > kMaxMemberWrites) {
    changes.resize(kMaxMemberWrites);
    step_.actions = {};
    if (step_.rollout.state() == snapshot_.rollout.state() || HasEnded(step_.rollout))
      step_.rollout = snapshot_.rollout;
    step_.rollout.clear_is_idle();
    step_.rollout.set_directory_generation(snapshot_.rollout.directory_generation());
  }
  Transaction transaction = CreateTransaction();
  for (const records::RolloutMember& member : changes) AddMemberWrite(member, transaction);
  if (step_.rollout.SerializeAsString() != snapshot_.rollout.SerializeAsString()) {
    step_.rollout.set_version(step_.rollout.version() + 1);
    transaction.on_success.push_back(
        StoreOperation::Put(std::string(kRolloutKey), step_.rollout.SerializeAsString()));
    // The next rollout then needs no takeover.
    if (step_.rollout.is_idle())
      transaction.on_success.push_back(StoreOperation::Delete(std::string(kRolloutDriverKey)));
  } else if (changes.empty()) {
    return RunNextAction();
  }
  request_ = environment_.store.Commit(std::move(transaction), kCallTimeout,
                                       [this, changes](const auto& result) {
                                         if (!result.ok() || !result->succeeded)
                                           return ScheduleStep(next_step_delay_);
                                         for (const records::RolloutMember& member : changes)
                                           known_members_[member.host()] = member;
                                         next_step_delay_ = 0s;
                                         RunNextAction();
                                       });
}

template <typename Request>
Request RolloutDriver::BindToStep(Request request) const {
  request.set_issue_revision(snapshot_.read_revision);
  request.set_issue_generation(snapshot_.fleet.GetGeneration().id);
  return request;
}

void RolloutDriver::RunNextAction() {
  const auto on_reply = [this](const auto& reply) {
    if (!reply.ok()) options_.on_wait_reason(std::string(reply.status().message()));
    RunNextAction();
  };
  RolloutActions& actions = step_.actions;
  if (!actions.uncordoned_hosts.empty()) {
    return drains_->SetCordon(
        BindToStep(CreateCordonRequest(std::exchange(actions.uncordoned_hosts, {}), false)),
        on_reply);
  }
  if (!actions.cancelled_drain_ids.empty()) {
    v1::UpdateDrainsRequest request;
    request.set_id(
        actions.cancelled_drain_ids.extract(actions.cancelled_drain_ids.begin()).value());
    request.set_action(v1::UpdateDrainsRequest::ACTION_CANCEL);
    return drains_->UpdateDrains(BindToStep(request), on_reply);
  }
  if (!actions.drained_hosts.empty()) {
    // A host that was cordoned before has a drain of its own, which can be cancelled alone.
    std::vector<std::string> names = std::exchange(actions.drained_hosts, {});
    const auto cordoned = std::ranges::find_if(
        names, [this](const auto& name) { return snapshot_.fleet.GetHost(name).IsCordoned(); });
    if (cordoned != names.end()) {
      std::vector<std::string> single_name = {*cordoned};
      names.erase(cordoned);
      actions.drained_hosts = std::exchange(names, std::move(single_name));
    }
    return drains_->StartDrain(BindToStep(CreateDrainRequest(names)), on_reply);
  }
  if (actions.needs_rebalance) {
    if (!rebalance_) rebalance_.emplace(environment_, options_.run_relocations);
    rebalance_->Advance(snapshot_, observations_.listed_vm_bytes);
  } else if (step_.rollout.state() != v1::ROLLOUT_STATE_RUNNING ||
             step_.rollout.phase() != records::RolloutRecord::REBALANCE) {
    rebalance_.reset();
  }
  ScheduleStep(next_step_delay_);
}

}  // namespace cutover

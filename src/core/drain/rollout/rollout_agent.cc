#include "drain/rollout/rollout_agent.h"

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

namespace cutover {
namespace {

constexpr Duration kCallTimeout = 3s;
constexpr Duration kRetryInterval = 250ms;
// The first of a fleet's replicas of the rollout's record writes after about this long.
constexpr Duration kWriteSpreadPerHost = 20ms;
constexpr Duration kMaxCanaryCheckInterval = 5s;
constexpr size_t kMaxCanaryVmCount = 4;

bool IsSamePatch(const records::RolloutMember& first, const records::RolloutMember& second) {
  return first.rollout_id() == second.rollout_id() && first.patch_count() == second.patch_count();
}

}  // namespace

RolloutAgent::RolloutAgent(records::HostRecord self, const DrainEnvironment& environment,
                           RolloutAgentOptions options)
    : self_(std::move(self)),
      environment_(environment),
      options_(std::move(options)),
      update_timer_(environment.timers, [this] { Update(); }),
      rollout_(
          environment.store, std::string(kRolloutKey),
          [this] { return rollout_.GetRecord().fleet_host_count() * kWriteSpreadPerHost; },
          [this] { update_timer_.StartAfter(0s); }) {}

void RolloutAgent::Update() {
  const records::RolloutRecord& rollout = rollout_.GetRecord();
  if (rollout.id() == 0) return;
  if (!member_) {
    member_.emplace(
        environment_.store, GetRolloutMemberKey(self_.ref().name()), [] { return Duration(); },
        [this] { update_timer_.StartAfter(0s); });
  }
  const records::RolloutMember& member = member_->GetRecord();
  UpdateElection();
  if (options_.on_change) options_.on_change(rollout, member);
  if (rollout.state() == v1::ROLLOUT_STATE_RUNNING && !rollout.canary_loads().empty() &&
      std::exchange(loaded_rollout_id_, rollout.id()) != rollout.id()) {
    for (const records::RolloutRecord::CanaryLoad& load : rollout.canary_loads()) {
      if (load.source() == self_.ref().name()) options_.load_canary(load.canary());
    }
  }
  if (task_ == nullptr && member.rollout_id() == rollout.id()) StartTask(rollout, member);
}

void RolloutAgent::StartTask(const records::RolloutRecord& rollout,
                             const records::RolloutMember& member) {
  const bool is_running = rollout.state() == v1::ROLLOUT_STATE_RUNNING;
  task_member_ = member;
  const bool is_same_incarnation = member.incarnation() == self_.ref().incarnation();
  if (member.state() == v1::ROLLOUT_HOST_STATE_READY) {
    if (is_running && member.has_command() && is_same_incarnation) ClaimPatch();
  } else if (claim_ && IsSamePatch(*claim_, member)) {
    claim_.reset();
    if (member.state() == v1::ROLLOUT_HOST_STATE_PATCHING) RunPatchCommand();
  } else if (!HasRebooted(rollout, member, self_)) {
    // The command of an earlier incarnation may still reboot the machine, and an uncordon or a
    // restore may have removed the cordon.
    if (member.state() == v1::ROLLOUT_HOST_STATE_PATCHING && member.has_command() &&
        !std::exchange(has_closed_admission_, true)) {
      options_.begin_shutdown();
    }
  } else if (IsExpectedBack(member)) {
    if (self_.has_health_command() && member.healthy_incarnation() != self_.ref().incarnation() &&
        !IsCommandIncomplete(member, self_)) {
      RunHealthCommand();
    }
  } else if (is_running && member.state() == v1::ROLLOUT_HOST_STATE_PATCHED &&
             rollout.phase() == records::RolloutRecord::SOAK) {
    CheckCanary();
  }
}

void RolloutAgent::UpdateElection() {
  if (rollout_.GetRecord().is_idle()) {
    driver_.reset();
    election_.reset();
    return;
  }
  if (!election_) {
    election_.emplace(environment_.store, HostRef::FromProto(self_.ref()),
                      rollout_.GetRecord().fleet_host_count(), [this] { UpdateDriver(); });
  }
  const records::RolloutMember& member = member_->GetRecord();
  const bool is_back = IsExpectedBack(member) && HasRebooted(rollout_.GetRecord(), member, self_);
  election_->SetReluctant(IsInProgress(member) && !is_back);
}

void RolloutAgent::UpdateDriver() {
  if (!election_->IsDriver()) return driver_.reset();
  driver_.emplace(
      environment_,
      RolloutDriverOptions{
          .run_relocations = options_.run_relocations,
          .on_wait_reason = [this](const auto& reason) { election_->SetWaitReason(reason); },
          .on_isolated = [this] { election_->Resign(); }});
}

// The command runs only once the directory shows this claim, so it runs at most once. A pause, or a
// driver that returns the host to service, makes the claim fail.
void RolloutAgent::ClaimPatch() {
  claim_ = task_member_;
  SetMemberState(*claim_, v1::ROLLOUT_HOST_STATE_PATCHING, environment_.get_unix_ms());
  claim_->set_version(claim_->version() + 1);
  const std::string key = GetRolloutMemberKey(self_.ref().name());
  task_ = environment_.store.Commit(
      {.compares = {rollout_.RequireRecord(), member_->RequireRecord(),
                    RequireUnfenced(HostRef::FromProto(self_.ref()))},
       .on_success = {StoreOperation::Put(key, claim_->SerializeAsString()),
                      StoreOperation::Get(key)},
       .on_failure = {StoreOperation::Get(key)}},
      kCallTimeout, [this](const absl::StatusOr<TransactionResult>& result) {
        if (result.ok()) member_->AddEntry(result->GetEntry(result->results.size() - 1));
        if (result.ok() && result->succeeded) return FinishTask();
        task_ = environment_.store.Schedule(kRetryInterval, [this] { FinishTask(); });
      });
}

void RolloutAgent::RunPatchCommand() {
  const auto fail = [this](const std::string& detail, bool may_return) {
    EditMember([=, this](records::RolloutMember& member) {
      if (!IsExpectedBack(member)) return;
      SetMemberState(member, v1::ROLLOUT_HOST_STATE_FAILED, environment_.get_unix_ms(), detail);
      member.set_may_return(may_return);
    });
  };
  has_closed_admission_ = true;
  task_ = std::make_shared<bool>();
  options_.close_admission([this, fail, weak_task = std::weak_ptr(task_)](bool is_closed) {
    if (weak_task.expired()) return;
    if (!is_closed)
      return fail("it was no longer safe to reboot, so its command did not run", false);
    RunCommand(MaintenanceRequest::Command::kPatch, [this, fail](const absl::Status& status) {
      if (status.ok()) return FinishTask();
      fail("maintenance.command " + std::string(status.message()), false);
    });
  });
}

void RolloutAgent::CheckCanary() {
  if (environment_.timers.Now() < next_canary_check_time_)
    return update_timer_.StartAt(next_canary_check_time_);
  const records::RolloutRecord& rollout = rollout_.GetRecord();
  const Duration soak = (rollout.soak_end_unix_ms() - rollout.soak_start_unix_ms()) * 1ms;
  next_canary_check_time_ =
      environment_.timers.Now() + std::clamp(soak / 4, kRetryInterval, kMaxCanaryCheckInterval);
  task_ = std::make_shared<bool>();
  options_.check_guests([this, weak_task = std::weak_ptr(task_)](const absl::Status& status) {
    if (weak_task.expired()) return;
    if (!status.ok()) return ReportUnhealthy(std::string(status.message()));
    self_.has_health_command() ? RunHealthCommand() : FinishTask();
  });
}

void RolloutAgent::RunHealthCommand() {
  RunCommand(MaintenanceRequest::Command::kCheckHealth, [this](const absl::Status& status) {
    if (!status.ok())
      return ReportUnhealthy("maintenance.health_command " + std::string(status.message()));
    EditMember([this](records::RolloutMember& member) {
      member.set_healthy_incarnation(self_.ref().incarnation());
    });
  });
}

void RolloutAgent::ReportUnhealthy(const std::string& detail) {
  EditMember([this, detail](records::RolloutMember& member) {
    if (member.is_unhealthy()) return;
    SetMemberState(member, v1::ROLLOUT_HOST_STATE_FAILED, environment_.get_unix_ms(), detail);
    member.set_is_unhealthy(true);
  });
}

void RolloutAgent::RunCommand(MaintenanceRequest::Command command, DirectoryStatusCallback done) {
  const v1::RolloutSettings& settings = rollout_.GetRecord().settings();
  task_ = options_.run_command({.command = command,
                                .rollout_id = task_member_.rollout_id(),
                                .is_restart_only = settings.is_restart_only(),
                                .timeout = settings.reboot_timeout_ms() * 1ms},
                               std::move(done));
}

void RolloutAgent::EditMember(const MemberEdit& edit) {
  const auto update = [this, edit](const std::optional<KeyValue>& entry) {
    member_->AddEntry(entry);
    records::RolloutMember member = member_->GetRecord();
    if (!IsSamePatch(member, task_member_)) return StoreClient::KeyUpdate::Keep();
    edit(member);
    if (member.SerializeAsString() == member_->GetRecord().SerializeAsString())
      return StoreClient::KeyUpdate::Keep();
    member.set_version(member.version() + 1);
    return StoreClient::KeyUpdate::Put(member.SerializeAsString());
  };
  task_ = environment_.store.UpdateKey(
      GetRolloutMemberKey(self_.ref().name()), {RequireUnfenced(HostRef::FromProto(self_.ref()))},
      update, kCallTimeout, [this, edit](const absl::StatusOr<std::optional<KeyValue>>& entry) {
        if (entry.ok()) {
          member_->AddEntry(*entry);
          return FinishTask();
        }
        task_ = environment_.store.Schedule(kRetryInterval, [this, edit] { EditMember(edit); });
      });
}

void RolloutAgent::FinishTask() {
  update_timer_.StartAfter(0s);
  task_ = nullptr;
}

void LoadCanary(const LocalVms& vms, DrainAgent& agent, const std::string& canary,
                const std::function<bool(VmId)>& has_ended) {
  std::vector<std::tuple<int32_t, uint64_t, VmId>> keys;
  for (const LocalVm& vm : vms.ListVms()) {
    if (vm.residency == Residency::kResident && !has_ended(VmId{vm.spec->id()}))
      keys.emplace_back(vm.spec->priority(), vm.spec->memory_bytes(), VmId{vm.spec->id()});
  }
  std::ranges::sort(keys);
  keys.resize(std::min((keys.size() + 3) / 4, kMaxCanaryVmCount));
  for (const auto& [priority, memory_bytes, vm] : keys)
    agent.MigrateVm({.vm = vm, .destination = canary}, [](const auto& /*summary*/) {});
}

}  // namespace cutover

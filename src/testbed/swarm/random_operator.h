#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "simulator/testbed.h"
#include "swarm/answer_checker.h"
#include "swarm/hedged_commands.h"
#include "swarm/plan.h"

namespace cutover::swarm {

// Migrates, cancels, drains and destroys at random, whatever state the VMs are in.
class RandomOperator {
 public:
  RandomOperator(simulator::Testbed& testbed, const Plan& plan, LossOracle& losses, uint64_t seed);

  void Start(std::vector<VmId> vms);
  // While it is idle, it does nothing at random times.
  void SetIdle(bool is_idle) { is_idle_ = is_idle; }
  // Also uncordons every host, which ends the drains.
  void Stop();
  // True once Stop has taken effect.
  bool IsIdle() const {
    return !is_uncordon_pending_ &&
           (!commands_ || (commands_->HaveAllCopiesEnded() && answers_->IsIdle()));
  }

  void OnMigrationEvent(const MigrationEvent& event) {
    if (answers_) answers_->OnMigrationEvent(event);
  }
  uint64_t GetAnswerCount() const { return answers_ ? answers_->GetAnswerCount() : 0; }

  // Schedules one action that involves `vm`. May be called from any event.
  void ScheduleActionOn(VmId vm);

  void StartDestroy(VmId vm);

 private:
  void ScheduleRandomAction();
  void PerformAction(VmId vm);
  void StartMigration(VmId vm, uint32_t destination);
  void SuspendMigrations(simulator::VirtualHost& host);
  void ScheduleRetirement();
  void StartDrain(uint32_t host_index);
  void ChangeDrains(uint32_t host_index);
  void SetCordon(const std::vector<std::string>& hosts, bool is_cordoned);
  void UncordonWhenIdle();
  VmId DrawVm() { return vms_[random_.DrawBelow(vms_.size())]; }
  uint32_t DrawOtherHost(const simulator::VirtualHost& host);

  simulator::Testbed& testbed_;
  simulator::World& world_;
  const Plan& plan_;
  LossOracle& losses_;
  Random random_;
  std::vector<VmId> vms_;
  std::vector<RequestHandle> retirements_;
  // Stands for the host that serves the commands. Null without them, or without restores.
  std::unique_ptr<AttachedStore> attached_store_;
  // Both are null if the hosts have no drain agents.
  std::unique_ptr<HedgedCommands> commands_;
  std::unique_ptr<AnswerChecker> answers_;
  bool is_uncordon_pending_ = false;
  std::optional<GenerationId> uncordon_generation_;
  bool is_idle_ = false;
  bool is_stopped_ = false;
};

// Runs `call` in the loop of `host`, if that is ready.
void PostToCore(simulator::VirtualHost& host, std::function<void(Host&)> call, Duration delay = {});

}  // namespace cutover::swarm

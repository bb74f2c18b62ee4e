#include "simulator/execution_checker.h"

namespace cutover::simulator {

void ExecutionChecker::OnVcpuStarted(const VirtualHost& host, VmId vm, Epoch epoch) {
  VmHistory& history = histories_[vm];
  if (history.running_host != nullptr && !history.running_host->IsDead()) {
    violations_.Add("P4: vm {} started on {} while it runs on {}", vm, host.GetName(),
                    history.running_host->GetName());
  }
  if (epoch < history.epoch) {
    violations_.Add("P4: vm {} started on {} at epoch {} after it ran at epoch {}", vm,
                    host.GetName(), epoch, history.epoch);
  }
  history.running_host = &host;
  history.epoch = epoch;
  if (history.home == nullptr) history.home = &host;
  if (epoch > history.successor_epoch) {
    history.successor = nullptr;
    history.has_successor_run = false;
  }
}

void ExecutionChecker::OnVcpuStopped(const VirtualHost& host, VmId vm) {
  VmHistory& history = histories_[vm];
  if (history.running_host == &host) history.running_host = nullptr;
}

void ExecutionChecker::OnMigrationEvent(const MigrationEvent& event,
                                        const VirtualHost* destination) {
  if (event.phase == MigrationPhase::kCut) {
    witnesses_[event.attempt].assign(event.witnesses.begin(), event.witnesses.end());
  }
  VmHistory& history = histories_[event.attempt.vm];
  if (event.attempt.epoch < history.epoch || destination == nullptr) return;
  switch (event.phase) {
    case MigrationPhase::kResumed:
      history.has_successor_run = true;
      [[fallthrough]];
    case MigrationPhase::kReady:
    case MigrationPhase::kCommitted:
      if (destination == history.home) break;
      history.successor = destination;
      history.successor_epoch = event.attempt.epoch;
      break;
    case MigrationPhase::kGateOpened:
      history.home = destination;
      history.successor = nullptr;
      history.has_successor_run = false;
      break;
    default:
      break;
  }
}

std::vector<HostRef> ExecutionChecker::GetWitnesses(AttemptId attempt) const {
  const auto entry = witnesses_.find(attempt);
  return entry == witnesses_.end() ? std::vector<HostRef>() : entry->second;
}

bool ExecutionChecker::MayBeLost(VmId vm) const {
  const auto entry = histories_.find(vm);
  if (entry == histories_.end()) return false;
  const VmHistory& history = entry->second;
  if (history.successor == nullptr) return history.home->IsDead();
  return history.successor->IsDead() && (history.has_successor_run || history.home->IsDead());
}

}  // namespace cutover::simulator

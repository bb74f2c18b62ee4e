#include "swarm/loss_oracle.h"

#include "directory/recovery/generation.h"

namespace cutover::swarm {

LossOracle::LossOracle(simulator::Testbed& testbed)
    : testbed_(testbed), world_(testbed.GetWorld()) {
  world_.SetGonePredicate([this](VmId vm) { return IsGone(vm); });
  Watch(std::string(kGenerationKey), [this] {
    world_.GetFabric().Trace(world_.GetDirectory().GetMachine(), "GENERATION {:016x} is {}",
                             ReadGeneration().id, ReadGeneration().is_open ? "open" : "recovering");
    if (generations_.insert(ReadGeneration().id).second) {
      generation_start_time_ = world_.Now();
      testbed_.RememberRecordedEpochs();
    }
    if (generation_hook_) generation_hook_();
    CheckVms();
  });
  for (uint32_t index = 0; index < world_.GetHostCount(); ++index) {
    Watch(GetHostKey(world_.GetHost(index).GetName()), [this] { CheckVms(); });
  }
}

void LossOracle::Watch(const std::string& key, const std::function<void()>& on_change) {
  world_.GetDirectory().Watch(key, [on_change](const auto& /*entry*/) {
    on_change();
    return true;
  });
}

void LossOracle::AddVm(VmId vm) {
  vms_.insert(vm);
  Watch(GetVmKey(vm), [this, vm] {
    const records::VmRecord record = world_.ReadVm(vm).value_or(VmView()).record;
    if (record.state() == records::VmRecord::COMMITTED || record.is_abort_decided()) {
      decided_attempts_.insert({vm, record.attempt_epoch()});
    }
    CheckVm(vm);
  });
}

Generation LossOracle::ReadGeneration() const {
  return DecodeGeneration(world_.GetDirectory().GetDatabase().Get(std::string(kGenerationKey)))
      .value();
}

std::optional<HostView> LossOracle::ReadHost(const simulator::VirtualHost& host) const {
  const auto entry = world_.GetDirectory().GetDatabase().Get(GetHostKey(host.GetName()));
  return entry ? std::optional(DecodeHost(*entry).value()) : std::nullopt;
}

bool LossOracle::HasRecovered() const {
  const Generation generation = ReadGeneration();
  if (!HasCurrentGeneration() || !generation.is_open) return false;
  for (uint32_t index = 0; index < world_.GetHostCount(); ++index) {
    const simulator::VirtualHost& host = world_.GetHost(index);
    if (host.IsDead()) continue;
    const records::HostRecord record = ReadHost(host).value_or(HostView()).record;
    if (!host.IsReady() || record.ref().incarnation() != host.GetRef().incarnation ||
        record.reported_generation() != generation.id) {
      return false;
    }
  }
  return true;
}

void LossOracle::CheckVms() {
  for (const VmId vm : vms_) CheckVm(vm);
}

void LossOracle::CheckVm(VmId vm) {
  if (IsGone(vm) || !HasCurrentGeneration()) return;
  const std::optional<VmView> view = world_.ReadVm(vm);
  if (view ? view->IsGone() : ReadGeneration().is_open) CheckLoss(vm, "the directory");
}

void LossOracle::CheckLoss(VmId vm, std::string_view witness) {
  world_.GetFabric().Trace(world_.GetOperator().GetMachine(), "GONE: vm {}, by {}", vm, witness);
  gone_vms_.insert(vm);
  if (IsDestroyRequested(vm) || testbed_.GetExecutionChecker().MayBeLost(vm)) return;
  testbed_.GetViolations().Add("P4: {} shows vm {} as gone, although a live host had its state",
                               witness, vm);
}

}  // namespace cutover::swarm

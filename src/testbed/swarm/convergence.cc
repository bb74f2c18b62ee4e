#include "swarm/convergence.h"

#include <map>

namespace cutover::swarm {
namespace {

using simulator::Testbed;
using simulator::VirtualHost;

Blocker FindUnsettledHost(const VirtualHost& host, std::map<VmId, const VirtualHost*>& owners) {
  if (!host.IsReady()) return fmt::format("{} has not started", host.GetName());
  const std::vector<LocalVm> vms = host.GetCore().ListVms();
  for (const LocalVm& vm : vms) {
    if (vm.residency != Residency::kResident ||
        !owners.emplace(VmId{vm.spec->id()}, &host).second) {
      return fmt::format("{} holds vm {} at epoch {} with residency {}: {}", host.GetName(),
                         vm.spec->id(), vm.epoch, static_cast<int>(vm.residency), vm.wait_reason);
    }
  }
  if (vms.empty() && !host.GetCore().IsEmpty()) {
    return fmt::format("{} has no VM and is not empty", host.GetName());
  }
  if (!host.GetPageTransport().IsIdle()) {
    return fmt::format("{} still sends or receives pages", host.GetName());
  }
  return std::nullopt;
}

}  // namespace

Blocker FindUnsettledVm(Testbed& testbed, const LossOracle& losses, std::span<const VmId> vms) {
  std::map<VmId, const VirtualHost*> owners;
  for (uint32_t index = 0; index < testbed.GetWorld().GetHostCount(); ++index) {
    if (testbed.GetHost(index).IsDead()) continue;
    if (Blocker blocker = FindUnsettledHost(testbed.GetHost(index), owners)) return blocker;
  }
  const bool is_restored = testbed.GetWorld().GetDirectory().GetRestoreCount() > 0;
  for (const VmId vm : vms) {
    const std::optional<VmView> stored = testbed.GetWorld().ReadVm(vm);
    const VmView view = stored.value_or(VmView());
    const VirtualHost* owner = owners[vm];
    // A restore may erase the record of a VM that is gone, and must not revive it.
    const bool is_recorded_as_gone = owner == nullptr && (stored ? view.IsGone() : is_restored);
    const bool is_recorded_at_owner =
        owner != nullptr && !view.IsInHandoff() &&
        owner->GetRef().IsSameIncarnation(HostRef::FromProto(view.record.owner()));
    if (losses.IsGone(vm) ? !is_recorded_as_gone : !is_recorded_at_owner) {
      return fmt::format("vm {} runs on {}, and its record is {{{}}}", vm,
                         owner == nullptr ? "no host" : owner->GetName(),
                         view.record.ShortDebugString());
    }
  }
  return std::nullopt;
}

Blocker FindUnfinishedWork(Testbed& testbed, VmId vm, const GuestModel& model) {
  const VirtualHost* owner = testbed.FindOwner(vm);
  if (owner == nullptr) return std::nullopt;
  if (!model.calls.empty()) {
    return fmt::format("vm {} has no completion for call {}", vm, model.calls.front().stamp);
  }
  if (model.timer_deadline != kNever) return fmt::format("vm {} waits for its timer", vm);
  if (model.is_awaiting_writable) return fmt::format("vm {} waits for OnWritable", vm);
  const VmInspection inspection = owner->GetCore().InspectVm(vm).value_or(VmInspection());
  if (inspection.unfinished_call_count > 0) return fmt::format("vm {} has unfinished calls", vm);
  for (const PortStatus& port : inspection.ports) {
    if (port.is_pending && !port.is_masked && !model.is_interrupted) {
      return fmt::format("P1: vm {} has a pending port and no interrupt", vm);
    }
    if (port.state == PortState::kBound && testbed.FindOwner(port.remote) == nullptr) {
      return fmt::format("vm {} has a port bound to vm {}, which is gone", vm, port.remote);
    }
  }
  return std::nullopt;
}

}  // namespace cutover::swarm

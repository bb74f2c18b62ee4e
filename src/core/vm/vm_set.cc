#include "vm/vm_set.h"

#include <utility>

#include "base/check.h"
#include "vm/in_loop_hypervisor.h"

namespace cutover {

VmSet::VmSet(Router& router, const ExecutionOptions& execution,
             std::function<void(const Vm&)> on_vcpu_change)
    : router_(router),
      execution_(execution),
      on_vcpu_change_(std::move(on_vcpu_change)),
      discard_timer_(router.GetContext().timers,
                     [this] {
                       for (const auto& vm : std::exchange(discarded_, {}))
                         vm->GetSessions().FailCalls();
                     }),
      sweep_timer_(router.GetContext().timers, [this] {
        for (const auto& [id, vm] : vms_) vm->ForgetGonePeers();
        ScheduleSweep();
      }) {
  ScheduleSweep();
}

void VmSet::ScheduleSweep() {
  sweep_timer_.StartAfter(router_.GetContext().options.heartbeat_interval);
}

Vm* VmSet::Find(VmId vm) const {
  const auto found = vms_.find(vm);
  return found == vms_.end() ? nullptr : found->second.get();
}

Vm& VmSet::Add(std::unique_ptr<Vm> vm) {
  const auto [entry, is_new] = vms_.emplace(vm->GetId(), std::move(vm));
  CUTOVER_CHECK(is_new);
  memory_bytes_ += entry->second->GetSpec().memory_bytes();
  return *entry->second;
}

void VmSet::Remove(VmId vm) {
  auto node = vms_.extract(vm);
  CUTOVER_CHECK(!node.empty());
  memory_bytes_ -= node.mapped()->GetSpec().memory_bytes();
  node.mapped()->Seal();
  Discard(std::move(node.mapped()));
}

void VmSet::Discard(std::unique_ptr<Vm> vm) {
  discarded_.push_back(std::move(vm));
  if (!discard_timer_.IsActive()) discard_timer_.StartAfter(kPostHandoffDelay);
}

void VmSet::RunSlices() {
  if (run_queue_.empty()) return;
  // No VM is destroyed during a slice, since Discard defers that.
  running_.swap(run_queue_);
  const TimerQueue& timers = router_.GetContext().timers;
  for (Vm* vm : running_) vm->RunSlice(timers.Now());
  running_.clear();
}

std::unique_ptr<Hypervisor> VmSet::CreateHypervisor(const HypervisorContext& context) const {
  if (context.spec.has_native()) return execution_.native->CreateHypervisor(context);
  return std::make_unique<InLoopHypervisor>(
      context, context.spec.has_program() ? execution_.program : nullptr, execution_.delays);
}

void VmSet::Dequeue(Vm& vm) { std::erase(run_queue_, &vm); }

}  // namespace cutover

#include "vm/in_loop_hypervisor.h"

namespace cutover {

InLoopHypervisor::InLoopHypervisor(const HypervisorContext& vm, GuestProgram* program,
                                   HypervisorDelays delays)
    : vm_(vm),
      program_(program),
      delays_(delays),
      pause_timer_(vm.domain.GetEndpoint().GetContext().timers,
                   [this] { vm_.owner.OnVcpuStopped(); }),
      fence_timer_(vm.domain.GetEndpoint().GetContext().timers,
                   [this] { vm_.owner.OnMappingsFenced(); }),
      start_timer_(vm.domain.GetEndpoint().GetContext().timers, [] {}) {
  if (delays.start > Duration::zero()) start_timer_.StartAfter(delays.start);
  if (program != nullptr && program->WatchesPorts()) vm.domain.GetPorts().EnableChangeReports();
}

bool InLoopHypervisor::Pause() {
  if (delays_.pause > Duration::zero()) pause_timer_.StartAfter(delays_.pause);
  return !pause_timer_.IsActive();
}

void InLoopHypervisor::DeliverCompletions(std::span<const Completion> completions, TimePoint now) {
  ProgramVcpu vcpu(vm_.domain, record_, vm_.clock, now);
  if (program_ != nullptr) program_->OnCompletions(vcpu, completions);
}

void InLoopHypervisor::DeliverSignal(Cookie value, TimePoint now) {
  ProgramVcpu vcpu(vm_.domain, record_, vm_.clock, now);
  if (program_ != nullptr) program_->OnSignal(vcpu, value);
}

TimePoint InLoopHypervisor::RunSlice(TimePoint now) {
  if (program_ == nullptr) return kNever;
  ProgramVcpu vcpu(vm_.domain, record_, vm_.clock, now);
  if (vm_.domain.GetPorts().TakeInterrupt()) program_->OnInterrupt(vcpu);
  if (vm_.domain.TakeWritable()) program_->OnWritable(vcpu);
  if (record_.GetTimerDeadline() <= now) {
    vcpu.SetTimer(kNever);
    program_->OnTimer(vcpu);
  }
  return record_.GetTimerDeadline();
}

bool InLoopHypervisor::FenceMappings() {
  if (delays_.fence > Duration::zero()) fence_timer_.StartAfter(delays_.fence);
  return !fence_timer_.IsActive();
}

void InLoopHypervisor::Export(wire::VmState& state) const {
  AppendRecord(*state.mutable_vcpu(), record_);
}

bool InLoopHypervisor::Import(const wire::VmState& state, TimePoint now) {
  if (!ByteReader(AsBytes(state.vcpu())).Read(record_)) return false;
  record_.timer_deadline =
      vm_.clock.Import(state, record_.GetTimerDeadline(), now).time_since_epoch().count();
  return true;
}

}  // namespace cutover

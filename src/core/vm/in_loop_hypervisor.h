#pragma once

#include "vm/hypervisor.h"
#include "vm/program_vcpu.h"

namespace cutover {

// Runs a GuestProgram's callbacks on the host's thread. With a null `program` it runs nothing.
class InLoopHypervisor : public Hypervisor {
 public:
  // The vCPU runs on for `pause_delay` after each Pause, as one on another core would.
  InLoopHypervisor(const HypervisorContext& vm, GuestProgram* program, Duration pause_delay);

  void Run() override { pause_timer_.Stop(); }
  bool Pause() override;
  void Halt() override { pause_timer_.Stop(); }

  void DeliverCompletions(std::span<const Completion> completions, TimePoint now) override;
  void DeliverSignal(Cookie value, TimePoint now) override;
  TimePoint RunSlice(TimePoint now) override;

  void Export(wire::VmState& state) const override;
  bool Import(const wire::VmState& state, TimePoint now) override;
  VcpuRegisters GetProgramRegisters() const override { return record_.registers; }

 private:
  HypervisorContext vm_;
  GuestProgram* program_;
  VcpuRecord record_;
  Duration pause_delay_;
  Timer pause_timer_;
};

}  // namespace cutover

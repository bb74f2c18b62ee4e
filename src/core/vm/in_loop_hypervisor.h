#pragma once

#include "vm/hypervisor.h"
#include "vm/program_vcpu.h"

namespace cutover {

// Runs a GuestProgram's callbacks on the host's thread. With a null `program` it runs nothing.
class InLoopHypervisor : public Hypervisor {
 public:
  InLoopHypervisor(const HypervisorContext& vm, GuestProgram* program, HypervisorDelays delays);

  bool IsStarting() const override { return start_timer_.IsActive(); }
  void Run() override { pause_timer_.Stop(); }
  bool Pause() override;
  void Halt() override { pause_timer_.Stop(); }

  void DeliverCompletions(std::span<const Completion> completions, TimePoint now) override;
  void DeliverSignal(Cookie value, TimePoint now) override;
  TimePoint RunSlice(TimePoint now) override;

  bool FenceMappings() override;

  void Export(wire::VmState& state) const override;
  bool Import(const wire::VmState& state, TimePoint now) override;
  VcpuRegisters GetProgramRegisters() const override { return record_.registers; }

 private:
  HypervisorContext vm_;
  GuestProgram* program_;
  VcpuRecord record_;
  HypervisorDelays delays_;
  Timer pause_timer_;
  Timer fence_timer_;
  Timer start_timer_;
};

}  // namespace cutover

// Usage: native-workload STATE_ADDRESS
//
// Runs the callbacks of workload/program.h as a native guest. See workload/native_program.h.

#include <unistd.h>

#include <cstdlib>

#include "native_workload/sdk_vcpu.h"
#include "native_workload/trace_writer.h"
#include "workload/program.h"

namespace cutover {
namespace {

[[noreturn]] void RunProgram(uint8_t* state_address) {
  auto& state = *reinterpret_cast<NativeProgramState*>(state_address);
  static SdkVcpu vcpu(state);
  static TraceWriter traces;
  const Scenario scenario{.seed = state.seed,
                          .traffic = state.traffic,
                          .has_unplanned_faults = state.may_lose_vms != 0};
  ProgramContext context{scenario, Duration::zero(), traces.GetTotals(), traces};
  Resident resident;
  vcpu.Load(0, ViewMutableBytes(resident.layout));
  resident.claims = {reinterpret_cast<ChannelClaim*>(&state + 1), resident.layout.outbound_count};

  WorkloadStage stage{};
  bool is_busy = false;
  const auto run_callback = [&](const auto& handle) {
    Guest guest(vcpu, context, resident);
    handle(guest);
    context.totals.origin = guest.registers.origin;
    stage = guest.registers.stage;
    is_busy = guest.IsBusy();
  };
  for (;;) {
    vcpu.WaitForWork();
    const std::span<const Completion> completions = vcpu.TakeCompletions();
    vcpu.ReadClock();
    if (!completions.empty())
      run_callback([&](Guest& guest) { HandleCompletions(guest, completions); });
    for (const Cookie& signal : vcpu.TakeSignals())
      run_callback([&](Guest& guest) { HandleSignal(guest, signal); });
    if (vcpu.TakeInterrupt()) run_callback(HandleInterrupt);
    if (vcpu.TakeWritable()) run_callback(HandleWritable);
    if (vcpu.TakeTimer()) run_callback(HandleTimer);
    traces.ReportSteps(stage, is_busy, vcpu.GetTime());
    CUTOVER_CHECK(sbrk(0) <= state_address);
  }
}

}  // namespace
}  // namespace cutover

int main(int argument_count, char** arguments) {
  CUTOVER_CHECK(argument_count == 2);
  cutover::RunProgram(cutover::GetGuestAddress(std::strtoull(arguments[1], nullptr, 10)));
}

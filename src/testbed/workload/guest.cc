#include "workload/guest.h"

#include <bit>

namespace cutover {

Guest::Guest(Vcpu& entered_vcpu, ProgramContext& context, Resident& resident)
    : vcpu(entered_vcpu),
      host(context),
      layout(resident.layout),
      registers(std::bit_cast<GuestRegisters>(entered_vcpu.GetRegisters())),
      resident_(resident),
      clock_time_((entered_vcpu.GetHostTime() - context.clock_offset).time_since_epoch().count()) {
  const Epoch epoch = vcpu.GetEpoch();
  if (resident.last_step != registers.step || resident.epoch != epoch) {
    resident.epoch = epoch;
    resident.memory_data = vcpu.GetMemoryData();
    resident.execution = &host.recorder.StartExecution(layout.vm, epoch, registers.step + 1);
    if (registers.origin != 0) host.totals.origin = registers.origin;
  }
  memory_data_ = resident.memory_data;
  resident.execution->last_step = resident.last_step = ++registers.step;
}

Guest::~Guest() {
  vcpu.GetRegisters() = std::bit_cast<VcpuRegisters>(registers);
  if (vcpu.IsGated()) return;
  Execution& execution = GetExecution();
  execution.last_ungated_step = registers.step;
  execution.scheduled_count = registers.scheduled_count;
  execution.answered_request_count = registers.answered_request_count;
}

void Guest::CountScheduled(int64_t scheduled_time) {
  ++registers.scheduled_count;
  if (scheduled_time < host.scenario.traffic.warmup.count()) ++host.totals.warmup_operation_count;
}

}  // namespace cutover

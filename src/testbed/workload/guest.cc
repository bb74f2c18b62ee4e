#include "workload/guest.h"

#include <fmt/format.h>

#include <bit>

namespace cutover {

ProgramContext::ProgramContext(const Topology& host_topology, HostIndex host, Ledger& host_ledger,
                               Duration host_clock_offset)
    : topology(host_topology),
      scenario(host_topology.GetScenario()),
      clock_offset(host_clock_offset),
      ledger(host_ledger),
      totals(host_ledger.Append(HostTotals{.host = host})),
      violations(host_ledger),
      latency(host_topology, host_ledger) {}

void ProgramContext::CountAcknowledgedNotify(VmIndex target) {
  if (last_notify_claim == nullptr || last_notify_claim->target != target) {
    NotifyClaim*& claim = notify_claims[target];
    if (claim == nullptr) claim = &ledger.Append(NotifyClaim{.target = target});
    last_notify_claim = claim;
  }
  ++last_notify_claim->count;
}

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
    resident.execution = &host.ledger.Append(Execution{.vm = layout.vm,
                                                       .host = host.totals.host,
                                                       .epoch = epoch,
                                                       .first_step = registers.step + 1,
                                                       .last_step = registers.step + 1});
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

void Guest::RecordFailure(VmIndex remote, ResultCode code) {
  Failure*& failure = host.failures[{layout.vm, remote}];
  if (failure == nullptr) {
    failure = &host.ledger.Append(Failure{layout.vm, remote, 0, static_cast<uint32_t>(code)});
  }
  ++failure->count;
}

void Guest::RecordViolation(ViolationKind kind, std::string_view detail) {
  host.violations.Add(kind, fmt::format("{}: {}", host.topology.GetVmName(layout.vm), detail));
}

}  // namespace cutover

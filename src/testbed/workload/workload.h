#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "base/clock.h"
#include "hypervisor/vcpu.h"
#include "migration/migration_observer.h"
#include "workload/ledger.h"
#include "workload/topology.h"

namespace cutover {

// Of the VMs whose vCPU runs on one host.
struct WorkloadStatus {
  uint32_t vm_count = 0;
  // Those that have not reached the requested stage.
  uint32_t lagging_vm_count = 0;
  // Those with a call outstanding or waiting for room.
  uint32_t busy_vm_count = 0;
  // Callbacks of any program on this host so far. The fleet is quiescent once no VM is lagging or
  // busy and no host's count has changed between two polls of every host.
  uint64_t step_count = 0;
  // Calls that failed while VMs connected. The ledger names the first few.
  uint64_t boot_error_count = 0;
};

// One host incarnation's part of the workload: the program of every VM, the probes, and the records
// for the checkers. It does no I/O, shares no mutable state, and belongs to the host's thread.
class Workload : public GuestProgram, public MigrationObserver {
 public:
  // Host::SignalVm.
  using SignalFunction = std::function<void(VmId, Cookie)>;

  // `clock` is the one behind Vcpu::GetHostTime, and is `clock_offset` ahead of the clock that all
  // hosts have in common. The references must outlive the result. `signal_vm` is first called after
  // a vCPU has started.
  static std::unique_ptr<Workload> Create(const Topology& topology, HostIndex host,
                                          const Clock& clock, Ledger& ledger,
                                          SignalFunction signal_vm, Duration clock_offset = {});

  // Moves the VMs that run here, now or later, to `stage`. It may be repeated. `time` is the same
  // on every host: for kRunning, when the warm-up starts, so the first step is due one warm-up
  // later; for kStopped, the end of the schedule. A host that restarts needs only kStopped.
  virtual void RequestStage(WorkloadStage stage, TimePoint time) = 0;

  // Takes one trace of a VM that runs the native image here.
  virtual void OnTrace(VmId vm, Epoch epoch, bool is_migrating, ByteSpan trace) = 0;

  virtual WorkloadStatus GetStatus() const = 0;

  // Records that this incarnation survived and which VMs run on it. Call it once the fleet is
  // quiescent, before the ledger is exported.
  virtual void CloseLedger() = 0;
};

}  // namespace cutover

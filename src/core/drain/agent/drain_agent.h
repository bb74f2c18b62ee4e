#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cutover/internal/drain_records.pb.h"
#include "cutover/internal/records.pb.h"
#include "drain/agent/capacity_monitor.h"
#include "drain/agent/local_vms.h"
#include "drain/agent/relocation.h"
#include "drain/drain_environment.h"

namespace cutover {

struct DrainAgentOptions {
  // The host's configured limit on page traffic; 0 means unlimited.
  uint64_t bandwidth_bytes_per_second = 0;
  // Sets the page transport's limit when a drain lowers or restores it.
  std::function<void(uint64_t bytes_per_second)> set_bandwidth_limit;
  // Unless null, it runs when the host has published that it is drained, which may end a drain.
  std::function<void()> on_drained = nullptr;
  // Those that the host offers to native guests.
  uint64_t processor_features = UINT64_MAX;
  CapacityMonitor::MeasureFunction measure_admissible_bytes = nullptr;
  // The number of native guests that the host admits, and the size of the largest. Null: no limit.
  std::function<uint64_t()> get_max_native_guest_count = nullptr;
  std::function<uint64_t()> get_max_native_guest_bytes = nullptr;
  // The number of VMs of any kind that the host admits. Null: no limit.
  std::function<uint64_t()> get_max_vm_count = nullptr;
};

struct MigrateVmRequest {
  VmId vm{};
  // Empty: placement chooses.
  std::string destination;
  MigrationRequest migration;
  // If placement chooses, each further attempt follows a backoff and prefers another destination.
  uint32_t max_attempts = 3;
  // Unless 0, no attempt starts if other requests have raised the VM's epoch above this.
  Epoch max_epoch = 0;
};

// One incarnation's part in cordons and drains: it admits VMs, follows the host's directive,
// evacuates the host and publishes its usage. It does no I/O and belongs to the host's thread.
//
// Create it before the Host, which takes it as its Admission, then call Start. Destroy the Host
// first.
class DrainAgent : public Admission {
 public:
  using MigrateCallback = std::function<void(const absl::StatusOr<v1::AttemptSummary>&)>;

  // `self` is the registered record. Admission uses its memory_bytes and pool.
  static std::unique_ptr<DrainAgent> Create(const records::HostRecord& self,
                                            DrainAgentOptions options,
                                            const DrainEnvironment& environment);

  // Admit fails with Unavailable until `on_ready` runs, when the host knows whether it is cordoned
  // and has published its usage.
  virtual void Start(LocalVms& vms, std::function<void()> on_ready) = 0;

  // Moves one VM. `done` runs later, with the last attempt's summary, or with an error if no
  // attempt could start: NotFound (the destination is unknown), FailedPrecondition (the VM is
  // migrating, or the destination is this host or fenced), ResourceExhausted (no host can take it)
  // or Unavailable (the VM is not here or is past max_epoch, or the directory is down).
  virtual void MigrateVm(const MigrateVmRequest& request, MigrateCallback done) = 0;

  // Aborts the VM's attempt unless that has sealed, and ends each MigrateVm of the VM. A drain
  // tries again. Returns false if there was neither an attempt nor such a call.
  virtual bool CancelMigration(VmId vm) = 0;

  // Has the VMs' hosts move them. Once `is_abandoned` returns true, no further move starts, and
  // `done` runs without waiting for the others.
  virtual void RunRelocations(const std::vector<Relocation>& relocations,
                              std::function<bool()> is_abandoned, RelocationCallback done) = 0;

  // Call it after a VM is updated, destroyed, or moved other than through this agent.
  virtual void NotifyVmsChanged() = 0;

  // As DrainEnvironment::query_load.
  virtual void QueryLoad(const HostRef& host, LoadCallback done) = 0;

  // From now on the host admits no VM and evacuates itself, whatever its directive says.
  virtual void BeginShutdown() = 0;
  // The same, in a process that keeps running, since maintenance.command may reboot its machine.
  virtual void CloseForPatch() = 0;
  // True if the directive has a cordon and, unless the host is empty, a drain.
  virtual bool IsShutdownRecorded() const = 0;
  // True if the directory shows that the host is stopping and safe to reboot.
  virtual bool HasPublishedShutdown() const = 0;
  // Its VMs, and why each is still here.
  virtual records::HostReport CreateReport() const = 0;

  virtual bool IsCordoned() const = 0;
  // True while the host is in a drain and is not yet safe to reboot.
  virtual bool IsDraining() const = 0;
  // By the directive that the host has applied, which may be superseded.
  virtual bool IsSafeToReboot() const = 0;
  // Passes true to `done` if the host is safe to reboot under the cordon that the directory holds
  // now, and false if it is not or the directory does not answer in time.
  [[nodiscard]] virtual RequestHandle ConfirmSafeToReboot(std::function<void(bool)> done) = 0;
  virtual uint64_t GetDirectiveGeneration() const = 0;
};

}  // namespace cutover

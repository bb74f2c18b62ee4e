#pragma once

#include <optional>
#include <set>
#include <vector>

#include "swarm/duplicate_daemon.h"
#include "swarm/plan.h"

namespace cutover::swarm {

// Restores the directory by the procedure of docs/directory.md, while VMs migrate. The backup is
// empty, from the time of the faults, or from just before the outage.
class DirectoryRestore {
 public:
  // `vms` must outlive it, and may gain a VM.
  DirectoryRestore(simulator::Testbed& testbed, const Plan& plan, std::vector<VmId>& vms,
                   uint64_t seed)
      : testbed_(testbed), world_(testbed.GetWorld()), plan_(plan), vms_(vms), random_(seed) {}

  // Call it at the start of the faults.
  void ScheduleBackup();

  // For a converged world. Stops the directory, and starts it from the backup. Returns false if
  // that would break a condition of the procedure.
  bool Restore();
  // Waits as the procedure does, checks the repair, and repeats the fences.
  void FinishRepair();

 private:
  void TakeBackup();
  std::set<VmId> ListGoneVms() const;
  void ReuseName(uint32_t host_index);
  void StartDuplicate();
  void StartMigrations();
  void SuspendMigrations(bool is_suspended);
  bool HasSealedCopy() const;
  void CheckNoVmIsLost();
  void CheckNamesakes();
  void FenceDeadHosts();

  simulator::Testbed& testbed_;
  simulator::World& world_;
  const Plan& plan_;
  std::vector<VmId>& vms_;
  Random random_;
  MemoryDatabase::Backup backup_;
  std::set<VmId> gone_at_backup_;
  // A VM that was destroyed after the backup, and the one that took its name.
  std::set<VmId> namesakes_;
  // The host for which a duplicate daemon is yet to start.
  std::optional<records::HostRecord> duplicated_host_;
  TimePoint restore_time_;
  std::optional<DuplicateDaemon> duplicate_;
};

}  // namespace cutover::swarm

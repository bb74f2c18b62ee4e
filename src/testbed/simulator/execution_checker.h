#pragma once

#include <map>
#include <string>
#include <vector>

#include "migration/migration_observer.h"
#include "simulator/violations.h"
#include "simulator/virtual_host.h"

namespace cutover::simulator {

// Checks P4 from the observer calls of every host: no two vCPUs of a VM run at once, epochs only
// grow, and a VM is lost only if every host with a current copy has died.
class ExecutionChecker {
 public:
  explicit ExecutionChecker(Violations& violations) : violations_(violations) {}

  void OnVcpuStarted(const VirtualHost& host, VmId vm, Epoch epoch);
  void OnVcpuStopped(const VirtualHost& host, VmId vm);
  // `destination` is the incarnation that the event names, or null if that is not the latest.
  void OnMigrationEvent(const MigrationEvent& event, const VirtualHost* destination);

  // Whether the deaths so far can explain the VM's loss.
  bool MayBeLost(VmId vm) const;
  // Empty if the attempt was never sealed.
  std::vector<HostRef> GetWitnesses(AttemptId attempt) const;

 private:
  struct VmHistory {
    const VirtualHost* running_host = nullptr;
    Epoch epoch = 0;
    // Where the VM was created, or last passed a gate.
    const VirtualHost* home = nullptr;
    // The destination of the latest attempt, once it has a copy that must outlive `home`.
    const VirtualHost* successor = nullptr;
    Epoch successor_epoch = 0;
    // From then on, `home` may have freed its copy.
    bool has_successor_run = false;
  };

  Violations& violations_;
  std::map<VmId, VmHistory> histories_;
  std::map<AttemptId, std::vector<HostRef>> witnesses_;
};

}  // namespace cutover::simulator

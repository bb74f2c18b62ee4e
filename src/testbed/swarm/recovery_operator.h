#pragma once

#include <optional>
#include <set>
#include <vector>

#include "swarm/loss_oracle.h"

namespace cutover::swarm {

// Does what docs/directory.md asks of an operator after a restore, at random times: it fences the
// hosts that stay off, and destroys each VM that needs a decision. Through random hosts, it also
// looks up VMs and tries to take their names, and checks the answers.
class RecoveryOperator {
 public:
  RecoveryOperator(simulator::Testbed& testbed, LossOracle& losses, uint64_t seed)
      : testbed_(testbed), world_(testbed.GetWorld()), losses_(losses), random_(seed) {}

  // Runs the world. Creates and destroys a VM, with `take_backup` in between, and returns a second
  // one with its name.
  VmId ReuseName(const std::function<void()>& take_backup);
  void Start(std::vector<VmId> vms);
  // Fences and destructions continue.
  void StopQueries() { is_querying_ = false; }
  // Runs the world. Each record with the reused name must be found by that name.
  void CheckNamesakes();

 private:
  void ScheduleRepair();
  void FenceDeadHosts();
  bool HasForgottenAttempts(const VmView& view) const;
  bool MustTakeOver(AttemptId attempt) const;
  void DestroyIfUndecidable(VmId vm);
  void ScheduleQuery();
  void LookUpVm(simulator::VirtualHost& host, VmId vm);
  void TakeName(simulator::VirtualHost& host, VmId vm);
  simulator::VirtualHost& DrawHost();

  simulator::Testbed& testbed_;
  simulator::World& world_;
  LossOracle& losses_;
  Random random_;
  std::vector<VmId> vms_;
  std::vector<VmId> namesakes_;
  uint64_t creation_count_ = 0;
  bool is_querying_ = true;
};

}  // namespace cutover::swarm

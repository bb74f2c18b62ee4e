#pragma once

#include <set>

#include "simulator/testbed.h"

namespace cutover::swarm {

// Follows each write to the directory, and remembers the VMs that it has shown as lost or
// destroyed, which a restore cannot undo. A loss that no death explains is a violation at once.
class LossOracle {
 public:
  explicit LossOracle(simulator::Testbed& testbed);

  // Call it once the VM has a record.
  void AddVm(VmId vm);
  // Each request that is added and not removed explains the VM's absence.
  void AddDestroyRequest(VmId vm) { destroy_requests_.insert(vm); }
  void RemoveDestroyRequest(VmId vm) { destroy_requests_.erase(destroy_requests_.find(vm)); }
  bool IsDestroyRequested(VmId vm) const { return destroy_requests_.contains(vm); }

  bool IsGone(VmId vm) const { return gone_vms_.contains(vm); }
  // Adds a violation unless the VM may be gone. `witness` has said that it is.
  void CheckLoss(VmId vm, std::string_view witness);

  // Whether the directory has ever shown that one side won the attempt and needs votes.
  bool WasDecided(AttemptId attempt) const { return decided_attempts_.contains(attempt); }

  Generation ReadGeneration() const;
  // False while the directory has a generation from before the latest restore. No host may believe
  // what it then shows.
  bool HasCurrentGeneration() const { return !old_generations_.contains(ReadGeneration().id); }
  // The generation is current and open, and each live host has started and reported in it.
  bool HasRecovered() const;
  // When the present generation was first stored.
  TimePoint GetGenerationStartTime() const { return generation_start_time_; }
  // The record at the key of the host's name, which may be that of another incarnation.
  std::optional<HostView> ReadHost(const simulator::VirtualHost& host) const;

  // Call it just before each restore.
  void RetireGenerations() { old_generations_ = generations_; }
  // `hook` runs after a write has changed the generation's key, and before the VMs are checked.
  void OnGenerationChange(std::function<void()> hook) { generation_hook_ = std::move(hook); }

 private:
  void Watch(const std::string& key, const std::function<void()>& on_change);
  void CheckVms();
  void CheckVm(VmId vm);

  simulator::Testbed& testbed_;
  simulator::World& world_;
  std::set<VmId> vms_;
  std::set<VmId> gone_vms_;
  std::set<AttemptId> decided_attempts_;
  std::multiset<VmId> destroy_requests_;
  // With 0, which stands for a missing key.
  std::set<GenerationId> generations_{0};
  std::set<GenerationId> old_generations_;
  TimePoint generation_start_time_;
  std::function<void()> generation_hook_;
};

}  // namespace cutover::swarm

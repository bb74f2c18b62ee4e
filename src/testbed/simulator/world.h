#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "directory/records/fleet_directory.h"
#include "simulator/scheduler_group.h"
#include "simulator/virtual_host.h"

namespace cutover::simulator {

struct WorldOptions {
  uint64_t seed = 1;
  std::vector<VirtualHostOptions> hosts;
  LinkOptions links;
  DirectoryOptions directory;
  // See SchedulerGroup.
  size_t shard_count = 0;
  size_t thread_count = 1;
  // Receives one line for each event. May be empty, and must be if there are shards.
  Fabric::TraceSink trace_sink;
};

// Hosts, their network and their directory, in virtual time. Equal options and equal calls give
// equal runs. Call it from outside RunUntil or from events of the main scheduler, which without
// shards are all events.
class World {
 public:
  // Starts every host.
  World(WorldOptions options, ExtensionFactory create_extension);

  Scheduler& GetScheduler() { return schedulers_.GetMain(); }
  TimePoint Now() { return GetScheduler().Now(); }
  uint64_t GetEventCount() const { return schedulers_.GetEventCount(); }
  Fabric& GetFabric() { return fabric_; }
  VirtualDirectory& GetDirectory() { return directory_; }

  // A process that no fault targets, and its connection to the directory.
  VirtualStore& GetOperatorStore() { return operator_store_; }
  Process& GetOperator() { return operator_process_; }
  DrainEnvironment GetOperatorEnvironment() {
    return CreateDrainEnvironment(operator_process_, operator_client_);
  }

  uint32_t GetHostCount() const { return static_cast<uint32_t>(latest_hosts_.size()); }
  // The latest incarnation, which may be dead.
  VirtualHost& GetHost(uint32_t index) { return *latest_hosts_.at(index); }
  VirtualHost& FindHost(const std::string& name);
  Machine& GetMachine(uint32_t index) { return GetHost(index).GetProcess().GetMachine(); }
  bool AreAllHostsReady() const;
  // Summed over every incarnation.
  Counters SumCounters() const;

  // Kills the host unless it is dead, and starts a new incarnation.
  void RestartHost(uint32_t index);
  // Fences a dead host, retrying until the directory has recorded it.
  void FenceHost(uint32_t index);
  void FenceIncarnation(const std::string& name, uint64_t incarnation);

  // The current record, without a request. Nullopt if there is none.
  std::optional<VmView> ReadVm(VmId vm) const;
  // By the current record, or by the predicate if one is set. A restored record can be wrong.
  bool IsVmGone(VmId vm) const;
  void SetGonePredicate(std::function<bool(VmId)> is_gone) { is_vm_gone_ = std::move(is_gone); }

  // Returns false if `timeout` passes first.
  bool RunUntil(absl::FunctionRef<bool()> condition, Duration timeout);
  void RunFor(Duration duration);

 private:
  VirtualHost& StartHost(uint32_t index, Machine& machine);

  WorldOptions options_;
  ExtensionFactory create_extension_;
  SchedulerGroup schedulers_;
  Fabric fabric_;
  VirtualDirectory directory_;
  Process operator_process_;
  VirtualStore operator_store_;
  StoreClient operator_client_;
  FleetDirectory fleet_directory_;
  std::vector<RequestHandle> fence_requests_;
  std::function<bool(VmId)> is_vm_gone_;
  std::deque<VirtualHost> incarnations_;
  std::vector<VirtualHost*> latest_hosts_;
};

}  // namespace cutover::simulator

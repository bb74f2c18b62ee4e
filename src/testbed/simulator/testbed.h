#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <optional>

#include "simulator/execution_checker.h"
#include "simulator/guest_calls.h"
#include "simulator/guest_client.h"
#include "simulator/violations.h"
#include "simulator/world.h"

namespace cutover::simulator {

// The result of something that is in progress in a world.
template <typename T>
using Future = std::shared_ptr<std::optional<T>>;

// Options for hosts h0, h1, ..., each with `core`.
WorldOptions CreateWorldOptions(uint32_t host_count, const HostOptions& core = {});

// A small world for tests and for the swarm, with P4 checked throughout. VMs have the ids 1, 2, ...
// and the names that GetVmName gives. Methods named Start* return at once, and may be called from a
// phase hook; the other operations run the world until they end.
class Testbed {
 public:
  using PhaseHook = std::function<void(const MigrationEvent&)>;

  static constexpr Duration kDefaultTimeout = 30s;

  // Returns once every host is ready. `program` runs every VM that has one.
  explicit Testbed(WorldOptions options, GuestProgram* program = nullptr);

  World& GetWorld() { return world_; }
  Fabric& GetFabric() { return world_.GetFabric(); }
  VirtualHost& GetHost(uint32_t index) { return world_.GetHost(index); }
  Violations& GetViolations() { return violations_; }
  const ExecutionChecker& GetExecutionChecker() const { return execution_checker_; }
  // The attempts that have ended, in order.
  const std::vector<v1::AttemptSummary>& GetAttempts() const { return attempts_; }

  // Fills in the id, and the name if that is empty. A null `image` means zeroes.
  VmId CreateVm(uint32_t host_index, v1::VmSpec spec, std::shared_ptr<GuestMemory> image = nullptr);
  VmId CreateVm(uint32_t host_index, PageIndex page_count = 8);

  uint64_t GetVmCount() const { return vm_names_.size(); }
  const std::string& GetNameOfVm(VmId vm) const { return vm_names_.at(vm); }

  // As VirtualDirectory::Restore. It may erase the results of the attempts that have ended.
  void RestoreDirectory(const MemoryDatabase::Backup& backup);
  // Call it when a generation starts, which may undo a recorded abort until its source has
  // reported.
  void RememberRecordedEpochs();

  // The live host that owns the VM past the gate, or null.
  VirtualHost* FindOwner(VmId vm);

  // Each call has a client of its own. A failure of the API gives the error "status".
  Future<v1::GuestReply> StartCall(VmId vm, const ApiCall& call);
  v1::GuestReply Call(VmId vm, const ApiCall& call) { return Await(StartCall(vm, call)); }

  // An attempt that cannot start has no outcome, and the error as its reason.
  Future<v1::AttemptSummary> StartMigration(VmId vm, uint32_t destination_index,
                                            const MigrationRequest& request = {});
  // True within the call by which StartMigration starts its attempt.
  bool IsStartingMigration() const { return is_starting_migration_; }
  v1::AttemptSummary Migrate(VmId vm, uint32_t destination_index) {
    return Await(StartMigration(vm, destination_index));
  }

  // Runs `hook` once, inside the host that next reports `phase`.
  void OnNextPhase(MigrationPhase phase, PhaseHook hook);
  // Runs `hook` inside the host that reports any phase.
  void OnEveryPhase(PhaseHook hook) { every_phase_hook_ = std::move(hook); }
  // Returns at the end of the event in which a host reports `phase`.
  void RunUntilPhase(MigrationPhase phase);

  // Drops everything that `from` sends to `to`, until the returned fault is removed.
  uint64_t PartitionOneWay(uint32_t from, uint32_t to);

  // Adds a violation and returns a default value after a timeout.
  template <typename T>
  T Await(const Future<T>& future, Duration timeout = kDefaultTimeout) {
    if (!world_.RunUntil([&] { return future->has_value(); }, timeout)) {
      violations_.Add("an operation has not ended after {} s", ToSeconds(timeout));
    }
    return future->value_or(T());
  }

 private:
  class Extension;

  void CheckAttemptIsRecorded(const v1::AttemptSummary& summary);
  void OnMigrationEvent(const MigrationEvent& event);

  GuestProgram* program_;
  Violations violations_;
  ExecutionChecker execution_checker_{violations_};
  std::vector<v1::AttemptSummary> attempts_;
  std::list<std::pair<MigrationPhase, PhaseHook>> next_phase_hooks_;
  PhaseHook every_phase_hook_;
  std::map<VmId, std::string> vm_names_;
  bool is_starting_migration_ = false;
  // The highest that a restore may have erased from each VM's record.
  std::map<VmId, Epoch> epochs_before_restore_;
  World world_;
  std::deque<GuestClient> clients_;
  std::multimap<VmId, GuestClient*> idle_clients_;
};

}  // namespace cutover::simulator

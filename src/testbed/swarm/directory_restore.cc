#include "swarm/directory_restore.h"

#include <algorithm>

#include "directory/generation.h"
#include "swarm/convergence.h"
#include "swarm/draw.h"
#include "swarm/random_operator.h"

namespace cutover::swarm {
namespace {

// Outlasts every request that is on its way, and the reservation of an aborted attempt.
constexpr Duration kOutageDuration = 5s;
constexpr Duration kRepairDuration = 30s;
constexpr Duration kCheckInterval = 250ms;
constexpr const char* kReusedName = "reused";

}  // namespace

void DirectoryRestore::ScheduleBackup() {
  if (random_.DrawBool(0.3)) return;
  world_.GetScheduler().ScheduleAfter(simulator::DrawDuration(random_, plan_.duration),
                                      [this] { TakeBackup(); });
}

void DirectoryRestore::TakeBackup() {
  backup_ = world_.GetDirectory().GetDatabase().CreateBackup();
  gone_at_backup_ = ListGoneVms();
}

std::set<VmId> DirectoryRestore::ListGoneVms() const {
  std::set<VmId> gone;
  for (const VmId vm : vms_) {
    if (IsLostOrDestroyed(world_, vm)) gone.insert(vm);
  }
  return gone;
}

void DirectoryRestore::ReuseName(uint32_t host_index) {
  v1::VmSpec spec;
  spec.set_name(kReusedName);
  spec.set_memory_bytes(kPageSize);
  const VmId first = testbed_.CreateVm(host_index, spec);
  TakeBackup();
  const auto result = std::make_shared<std::optional<absl::Status>>();
  PostToCore(world_.GetHost(host_index), [first, result](Host& core) {
    core.DestroyVm(first, [result](const absl::Status& status) { *result = status; });
  });
  testbed_.Await(result).IgnoreError();
  namesakes_ = {first, vms_.emplace_back(testbed_.CreateVm(host_index, spec))};
}

void DirectoryRestore::StartDuplicate() {
  if (!duplicated_host_) return;
  duplicate_.emplace(testbed_, *duplicated_host_, plan_.world.hosts.front().core.mutation);
  duplicated_host_.reset();
}

void DirectoryRestore::StartMigrations() {
  for (const VmId vm : vms_) {
    const uint32_t destination = DrawBetween(random_, 0, world_.GetHostCount() - 1);
    if (!world_.GetHost(destination).IsReady()) continue;
    testbed_.StartMigration(vm, destination, {.waits_for_record = true});
  }
}

void DirectoryRestore::SuspendMigrations(bool is_suspended) {
  for (uint32_t index = 0; index < world_.GetHostCount(); ++index) {
    if (is_suspended && random_.DrawBool(0.3)) continue;
    PostToCore(world_.GetHost(index),
               [is_suspended](Host& core) { core.SetMigrationsSuspended(is_suspended); });
  }
}

bool DirectoryRestore::HasSealedCopy() const {
  for (uint32_t index = 0; index < world_.GetHostCount(); ++index) {
    const simulator::VirtualHost& host = world_.GetHost(index);
    if (host.IsReady() &&
        std::ranges::count(host.GetCore().ListVms(), Residency::kSealed, &LocalVm::residency) > 0) {
      return true;
    }
  }
  return false;
}

bool DirectoryRestore::Restore() {
  // The scheduled end of an earlier outage must not end this one.
  world_.RunFor(plan_.max_fault_duration);
  // The last host may be full.
  const uint32_t host_index = DrawBetween(random_, 0, world_.GetHostCount() - 2);
  if (world_.GetHost(host_index).IsReady()) {
    if (random_.DrawBool(0.2)) ReuseName(host_index);
    const std::string key = GetHostKey(world_.GetHost(host_index).GetRef().name);
    duplicated_host_ = DecodeHost(world_.GetDirectory().GetDatabase().Get(key).value_or(KeyValue()))
                           .value()
                           .record;
    if (random_.DrawBool(0.4)) StartDuplicate();
    world_.RunFor(100ms);
  }
  SuspendMigrations(true);
  StartMigrations();
  world_.RunFor(DrawLogDuration(random_, 100us, 20ms));
  // No host can repair the record of a VM that has gone since the backup.
  if (namesakes_.empty() && (random_.DrawBool(0.2) || ListGoneVms() != gone_at_backup_))
    TakeBackup();
  world_.RunFor(DrawLogDuration(random_, 100us, 20ms));

  simulator::VirtualDirectory& directory = world_.GetDirectory();
  directory.SetAllMembersUp(false);
  world_.RunFor(kOutageDuration);
  const bool may_restore = !HasSealedCopy();
  if (may_restore) {
    world_.GetFabric().Trace(directory.GetMachine(), "RESTORING revision {}", backup_.revision);
    // A daemon's fence times out sooner than this outage. FinishRepair repeats it.
    world_.CancelFences();
    world_.RunFor(100ms);
    testbed_.RestoreDirectory(backup_);
    restore_time_ = world_.GetOperator().Now();
  } else if (duplicate_) {
    duplicate_->Stop();
  }
  directory.SetAllMembersUp(true);
  SuspendMigrations(false);
  return may_restore;
}

void DirectoryRestore::CheckNoVmIsLost() {
  for (const VmId vm : vms_) {
    if (gone_at_backup_.contains(vm) || !world_.ReadVm(vm).value_or(VmView()).IsLost()) continue;
    testbed_.GetViolations().Add("the restored directory shows live vm {} as lost", vm);
  }
}

void DirectoryRestore::CheckNamesakes() {
  FleetDirectory fleet(world_.GetOperatorEnvironment().store);
  const auto result = std::make_shared<std::optional<std::set<VmId>>>();
  RequestHandle request;
  world_.GetOperator().Post([&] {
    request = fleet.ListVmIdsByName(
        kReusedName, [result](const auto& ids) { *result = ids.value_or(std::set<VmId>()); });
  });
  if (const std::set<VmId> ids = testbed_.Await(result); ids != namesakes_) {
    testbed_.GetViolations().Add("2 records have one name, and a destroy by name would find {}",
                                 ids.size());
  }
}

void DirectoryRestore::FinishRepair() {
  const Duration duplicate_delay = DrawLogDuration(random_, 100ms, 20s);
  // The earliest time at which a daemon writes a fence.
  TimePoint fence_time = restore_time_ + kMinRecoveryDuration;
  for (Duration age{}; age < kRepairDuration && testbed_.GetViolations().IsEmpty();
       age += kCheckInterval) {
    CheckNoVmIsLost();
    if (world_.GetOperator().Now() >= fence_time) {
      fence_time = kNever;
      FenceDeadHosts();
    }
    if (age + kCheckInterval > duplicate_delay) StartDuplicate();
    world_.RunFor(kCheckInterval);
  }
  if (duplicate_) duplicate_->Stop();
  if (!namesakes_.empty()) CheckNamesakes();
  FenceDeadHosts();
}

void DirectoryRestore::FenceDeadHosts() {
  for (uint32_t index = 0; index < world_.GetHostCount(); ++index) {
    if (world_.GetHost(index).IsDead()) world_.FenceHost(index);
  }
}

}  // namespace cutover::swarm

#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "swarm/duplicate_daemon.h"
#include "swarm/fault_injector.h"
#include "swarm/loss_oracle.h"

namespace cutover::swarm {

// Takes backups and restores any of them, or an empty directory, at any moment. It also ends
// continuity streams without a restore. It spares only a case that no host can detect, as listed in
// journal/directory-generations.md: a silent host that no other host can name.
class DirectoryRestore {
 public:
  DirectoryRestore(simulator::Testbed& testbed, const Plan& plan, FaultInjector& faults,
                   LossOracle& losses, uint64_t seed);

  void TakeBackup();
  // Schedules backups and restores within the next `Plan::duration`.
  void StartBurst();
  // May schedule a backup or a restore, and faults on the migration's two hosts.
  void OnPhase(MigrationPhase phase, uint32_t source, uint32_t destination);
  // Runs the world until a random moment, or until about the next step of a recovery.
  void RunInterval();
  // It starts no further outage. The caller heals once it is idle.
  void Stop() { is_stopped_ = true; }
  bool IsIdle() const { return outage_count_ == 0 && (is_stopped_ || !is_outage_scheduled_); }
  void OnHealed() { heal_time_ = world_.Now(); }
  void StopDuplicate() { duplicate_.reset(); }

 private:
  void Schedule(Duration delay, const std::function<void()>& action);
  Duration DrawLongDuration();
  Duration DrawOutageDuration();
  void SplitHosts(uint32_t source, uint32_t destination, Duration duration);
  void SilenceHost(uint32_t index);
  void StartOutage(Duration duration);
  void Restore();
  void EndStreams();
  void StartDuplicate();
  bool IsRecorded(const simulator::VirtualHost& host) const;
  bool IsKnownToReportedHost(const simulator::VirtualHost& host) const;
  bool IsUndetectable(const simulator::VirtualHost& host) const;
  void KillUndetectableHosts();

  simulator::Testbed& testbed_;
  simulator::World& world_;
  const Plan& plan_;
  FaultInjector& faults_;
  LossOracle& losses_;
  Random random_;
  // The first is empty.
  std::vector<MemoryDatabase::Backup> backups_{1};
  uint32_t started_restore_count_ = 0;
  uint32_t outage_count_ = 0;
  TimePoint heal_time_ = kNever;
  bool is_outage_scheduled_ = false;
  bool is_stopped_ = false;
  std::optional<DuplicateDaemon> duplicate_;
};

}  // namespace cutover::swarm

#include "swarm/directory_restore.h"

#include <algorithm>
#include <map>

#include "directory/recovery/generation.h"
#include "directory/recovery/host_ring.h"
#include "swarm/draw.h"

namespace cutover::swarm {
namespace {

using simulator::VirtualHost;

constexpr Duration kMaxInterval = 20s;
// kMinRecoveryDuration on the fastest clock that a plan draws.
constexpr Duration kMinSilence = kMinRecoveryDuration * 10 / 13;

}  // namespace

DirectoryRestore::DirectoryRestore(simulator::Testbed& testbed, const Plan& plan,
                                   FaultInjector& faults, LossOracle& losses, uint64_t seed)
    : testbed_(testbed),
      world_(testbed.GetWorld()),
      plan_(plan),
      faults_(faults),
      losses_(losses),
      random_(seed) {
  losses.OnGenerationChange([this] { KillUndetectableHosts(); });
}

void DirectoryRestore::TakeBackup() {
  backups_.push_back(world_.GetDirectory().GetDatabase().CreateBackup());
  world_.GetFabric().Trace(world_.GetDirectory().GetMachine(), "BACKUP {} at revision {}",
                           backups_.size() - 1, backups_.back().revision);
}

void DirectoryRestore::Schedule(Duration delay, const std::function<void()>& action) {
  world_.GetScheduler().ScheduleAfter(delay, [this, action] {
    if (!is_stopped_) action();
  });
}

void DirectoryRestore::StartBurst() {
  const auto draw_delay = [this] { return simulator::DrawDuration(random_, plan_.duration); };
  Schedule(draw_delay(), [this] { TakeBackup(); });
  if (random_.DrawBool(plan_.restore_phase ? 0.2 : 0.6)) {
    Schedule(draw_delay(), [this] { StartOutage(DrawOutageDuration()); });
  }
  if (random_.DrawBool(0.3)) Schedule(draw_delay(), [this] { EndStreams(); });
}

// A restore matters most when it erases a decision that only one side of a handoff knows. So the
// sides are split first, and often change their roles at the outage.
void DirectoryRestore::OnPhase(MigrationPhase phase, uint32_t source, uint32_t destination) {
  if (is_stopped_ || started_restore_count_ == plan_.max_restore_count ||
      phase != plan_.restore_phase || is_outage_scheduled_ || !random_.DrawBool(0.5)) {
    return;
  }
  is_outage_scheduled_ = true;
  if (random_.DrawBool(0.8)) TakeBackup();
  const Duration delay = DrawLogDuration(random_, 20ms, 1s);
  SplitHosts(source, destination, delay + DrawLongDuration());
  const bool is_source_excluded = random_.DrawBool(0.5);
  const uint32_t excluded = is_source_excluded ? source : destination;
  const uint32_t other = is_source_excluded ? destination : source;
  const Duration outage_duration = DrawOutageDuration();
  if (random_.DrawBool(0.85)) {
    // If it ends after the restore, a write may arrive before its host sees the stream end.
    const Duration overlap =
        random_.DrawBool(0.3) ? 0s : outage_duration + DrawLogDuration(random_, 10ms, 1s);
    faults_.InjectFault(FaultKind::kDirectoryPartition, excluded, other, delay + overlap);
  }
  if (random_.DrawBool(0.2)) {
    Schedule(simulator::DrawDuration(random_, delay), [this] { TakeBackup(); });
  }
  Schedule(delay, [=, this] {
    is_outage_scheduled_ = false;
    if (random_.DrawBool(0.8)) SilenceHost(other);
    if (random_.DrawBool(0.15)) SilenceHost(excluded);
    random_.DrawBool(0.9) ? StartOutage(outage_duration) : world_.GetDirectory().EndStreams();
  });
}

Duration DirectoryRestore::DrawLongDuration() { return DrawLogDuration(random_, 1s, 20s); }

Duration DirectoryRestore::DrawOutageDuration() { return DrawLogDuration(random_, 1ms, 5s); }

// The source's messages stop later, so that FINAL or RELEASE may be its last.
void DirectoryRestore::SplitHosts(uint32_t source, uint32_t destination, Duration duration) {
  faults_.InjectFault(FaultKind::kPartitionOneWay, destination, source, duration);
  if (random_.DrawBool(0.15)) return;
  const auto cut_off_source = [=, this] {
    faults_.InjectFault(FaultKind::kPartitionOneWay, source, destination, duration);
  };
  if (random_.DrawBool(0.2)) return cut_off_source();
  Schedule(DrawLogDuration(random_, 100us, 3ms), cut_off_source);
}

void DirectoryRestore::SilenceHost(uint32_t index) {
  using enum FaultKind;
  const FaultKind kind = DrawOneOf(random_, {kKill, kPause, kDirectoryPartition});
  faults_.InjectFault(kind, index, index, DrawLongDuration());
}

void DirectoryRestore::RunInterval() {
  const auto run_until = [this](const auto& condition, Duration timeout) {
    world_.RunUntil([&] { return !testbed_.GetViolations().IsEmpty() || condition(); }, timeout);
  };
  const TimePoint start_time = world_.Now();
  const auto has_new_generation = [&] { return losses_.GetGenerationStartTime() >= start_time; };
  const auto is_never_true = [] { return false; };
  if (random_.DrawBool(0.3)) return run_until(is_never_true, DrawLogDuration(random_, 10ms, 20s));
  if (!losses_.HasCurrentGeneration() || !IsIdle()) {
    run_until(has_new_generation, kMaxInterval);
    if (random_.DrawBool(0.6)) return;
  }
  const TimePoint opening_time = losses_.GetGenerationStartTime() + kMinRecoveryDuration;
  run_until(is_never_true, std::max(opening_time - world_.Now(), Duration::zero()));
}

// Paused members keep their streams open until they are killed for the restore.
void DirectoryRestore::StartOutage(Duration duration) {
  if (started_restore_count_ == plan_.max_restore_count) return;
  ++started_restore_count_;
  ++outage_count_;
  simulator::VirtualDirectory& directory = world_.GetDirectory();
  world_.GetFabric().Trace(directory.GetMachine(), "STOPPING for a restore");
  directory.SetAllMembersUp(false);
  if (random_.DrawBool(0.7)) directory.EndStreams();
  world_.GetScheduler().ScheduleAfter(duration, [this] { Restore(); });
}

void DirectoryRestore::Restore() {
  simulator::VirtualDirectory& directory = world_.GetDirectory();
  const size_t index =
      random_.DrawBool(0.5) ? backups_.size() - 1 : random_.DrawBelow(backups_.size());
  world_.GetFabric().Trace(directory.GetMachine(), "RESTORING backup {} at revision {}", index,
                           backups_[index].revision);
  // The end of another fault may have started the members.
  directory.SetAllMembersUp(false);
  losses_.RetireGenerations();
  testbed_.RestoreDirectory(backups_[index]);
  directory.SetAllMembersUp(true);
  --outage_count_;
  if (random_.DrawBool(0.2)) {
    Schedule(DrawLogDuration(random_, 1ms, 10s), [this] { StartDuplicate(); });
  }
}

void DirectoryRestore::EndStreams() {
  simulator::VirtualDirectory& directory = world_.GetDirectory();
  const bool is_restart = random_.DrawBool(0.3);
  const simulator::Machine& machine =
      is_restart ? directory.GetMachine()
                 : world_.GetMachine(DrawBetween(random_, 0, world_.GetHostCount() - 1));
  world_.GetFabric().Trace(machine, "FAULT end of continuity streams");
  is_restart ? directory.EndStreams() : directory.EndStreamsOf(machine);
}

void DirectoryRestore::StartDuplicate() {
  const VirtualHost& host = world_.GetHost(DrawBetween(random_, 0, world_.GetHostCount() - 1));
  if (duplicate_ || !host.IsReady()) return;
  world_.GetFabric().Trace(world_.GetOperator().GetMachine(), "DUPLICATE of {}", host.GetName());
  duplicate_.emplace(
      testbed_, host, [this, &host] { return host.IsDead() || IsUndetectable(host); },
      plan_.world.hosts.front().core.mutation);
}

bool DirectoryRestore::IsRecorded(const VirtualHost& host) const {
  return losses_.ReadHost(host).value_or(HostView()).record.ref().incarnation() >=
         host.GetRef().incarnation;
}

// The first incarnations have read their successors in the ring before any fault.
bool DirectoryRestore::IsKnownToReportedHost(const VirtualHost& host) const {
  if (host.GetRef().incarnation != 1) return false;
  // In descending order from the host's id, wrapping around.
  std::map<uint64_t, const VirtualHost*> predecessors;
  for (uint32_t index = 0; index < world_.GetHostCount(); ++index) {
    const VirtualHost& other = world_.GetHost(index);
    const auto id = static_cast<uint64_t>(HostRef::Create(other.GetName(), 0, "").id);
    if (&other != &host) predecessors[static_cast<uint64_t>(host.GetRef().id) - id] = &other;
  }
  if (predecessors.size() > kSuccessorCount) predecessors.erase(--predecessors.end());
  return std::ranges::any_of(predecessors, [this](const auto& entry) {
    const records::HostRecord record = losses_.ReadHost(*entry.second).value_or(HostView()).record;
    return record.ref().incarnation() == 1 &&
           record.reported_generation() == losses_.ReadGeneration().id;
  });
}

bool DirectoryRestore::IsUndetectable(const VirtualHost& host) const {
  const TimePoint start_time = losses_.GetGenerationStartTime();
  return losses_.HasCurrentGeneration() && !IsRecorded(host) && start_time < heal_time_ &&
         world_.Now() >= start_time + kMinSilence && !IsKnownToReportedHost(host);
}

// The others cannot tell such a host from a dead one, so its death makes their verdict true, and
// the checks need no exemption. One without a VM lives on, and must set the directory back.
void DirectoryRestore::KillUndetectableHosts() {
  if (!losses_.ReadGeneration().is_open) return;
  for (uint32_t index = 0; index < world_.GetHostCount(); ++index) {
    VirtualHost& host = world_.GetHost(index);
    if (!host.IsReady() || host.GetCore().ListVms().empty() || !IsUndetectable(host)) continue;
    world_.GetFabric().Trace(world_.GetMachine(index), "UNDETECTABLE: silent and unnamed");
    host.Kill();
  }
}

}  // namespace cutover::swarm

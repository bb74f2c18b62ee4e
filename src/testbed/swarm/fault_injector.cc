#include "swarm/fault_injector.h"

#include "drain/drain_snapshot.h"
#include "drain/scheduler/destination_table.h"
#include "swarm/draw.h"
#include "swarm/stored_records.h"

namespace cutover::swarm {

using simulator::Machine;

// Healing does not recall the packets in flight, so the delay must be well below the time that a
// run has to converge.
constexpr Duration kMaxDelay = 2s;

void FaultInjector::Start() {
  world_.GetFabric().SetOptions(plan_.faulty_links);
  world_.GetDirectory().GetOptions() = plan_.faulty_directory;
  ScheduleRandomFault();
}

void FaultInjector::Heal() {
  is_stopped_ = true;
  world_.GetFabric().SetOptions(plan_.world.links);
  world_.GetFabric().RemoveAllFaults();
  world_.GetDirectory().GetOptions() = plan_.world.directory;
  world_.GetDirectory().SetAllMembersUp(true);
  world_.GetDirectory().SetQuotaExceeded(false);
  for (uint32_t index = 0; index < world_.GetHostCount(); ++index) {
    world_.GetHost(index).GetProcess().Resume();
    world_.GetHost(index).SetShortOfMemory(false);
  }
}

void FaultInjector::ScheduleRandomFault() {
  const double delay_seconds = random_.DrawExponential(ToSeconds(plan_.mean_fault_interval));
  world_.GetScheduler().ScheduleAfter(FromSeconds(delay_seconds), [this] {
    if (is_stopped_) return;
    const uint32_t target = DrawHost();
    if (!is_idle_) Inject(target, DrawHost());
    ScheduleRandomFault();
  });
}

void FaultInjector::InjectAround(uint32_t source, uint32_t destination) {
  if (is_stopped_) return;
  if (random_.DrawBool(0.5)) std::swap(source, destination);
  const uint32_t target = random_.DrawBool(0.85) ? source : DrawHost();
  const uint32_t other = random_.DrawBool(0.8) ? destination : DrawHost();
  Inject(target, other);
  InjectFollowUps(target, other);
}

void FaultInjector::InjectAtSchedulers(uint32_t source) {
  if (is_stopped_) return;
  const auto directive =
      ReadRecord<records::HostDirective>(world_, GetDirectiveKey(world_.GetHost(source).GetName()));
  for (const v1::HostRef& scheduler : directive.plan().schedulers()) {
    const FaultKind kind =
        DrawOneOf(random_, {FaultKind::kKill, FaultKind::kPause, FaultKind::kPartition,
                            FaultKind::kPartitionOneWay, FaultKind::kIsolate, FaultKind::kDelay});
    if (IsOverKillLimit(kind)) return;
    InjectFault(kind, world_.FindHost(scheduler.name()).GetIndex(), source,
                DrawLogDuration(random_, kReportTimeout / 4, 4 * kReportTimeout));
    ++scheduler_fault_count_;
    if (random_.DrawBool(0.5)) return;
  }
}

// The worst cases need several faults on one handoff, such as a partition and then a death.
void FaultInjector::InjectFollowUps(uint32_t target, uint32_t other) {
  while (random_.DrawBool(plan_.follow_up_probability)) {
    const Duration delay = random_.DrawBool(0.4) ? 0ms : DrawLogDuration(random_, 100us, 50ms);
    if (random_.DrawBool(0.3)) std::swap(target, other);
    world_.GetScheduler().ScheduleAfter(delay, [this, target, other] {
      if (!is_stopped_) Inject(target, other);
    });
  }
}

void FaultInjector::InjectLastFault(Duration duration) {
  is_stopped_ = true;
  const uint32_t target = DrawHost();
  Inject(target, DrawHost(), duration);
}

void FaultInjector::Inject(uint32_t target, uint32_t other,
                           std::optional<Duration> fixed_duration) {
  const auto kind = static_cast<FaultKind>(DrawWeightedIndex(random_, plan_.fault_weights));
  if (IsOverKillLimit(kind)) return;
  if (other == target) other = (target + 1) % world_.GetHostCount();
  InjectFault(kind, target, other, fixed_duration.value_or(DrawFaultDuration()));
}

void FaultInjector::InjectFault(FaultKind kind, uint32_t target, uint32_t other,
                                Duration duration) {
  if (kind == FaultKind::kKill && world_.GetHost(target).IsDead()) return;
  const auto index = static_cast<size_t>(kind);
  ++counts_[index];
  const Machine* first = &world_.GetMachine(target);
  const Machine* second = &world_.GetMachine(other);
  world_.GetFabric().Trace(*first, "FAULT {} for {} us, other host {}", kFaultNames[index],
                           duration / 1us, second->name);
  switch (kind) {
    case FaultKind::kKill:
      KillHost(target, duration);
      break;
    case FaultKind::kPause:
      PauseHost(target, duration);
      break;
    case FaultKind::kDirectoryPartition:
    case FaultKind::kIsolate:
      second = kind == FaultKind::kIsolate ? nullptr : &world_.GetDirectory().GetMachine();
      [[fallthrough]];
    case FaultKind::kPartition:
      AddLinkFault({second, first}, duration);
      [[fallthrough]];
    case FaultKind::kPartitionOneWay:
      AddLinkFault({first, second}, duration);
      break;
    case FaultKind::kDelay:
      AddLinkFault(
          {first, second, false, simulator::DrawDuration(random_, std::min(duration, kMaxDelay))},
          duration);
      break;
    case FaultKind::kDirectoryQuota:
      ExhaustResource(
          std::bind_front(&simulator::VirtualDirectory::SetQuotaExceeded, &world_.GetDirectory()),
          duration);
      break;
    case FaultKind::kMemoryShortage:
      ExhaustResource(
          std::bind_front(&simulator::VirtualHost::SetShortOfMemory, &world_.GetHost(target)),
          duration);
      break;
    default:
      StopDirectory(kind == FaultKind::kDirectoryOutage, duration);
  }
}

bool FaultInjector::IsOverKillLimit(FaultKind kind) const {
  return kind == FaultKind::kKill && counts_[static_cast<size_t>(kind)] >= plan_.max_kill_count;
}

Duration FaultInjector::DrawFaultDuration() {
  if (simulator::DrawEvent(random_, plan_.long_fault_probability)) {
    return DrawLogDuration(random_, 1s, 20s);
  }
  return DrawLogDuration(random_, 1ms, plan_.max_fault_duration);
}

void FaultInjector::KillHost(uint32_t index, Duration duration) {
  simulator::Scheduler& scheduler = world_.GetScheduler();
  simulator::VirtualHost& host = world_.GetHost(index);
  host.Kill();
  ++unhandled_death_count_;
  // Only a successor can fence an incarnation that died before it knew its own number.
  const bool is_restarted = host.GetRef().incarnation == 0 || random_.DrawBool(0.7);
  const bool is_fenced = !is_restarted || random_.DrawBool(0.3);
  if (is_fenced) {
    scheduler.ScheduleAfter(simulator::DrawDuration(random_, duration), [this, index, &host] {
      if (&world_.GetHost(index) == &host) world_.FenceHost(index);
    });
  }
  scheduler.ScheduleAfter(duration, [this, index, is_restarted, &host] {
    // The operator may have restarted it.
    if (is_restarted && &world_.GetHost(index) == &host) world_.RestartHost(index);
    --unhandled_death_count_;
  });
}

void FaultInjector::PauseHost(uint32_t index, Duration duration) {
  simulator::Process& process = world_.GetHost(index).GetProcess();
  process.Pause();
  world_.GetScheduler().ScheduleAfter(duration, [&process] { process.Resume(); });
}

void FaultInjector::AddLinkFault(const simulator::LinkFault& fault, Duration duration) {
  const uint64_t id = world_.GetFabric().AddFault(fault);
  world_.GetScheduler().ScheduleAfter(duration, [this, id] { world_.GetFabric().RemoveFault(id); });
}

void FaultInjector::ExhaustResource(const std::function<void(bool)>& set, Duration duration) {
  set(true);
  world_.GetScheduler().ScheduleAfter(duration, [set] { set(false); });
}

void FaultInjector::StopDirectory(bool is_outage, Duration duration) {
  simulator::VirtualDirectory& directory = world_.GetDirectory();
  if (is_outage) {
    directory.SetAllMembersUp(false);
  } else {
    directory.SetMemberUp(directory.GetLeader().value_or(0), false);
  }
  world_.GetScheduler().ScheduleAfter(duration, [&directory] { directory.SetAllMembersUp(true); });
}

}  // namespace cutover::swarm

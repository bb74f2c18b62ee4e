#pragma once

#include <array>
#include <functional>
#include <optional>

#include "simulator/world.h"
#include "swarm/plan.h"

namespace cutover::swarm {

using FaultCounts = std::array<uint64_t, kFaultNames.size()>;

// Injects a plan's faults. Each ends by itself: a killed host is restarted, or fenced, or both.
class FaultInjector {
 public:
  FaultInjector(simulator::World& world, const Plan& plan, uint64_t seed)
      : world_(world), plan_(plan), random_(seed) {}

  // Makes the links and the directory unreliable, and injects faults at random times.
  void Start();
  // While it is idle, it injects no fault at random times.
  void SetIdle(bool is_idle) { is_idle_ = is_idle; }
  // Ends every fault but those of dead hosts, which end as scheduled.
  void Heal();

  // Injects faults on the ends of a migration, or on another host. May be called from any event.
  void InjectAround(uint32_t source, uint32_t destination);

  // Injects faults on the first rack schedulers of the drain of host `source`, if it has any.
  void InjectAtSchedulers(uint32_t source);

  // Injects one fault of `kind`, whatever the plan's weights and its limit on kills are.
  void InjectFault(FaultKind kind, uint32_t target, uint32_t other, Duration duration);

  // Injects one fault that lasts `duration`, and no further ones.
  void InjectLastFault(Duration duration);

  bool HasUnhandledDeaths() const { return unhandled_death_count_ > 0; }
  const FaultCounts& GetCounts() const { return counts_; }
  uint64_t GetSchedulerFaultCount() const { return scheduler_fault_count_; }

 private:
  void ScheduleRandomFault();
  void Inject(uint32_t target, uint32_t other,
              std::optional<Duration> fixed_duration = std::nullopt);
  void InjectFollowUps(uint32_t target, uint32_t other);
  bool IsOverKillLimit(FaultKind kind) const;
  Duration DrawFaultDuration();
  void KillHost(uint32_t index, Duration duration);
  void PauseHost(uint32_t index, Duration duration);
  void AddLinkFault(const simulator::LinkFault& fault, Duration duration);
  void StopDirectory(bool is_outage, Duration duration);
  // Calls `set(true)` now, and `set(false)` after `duration`.
  void ExhaustResource(const std::function<void(bool)>& set, Duration duration);
  uint32_t DrawHost() { return static_cast<uint32_t>(random_.DrawBelow(world_.GetHostCount())); }

  simulator::World& world_;
  const Plan& plan_;
  Random random_;
  FaultCounts counts_{};
  uint64_t scheduler_fault_count_ = 0;
  uint32_t unhandled_death_count_ = 0;
  bool is_stopped_ = false;
  bool is_idle_ = false;
};

}  // namespace cutover::swarm

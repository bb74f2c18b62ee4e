#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/random.h"
#include "runner/run_context.h"

namespace cutover {

// One occurrence of a scenario's fault.
struct InjectedFault {
  const ScenarioFault* fault = nullptr;
  std::vector<Node> targets;
  // Empty unless the fault has `between`.
  std::vector<Node> remotes;
  std::string description;
  // From before the fault was in force until after it was healed.
  TimePoint start;
  TimePoint end = kNever;
  bool is_healing = false;
};

// Injects and heals a scenario's faults. Hosts hold a trigger for each fault that needs a
// migration; the first usable hit wins, and the others are declined.
class FaultInjector {
 public:
  explicit FaultInjector(RunContext& context);

  // Arms the faults. `steps_start` may be in the future.
  void Start(TimePoint steps_start);
  // Disarms them.
  void Stop();
  // Ends each fault that is in force, except the kill of a host with no duration.
  void HealAll();

  void OnPhaseHit(const runner::PhaseHit& hit, const std::function<void()>& done);
  runner::HostCommand GetTriggerCommand() const;

  // Counts the faults whose duration is still running.
  size_t CountUnhealedFaults() const;
  PlanProgress GetProgress() const;
  const std::deque<InjectedFault>& GetFaults() const { return faults_; }

 private:
  struct Plan {
    const ScenarioFault* fault = nullptr;
    uint32_t injected_count = 0;
    TimePoint not_before;
    // True while the roles of a hit are being resolved.
    bool is_injecting = false;
    std::set<AttemptId> used_attempts;
  };

  bool IsArmed(const Plan& plan) const;
  void Arm(Plan& plan, TimePoint not_before);
  void PublishTriggers();
  void TryInjection(Plan& plan, const runner::PhaseHit& hit, const std::function<void()>& done);
  std::optional<InjectedFault> ResolveRoles(const ScenarioFault& fault, const runner::PhaseHit& hit,
                                            std::optional<uint32_t> leader);
  std::vector<Node> ResolveRole(const FaultTarget& target, const runner::PhaseHit& hit,
                                std::optional<uint32_t> leader);
  void Inject(InjectedFault& injected, const Fleet::StatusCallback& done);
  void Heal(InjectedFault& injected);
  void PublishLinkRules(const Fleet::StatusCallback& done);

  RunContext& context_;
  Random random_;
  std::vector<Plan> plans_;
  std::deque<InjectedFault> faults_;
  bool is_active_ = false;
  Timer publish_timer_;
};

}  // namespace cutover

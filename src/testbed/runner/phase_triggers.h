#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/timer.h"
#include "migration/migration_observer.h"
#include "runner/host_agent.h"
#include "scenario/scenario.h"

namespace cutover {

// One host's armed faults. It reports each migration that reaches an armed phase, and holds the
// host in that phase until the runner has answered.
class PhaseTriggers {
 public:
  // Returns the names of the hosts on which a VM's peers are thought to be.
  using PeerLocator = std::function<std::vector<std::string>(VmId)>;

  PhaseTriggers(const std::vector<ScenarioFault>& faults, TimerQueue& timers, Duration clock_offset,
                PhaseListener& listener, PeerLocator locate_peers);

  absl::Status SetTriggers(const runner::Triggers& triggers);

  void OnMigrationEvent(const MigrationEvent& event);
  void OnAttemptEnded(AttemptId attempt);

  // The attempts of which this host is the source.
  size_t GetInFlightCount() const { return in_flight_.size(); }

 private:
  void OfferAttemptInFlight();
  void ReportHit(const runner::Trigger& trigger, runner::PhaseHit hit);

  const std::vector<ScenarioFault>& faults_;
  TimerQueue& timers_;
  // How far the clock of timers_ is ahead of the runner's.
  Duration clock_offset_;
  PhaseListener& listener_;
  PeerLocator locate_peers_;
  std::vector<runner::Trigger> triggers_;
  // Oldest first.
  std::vector<runner::PhaseHit> in_flight_;
  // For faults with no phase, which take a migration that is in flight when they are due.
  Timer due_timer_;
};

}  // namespace cutover

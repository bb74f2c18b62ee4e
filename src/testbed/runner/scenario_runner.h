#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/timer.h"
#include "report/report.h"
#include "runner/fleet.h"
#include "scenario/scenario.h"

namespace cutover {

class KeyValueStore;
class Topology;

// All of it must outlive the runner.
struct RunnerEnvironment {
  const Topology& topology;
  Fleet& fleet;
  // The operator's connection to the directory, which link faults of hosts do not affect.
  KeyValueStore& store;
  TimerQueue& timers;
  // Receives one line for each stage, step and fault. May be empty.
  std::function<void(const std::string&)> log;
  // As in DrainEnvironment.
  std::function<int64_t()> get_unix_ms;
};

// Runs a scenario on a fleet: it creates and boots the VMs, starts the traffic, takes the steps,
// injects the faults, heals, and passes the records to the checkers. It does no I/O, belongs to one
// thread, and makes the same calls whenever it receives the same events.
class ScenarioRunner {
 public:
  static std::unique_ptr<ScenarioRunner> Create(const RunnerEnvironment& environment);
  virtual ~ScenarioRunner() = default;

  // A run that fails or times out ends with a report too. The caller sets its `mode` and `cut`.
  virtual void Run(std::function<void(Report)> done) = 0;

  // In place of Run, for traffic that lasts while an operator takes the steps. StartTraffic returns
  // the time that StopAndVerify takes; the two may be called on different runners.
  virtual void StartTraffic(std::function<void(const absl::StatusOr<TimePoint>&)> done) = 0;
  virtual void StopAndVerify(TimePoint traffic_start, std::function<void(Report)> done) = 0;

  // The sums over the hosts that are running.
  virtual void GetStatus(std::function<void(const runner::HostStatus&)> done) = 0;

  // `done` runs once the fault is in force or is declined, and from within this call if the fleet's
  // callbacks run from within theirs.
  virtual void OnPhaseHit(const runner::PhaseHit& hit, std::function<void()> done) = 0;

  // Says that a host died or started for a reason other than Fleet::ControlNode. `time` is
  // when it was last known to be alive. It is fenced one second after the call.
  virtual void OnHostDied(uint32_t host_index, TimePoint time) = 0;
  virtual void OnHostStarted(uint32_t host_index) = 0;
};

}  // namespace cutover

#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "scenario/scenario.h"
#include "workload/topology.h"

namespace cutover {

// A fault that took place. A "restart" step and a host that died by itself are kills too.
struct FaultFact {
  FaultAction action = FaultAction::kKill;
  // Absent if it hit only the directory or a link to the directory, which exempts nothing.
  std::optional<HostIndex> host;
  // Set if it hit only the link between `host` and this one.
  std::optional<HostIndex> remote_host;
  // From just before it was applied until it was known to be undone; for a kill, until the next
  // incarnation was started.
  TimePoint start;
  TimePoint end = kNever;
  // For the report's page, such as "kill r1h2 (destination) at cut". A fault of several hosts has
  // one fact for each, and only the first has this.
  std::string description;
};

// Counters of a host's process and of its machine's cores, of which only differences have a
// meaning.
struct CoreUsage {
  double elapsed_seconds = 0;
  double daemon_seconds = 0;
  // The time of all cores, and its parts other than idling.
  double core_seconds = 0;
  double busy_seconds = 0;
  double disk_seconds = 0;
  double stolen_seconds = 0;
};

// What the runner knows of a run and the ledgers do not. Times are on the hosts' common clock.
struct RunFacts {
  TimePoint steps_start;
  TimePoint steps_end;
  // When the traffic stopped.
  TimePoint end;
  std::vector<FaultFact> faults;
  // Those that must be empty at the end: their drain finished, and they were not uncordoned.
  std::vector<HostIndex> drained_hosts;

  // Of all hosts: in the whole run, in the warm-up, and during the steps.
  double cpu_seconds = 0;
  double warmup_cpu_seconds = 0;
  double steps_cpu_seconds = 0;
  uint64_t max_overhead_bytes = 0;
  // Samples from the first step on.
  std::map<HostIndex, std::map<TimePoint, CoreUsage>> core_usage;
};

}  // namespace cutover

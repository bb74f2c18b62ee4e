#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <string>

#include "base/mutation.h"
#include "migration/migration_options.h"
#include "report/report.h"
#include "scenario/scenario.h"

namespace cutover::simulator {

struct SimulationOptions {
  CutMode cut_mode = CutMode::kUnaligned;
  // For tests, which prove the checkers with it.
  Mutation mutation = Mutation::kNone;
  // Multiplies every rate in [traffic].
  double traffic_scale = 1;
  // Multiplies the guests' memory and dirty rates and the migration bandwidth, so that a drain
  // takes about as long.
  double memory_scale = 1;
  // It does not affect the report.
  uint32_t thread_count = 1;

  // Receives one line for each stage, step and fault, and for each virtual second. May be empty.
  std::function<void(const std::string&)> log;
  // Logs every event and packet too. It limits the run to one thread.
  bool is_tracing = false;
};

// Runs a scenario in virtual time. Equal arguments give equal reports. InvalidArgument if the
// scenario is impossible or does not fit this machine's memory.
absl::StatusOr<Report> Simulate(Scenario scenario, const SimulationOptions& options);

}  // namespace cutover::simulator

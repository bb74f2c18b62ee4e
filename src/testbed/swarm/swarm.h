#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "swarm/seed_run.h"

namespace cutover::swarm {

struct SwarmOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  uint32_t job_count = 1;
  // No seed starts once this many have failed.
  uint32_t max_failure_count = 1;
  PlanOverrides overrides;
  // Receives the number of finished seeds about once a second. May be empty.
  std::function<void(uint64_t)> on_progress;
};

struct SeedFailure {
  uint64_t seed = 0;
  std::string reason;
};

struct SwarmResult {
  Statistics statistics;
  // In ascending order of seed.
  std::vector<SeedFailure> failures;
};

// Runs the seeds in child processes, so that a failed CUTOVER_CHECK, a crash or an endless loop is
// reported as its seed's failure. Some seeds run twice, and fail if the two runs differ. It forks:
// the caller must have no other thread.
absl::StatusOr<SwarmResult> RunSwarm(const SwarmOptions& options);

}  // namespace cutover::swarm

#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <string>

#include "bench/bench_settings.h"
#include "bench/scenario_overrides.h"
#include "report/report.h"

// Each of these runs to its end on the calling thread, with progress on standard error. They are
// for a command's main thread: they block SIGINT, SIGTERM and SIGHUP, on which they clean up and
// fail with Cancelled. InvalidArgument means bad input, or a scenario that does not fit.

namespace cutover {

// Runs a scenario on this machine, or as the first of several.
absl::StatusOr<Report> RunBench(const BenchSettings& settings);

// Takes part in a run as any machine but the first.
absl::Status JoinBench(const BenchSettings& settings);

// Starts a detached cluster with the scenario's hosts, VMs and traffic. Its steps and faults are
// ignored.
absl::Status StartScenarioCluster(const std::filesystem::path& directory,
                                  const std::string& scenario_path,
                                  const ClusterOverrides& overrides);

// Stops that traffic for good and checks the promises. The cluster stays up.
absl::StatusOr<Report> VerifyScenarioCluster(const std::filesystem::path& directory);

}  // namespace cutover

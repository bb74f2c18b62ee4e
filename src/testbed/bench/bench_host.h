#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <filesystem>

#include "bench/bench_settings.h"

namespace cutover {

struct BenchHostOptions {
  // A cutoverd configuration. The control socket is created beside it.
  std::filesystem::path config_file;
  ScenarioSource scenario;
  CutMode cut_mode = CutMode::kUnaligned;
  // Added to the monotonic clock, to give that of the run's first machine.
  Duration clock_offset{};
  uint32_t worker_thread_count = 1;
};

// Runs a daemon with a scenario's workload, ledger and fault hooks until it is stopped or fenced.
// It returns the exit status. Call it on the main thread: SIGSTOP reaches that thread first, so the
// host loop stops at once.
absl::StatusOr<int> RunBenchHost(const BenchHostOptions& options);

}  // namespace cutover

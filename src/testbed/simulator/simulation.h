#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <map>
#include <string>

#include "base/mutation.h"
#include "migration/migration_options.h"
#include "report/report.h"
#include "scenario/scenario.h"

namespace cutover::simulator {

// The links of a fleet. Each has a tail-drop queue in each direction.
struct FabricOptions {
  // In bytes per second; 0 keeps the scenario's.
  uint64_t host_rate = 0;
  uint64_t uplink_rate = 0;
  // By host name.
  std::map<std::string, uint64_t> slow_host_rates;
  uint64_t queue_bytes = 4 << 20;
  // Every link receives at an unlimited rate.
  bool limits_only_egress = false;
  // The bound of a uniform extra delay for what the hosts in `slow_host_rates` send.
  Duration slow_host_jitter{};
  // If above 0, each host has a HostNoise with this median delay, and pauses of ten times this. The
  // first host of three is descheduled for half of the time, and the others for a twentieth.
  Duration noise{};
};

struct SimulationOptions {
  // With queues, the run has one thread.
  FabricOptions fabric;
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

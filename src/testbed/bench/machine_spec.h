#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string_view>
#include <vector>

#include "bench/bench_settings.h"
#include "cluster/cluster_spec.h"

namespace cutover {

// In the cluster's directory.
inline constexpr std::string_view kScenarioFileName = "scenario.toml";
// In each host's directory.
inline constexpr std::string_view kControlSocketName = "control.sock";
inline constexpr std::string_view kLedgerFilePrefix = "ledger.";

std::vector<uint32_t> ListMachineHosts(const Topology& topology, const MachineSettings& machines,
                                       uint32_t machine_index);

// This machine's share of the cluster. Its hosts add `clock_offset` to their monotonic clocks.
ClusterSpec CreateMachineSpec(const Topology& topology, const BenchSettings& settings,
                              Duration clock_offset);

// InvalidArgument if the scenario cannot run on these machines, as when ports run out.
absl::Status ValidateMachines(const Topology& topology, const MachineSettings& machines);

}  // namespace cutover

#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <vector>

#include "bench/bench_settings.h"

namespace cutover {

// The peak memory of this machine's share of a run, given that a source frees each VM as it leaves.
uint64_t EstimatePeakMemory(const Topology& topology, const MachineSettings& machines);

// What the kernel reports as available, within the limit of this process's control group.
uint64_t GetAvailableMemory();

// Each host's `memory_reserve`. Hosts may share a machine, so each gets only what it is likely to
// receive, and never more than a host with the machine to itself has by default.
std::vector<uint64_t> DivideMemoryReserve(const Topology& topology, const MachineSettings& machines,
                                          uint64_t available_bytes);

// InvalidArgument if the estimate exceeds `available_bytes`.
absl::Status CheckMemoryFit(const Topology& topology, const MachineSettings& machines,
                            uint64_t available_bytes);

}  // namespace cutover

#include "bench/memory_fit.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <numeric>

#include "drain/drain_settings.h"
#include "memory/memory_reserve.h"

namespace cutover {
namespace {

constexpr uint64_t kHostOverheadBytes = 32 * kMiB;
// The workload's image, its heap and queues, and the kernel's memory for a process.
constexpr uint64_t kNativeOverheadBytes = 3 * kMiB;
constexpr uint64_t kMemberOverheadBytes = 64 * kMiB;

uint64_t EstimateVmBytes(const Topology& topology, VmIndex vm) {
  return topology.GetResidentBytes(vm) + (topology.IsNative(vm) ? kNativeOverheadBytes : 0);
}

// The most VMs that one host sends at once in any step.
uint32_t GetMaxInFlight(const Scenario& scenario) {
  uint32_t max_in_flight = 0;
  for (const ScenarioStep& step : scenario.steps) {
    if (step.action != StepAction::kDrain && step.action != StepAction::kMigrate) continue;
    max_in_flight = std::max(max_in_flight, step.max_in_flight_per_host != 0
                                                ? step.max_in_flight_per_host
                                                : FillDefaults({}).max_in_flight());
  }
  return max_in_flight;
}

// The racks' hosts that start with no VM that may move, or all of them if there is no such host.
std::vector<HostIndex> ListDestinations(const Topology& topology) {
  std::vector<HostIndex> rack_hosts;
  std::vector<HostIndex> destinations;
  for (HostIndex host = 0; host < topology.GetHosts().size(); ++host) {
    if (!topology.GetHosts()[host].rack.has_value()) continue;
    rack_hosts.push_back(host);
    if (std::ranges::none_of(topology.GetHosts()[host].vms,
                             [&](VmIndex vm) { return topology.MayMigrate(vm); })) {
      destinations.push_back(host);
    }
  }
  return destinations.empty() ? rack_hosts : destinations;
}

}  // namespace

uint64_t EstimatePeakMemory(const Topology& topology, const MachineSettings& machines) {
  const uint32_t max_in_flight = GetMaxInFlight(topology.GetScenario());
  uint64_t local_bytes = 0;
  uint64_t movable_bytes = 0;
  uint64_t in_flight_bytes = 0;
  for (HostIndex host = 0; host < topology.GetHosts().size(); ++host) {
    const bool is_local = machines.GetHostMachine(host) == machines.index;
    if (is_local) local_bytes += kHostOverheadBytes;
    std::vector<uint64_t> sizes;
    for (const VmIndex vm : topology.GetHosts()[host].vms) {
      if (is_local) local_bytes += EstimateVmBytes(topology, vm);
      if (topology.MayMigrate(vm)) sizes.push_back(EstimateVmBytes(topology, vm));
    }
    std::ranges::sort(sizes, std::greater());
    movable_bytes += std::reduce(sizes.begin(), sizes.end());
    sizes.resize(std::min<size_t>(sizes.size(), max_in_flight));
    in_flight_bytes += std::reduce(sizes.begin(), sizes.end());
  }
  for (uint32_t member = 0; member < topology.GetScenario().cluster.directory_members; ++member) {
    if (machines.GetMemberMachine(member) == machines.index) local_bytes += kMemberOverheadBytes;
  }
  // Each destination receives about an equal share of what moves.
  const std::vector<HostIndex> destinations = ListDestinations(topology);
  const uint64_t local_count = std::ranges::count_if(destinations, [&](HostIndex host) {
    return machines.GetHostMachine(host) == machines.index;
  });
  return local_bytes + std::min(in_flight_bytes, movable_bytes * local_count /
                                                     std::max<size_t>(destinations.size(), 1));
}

uint64_t GetAvailableMemory() {
  uint64_t available_bytes = UINT64_MAX;
  std::ifstream memory_info("/proc/meminfo");
  for (std::string word; memory_info >> word;) {
    uint64_t size_kib = 0;
    if (word == "MemAvailable:" && memory_info >> size_kib) available_bytes = size_kib * kKiB;
  }
  // The file holds "max" if there is no limit.
  uint64_t limit_bytes = 0;
  if (std::ifstream("/sys/fs/cgroup/memory.max") >> limit_bytes) {
    available_bytes = std::min(available_bytes, limit_bytes);
  }
  return available_bytes;
}

std::vector<uint64_t> DivideMemoryReserve(const Topology& topology, const MachineSettings& machines,
                                          uint64_t available_bytes) {
  uint64_t movable_bytes = 0;
  for (const auto& host : topology.GetHosts()) {
    for (const VmIndex vm : host.vms) {
      if (topology.MayMigrate(vm)) movable_bytes += EstimateVmBytes(topology, vm);
    }
  }
  std::vector<HostIndex> destinations = ListDestinations(topology);
  // A fast destination receives more than its share.
  const uint64_t share_bytes = movable_bytes * 4 / 3 / std::max<size_t>(destinations.size(), 1);
  std::erase_if(destinations,
                [&](HostIndex host) { return machines.GetHostMachine(host) != machines.index; });
  const uint64_t spare_bytes =
      available_bytes - std::min(available_bytes, EstimatePeakMemory(topology, machines));
  std::vector<uint64_t> sizes(topology.GetHosts().size());
  for (const HostIndex host : destinations) {
    sizes[host] = std::min(
        {share_bytes, spare_bytes / 3 * 2 / destinations.size(), GetDefaultReserveBytes()});
  }
  return sizes;
}

absl::Status CheckMemoryFit(const Topology& topology, const MachineSettings& machines,
                            uint64_t available_bytes) {
  const uint64_t needed_bytes = EstimatePeakMemory(topology, machines);
  if (needed_bytes <= available_bytes) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "the scenario \"{}\" needs about {} of memory on this machine, and {} is available; use "
      "smaller guests, more machines (--machines), or `cutover simulate`",
      topology.GetScenario().name, FormatSize(needed_bytes), FormatSize(available_bytes)));
}

}  // namespace cutover

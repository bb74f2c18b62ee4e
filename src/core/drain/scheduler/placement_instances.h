#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <vector>

#include "base/random.h"
#include "base/units.h"
#include "drain/scheduler/placement.h"

// Inputs for the placement's tests and benchmark.
namespace cutover {

struct PlacementInstance {
  void AddVm(size_t source_index, uint64_t memory_bytes, const std::string& group = "") {
    if (sources.size() <= source_index) sources.resize(source_index + 1);
    v1::VmSpec& vm = sources[source_index].vms.emplace_back();
    vm.set_memory_bytes(memory_bytes);
    vm.set_anti_affinity_group(group);
  }

  Candidate& AddCandidate(uint64_t free_bytes) {
    Candidate& candidate = candidates.emplace_back();
    candidate.capacity.capacity_bytes = free_bytes;
    return candidate;
  }

  // VMs that are each the peer of the next, and the last of the first.
  void AddRing(size_t source_index, size_t vm_count, uint64_t memory_bytes) {
    for (size_t index = 0; index < vm_count; ++index) AddVm(source_index, memory_bytes);
    PlacementSource& source = sources[source_index];
    const size_t first_index = source.vms.size() - vm_count;
    for (size_t index = 0; index < vm_count; ++index)
      source.peer_edges.push_back({first_index + index, first_index + ((index + 1) % vm_count), 1});
  }

  // A candidate that holds VMs of these sizes. `residents` must have one entry for each earlier
  // one.
  void AddHost(uint64_t capacity_bytes, const std::vector<uint64_t>& vm_sizes_bytes) {
    Candidate& candidate = AddCandidate(capacity_bytes);
    PlacementSource& host = residents.emplace_back();
    for (const uint64_t size_bytes : vm_sizes_bytes) {
      host.vms.emplace_back().set_memory_bytes(size_bytes);
      candidate.capacity.used_bytes += size_bytes;
    }
  }

  std::vector<PlacementSource> sources;
  std::vector<Candidate> candidates;
  std::vector<PlacementSource> residents;
};

inline PlacementInstance CreateUniformInstance(size_t source_count, size_t vms_per_source,
                                               size_t candidate_count) {
  PlacementInstance instance;
  for (size_t index = 0; index < source_count * vms_per_source; ++index) {
    instance.AddVm(index % source_count, 2 * kGiB);
  }
  for (size_t index = 0; index < candidate_count; ++index) instance.AddCandidate(256 * kGiB);
  return instance;
}

// An instance that is known to have a solution: each candidate has room for one to six VMs of
// mixed sizes, plus `slack_fraction` of that. A fifth of the VMs are in anti-affinity groups.
inline PlacementInstance CreateTightInstance(uint64_t seed, size_t source_count,
                                             size_t candidate_count, double slack_fraction) {
  const std::vector<uint64_t> sizes_gib = {1, 2, 2, 3, 4, 6, 7, 8, 12, 15, 16, 30};
  Random random(seed);
  PlacementInstance instance;
  for (size_t index = 0; index < candidate_count; ++index) {
    uint64_t total_bytes = 0;
    for (uint64_t slot = 1 + random.DrawBelow(6); slot > 0; --slot) {
      const uint64_t size_bytes = sizes_gib[random.DrawBelow(sizes_gib.size())] * kGiB;
      const std::string group = random.DrawBool(0.2) ? fmt::format("{}-{}", index / 15, slot) : "";
      instance.AddVm(random.DrawBelow(source_count), size_bytes, group);
      total_bytes += size_bytes;
    }
    instance.AddCandidate(
        static_cast<uint64_t>(static_cast<double>(total_bytes) * (1 + slack_fraction)));
  }
  return instance;
}

// VMs of 2 to 128 GiB, most of them small, with up to `total_bytes` together.
inline std::vector<uint64_t> DrawVmSizes(Random& random, uint64_t total_bytes) {
  const std::vector<uint64_t> sizes_gib = {2, 2, 2, 2, 2, 4, 4, 4, 4, 8, 8, 8, 8, 16, 16, 32, 64};
  std::vector<uint64_t> sizes_bytes;
  while (total_bytes >= 2 * kGiB) {
    const uint64_t size_bytes =
        (random.DrawBool(0.01) ? 128 : sizes_gib[random.DrawBelow(sizes_gib.size())]) * kGiB;
    if (size_bytes <= total_bytes) total_bytes -= sizes_bytes.emplace_back(size_bytes);
  }
  return sizes_bytes;
}

// Hosts of 512 GiB, each of which uses a share from `min_fill` to `max_fill` of that.
inline PlacementInstance CreateFleetInstance(uint64_t seed, size_t source_count,
                                             size_t candidate_count, double min_fill,
                                             double max_fill) {
  constexpr uint64_t kHostBytes = 512 * kGiB;
  Random random(seed);
  const auto draw_sizes = [&] {
    const double fill = min_fill + ((max_fill - min_fill) * random.DrawFraction());
    return DrawVmSizes(random, static_cast<uint64_t>(fill * kHostBytes));
  };
  PlacementInstance instance;
  for (size_t index = 0; index < source_count; ++index) {
    for (const uint64_t size_bytes : draw_sizes()) instance.AddVm(index, size_bytes);
  }
  for (size_t index = 0; index < candidate_count; ++index)
    instance.AddHost(kHostBytes, draw_sizes());
  return instance;
}

}  // namespace cutover

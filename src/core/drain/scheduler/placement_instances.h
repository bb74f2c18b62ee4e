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

  std::vector<PlacementSource> sources;
  std::vector<Candidate> candidates;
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

}  // namespace cutover

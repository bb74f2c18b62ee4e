#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "base/ids.h"
#include "base/random.h"
#include "drain/scheduler/host_capacity.h"

namespace cutover {

// How recently a host was patched.
struct PatchLevel {
  std::string version;
  uint64_t last_drained_id = 0;

  // Compares the versions, and between equal versions the drains.
  bool IsNewerThan(const PatchLevel& other) const;
};

// A host that is neither cordoned nor fenced, as placement sees it.
struct Candidate {
  HostRef host;
  HostCapacity capacity;
  // True if it was patched more recently than the sources, so that a VM need not leave it again.
  bool is_patched = false;
  uint64_t last_drained_id = 0;
  // 0 means unlimited.
  uint64_t bandwidth_bytes_per_second = 0;
  // Memory that its link has yet to receive.
  uint64_t inbound_bytes = 0;
  // As in HostUsage.
  bool runs_scheduler = false;
  std::optional<uint32_t> rack = std::nullopt;
  // Those of its VMs, and of the reserved ones.
  std::multiset<std::string> affinity_groups = {};

  bool HasAffinityWith(const v1::VmSpec& vm) const {
    return !vm.affinity_group().empty() && affinity_groups.contains(vm.affinity_group());
  }

  // The time for inbound_bytes and `extra_bytes`.
  double GetInboundSeconds(uint64_t extra_bytes = 0) const;

  void Reserve(const v1::VmSpec& vm);
  void Unreserve(const v1::VmSpec& vm);
};

// Returns false for the candidates to skip. Null skips none.
using CandidateFilter = std::function<bool(const Candidate&)>;

// The time for one copy of `size_bytes`. An unlimited link is taken to carry 10 Gbit/s.
double GetTransferSeconds(uint64_t size_bytes, uint64_t bandwidth_bytes_per_second);

// The lower of two limits, where 0 means unlimited.
uint64_t GetLowerLimit(uint64_t first, uint64_t second);

// Before all else, the three functions below prefer a host with the affinity group of `vm`.

// The index of the candidate that can hold `vm` and whose link finishes first. A patched host
// wins a tie, and outranks the others while its link finishes within `patched_limit_seconds`.
std::optional<size_t> FindLeastLoaded(std::span<const Candidate> candidates, const v1::VmSpec& vm,
                                      double patched_limit_seconds,
                                      const CandidateFilter& filter = nullptr);

// As FindLeastLoaded, for a choice that other hosts may be making from the same usage records.
// Of the third of the candidates that have the most free memory, it takes those whose links are
// free first, and draws one in proportion to its link's rate. Patched hosts outrank the others
// only if they are at least a third, since all choosers would otherwise meet on their links.
std::optional<size_t> DrawLeastLoaded(std::span<const Candidate> candidates, const v1::VmSpec& vm,
                                      Random& random, const CandidateFilter& filter);

// The index of the candidate that has the least memory left after it takes `vm`.
std::optional<size_t> FindBestFit(std::span<const Candidate> candidates, const v1::VmSpec& vm,
                                  const CandidateFilter& filter = nullptr);

// Says why none of the candidates can hold `vm`.
std::string DescribeWhyNoneFits(std::span<const Candidate> candidates, const v1::VmSpec& vm);

}  // namespace cutover

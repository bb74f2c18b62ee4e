#include "drain/scheduler/candidate.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <tuple>
#include <vector>

#include "base/units.h"
#include "directory/records/vm_attributes.h"

namespace cutover {
namespace {

constexpr uint64_t kAssumedBytesPerSecond = 1'250'000'000;
// A patched host is preferred until its link has this many times the VM's size to receive.
constexpr uint64_t kMaxPatchedCopyCount = 4;

bool IsEligible(const Candidate& candidate, const v1::VmSpec& vm, const CandidateFilter& filter) {
  return candidate.capacity.CanHold(vm) && (!filter || filter(candidate));
}

// The index of the first candidate with the lowest key among those that can hold `vm`.
template <typename KeyFunction>
std::optional<size_t> FindMinimum(std::span<const Candidate> candidates, const v1::VmSpec& vm,
                                  const CandidateFilter& filter, const KeyFunction& get_key) {
  std::optional<size_t> best_index;
  std::tuple<bool, decltype(get_key(candidates.front()))> best_key{};
  for (size_t index = 0; index < candidates.size(); ++index) {
    const Candidate& candidate = candidates[index];
    if (!candidate.capacity.CanHold(vm)) continue;
    const std::tuple key(!candidate.HasAffinityWith(vm), get_key(candidate));
    // The filter may cost far more than the key.
    if ((!best_index || key < best_key) && (!filter || filter(candidate))) {
      best_index = index;
      best_key = key;
    }
  }
  return best_index;
}

// Of the candidates that can hold `vm`, and at least two of them. Ties go to the earlier one.
std::vector<const Candidate*> ListEmptiestThird(std::span<const Candidate> candidates,
                                                const v1::VmSpec& vm,
                                                const CandidateFilter& filter) {
  std::vector<const Candidate*> eligible;
  for (const Candidate& candidate : candidates) {
    if (IsEligible(candidate, vm, filter)) eligible.push_back(&candidate);
  }
  std::ranges::stable_sort(eligible, std::greater(), [](const Candidate* candidate) {
    return candidate->capacity.GetFreeBytes();
  });
  if (eligible.size() > 2) eligible.resize(std::max<size_t>(eligible.size() / 3, 2));
  return eligible;
}

bool IsThirdPatched(std::span<const Candidate> candidates, const v1::VmSpec& vm,
                    const CandidateFilter& filter) {
  size_t eligible_count = 0;
  size_t patched_count = 0;
  for (const Candidate& candidate : candidates) {
    if (!IsEligible(candidate, vm, filter)) continue;
    ++eligible_count;
    if (candidate.is_patched) ++patched_count;
  }
  return patched_count >= eligible_count / 3;
}

}  // namespace

bool PatchLevel::IsNewerThan(const PatchLevel& other) const {
  const int version_order = strverscmp(version.c_str(), other.version.c_str());
  return version_order != 0 ? version_order > 0 : last_drained_id > other.last_drained_id;
}

double Candidate::GetInboundSeconds(uint64_t extra_bytes) const {
  return GetTransferSeconds(inbound_bytes + extra_bytes, bandwidth_bytes_per_second);
}

void Candidate::Reserve(const v1::VmSpec& vm) {
  capacity.Add(vm);
  inbound_bytes += vm.memory_bytes();
  if (!vm.affinity_group().empty()) affinity_groups.insert(vm.affinity_group());
}

void Candidate::Unreserve(const v1::VmSpec& vm) {
  capacity.Remove(vm);
  inbound_bytes -= vm.memory_bytes();
  if (HasAffinityWith(vm)) affinity_groups.erase(affinity_groups.find(vm.affinity_group()));
}

double GetTransferSeconds(uint64_t size_bytes, uint64_t bandwidth_bytes_per_second) {
  const uint64_t rate =
      bandwidth_bytes_per_second == 0 ? kAssumedBytesPerSecond : bandwidth_bytes_per_second;
  return static_cast<double>(size_bytes) / static_cast<double>(rate);
}

uint64_t GetLowerLimit(uint64_t first, uint64_t second) {
  return first == 0 || second == 0 ? std::max(first, second) : std::min(first, second);
}

std::optional<size_t> FindLeastLoaded(std::span<const Candidate> candidates, const v1::VmSpec& vm,
                                      double patched_limit_seconds, const CandidateFilter& filter) {
  return FindMinimum(candidates, vm, filter, [&](const Candidate& candidate) {
    const double seconds = candidate.GetInboundSeconds(vm.memory_bytes());
    const bool is_preferred = candidate.is_patched && seconds <= patched_limit_seconds;
    // A VM that stays in its pool leaves the hosts without one to the VMs that need them.
    const bool leaves_pool = candidate.capacity.pool != vm.pool();
    return std::tuple(leaves_pool, !is_preferred, seconds, !candidate.is_patched,
                      is_preferred ? ~candidate.last_drained_id : 0,
                      ~candidate.capacity.GetFreeBytes(), ~candidate.last_drained_id);
  });
}

std::optional<size_t> DrawLeastLoaded(std::span<const Candidate> candidates, const v1::VmSpec& vm,
                                      Random& random, const CandidateFilter& filter) {
  const std::vector<const Candidate*> emptiest = ListEmptiestThird(candidates, vm, filter);
  const bool prefers_patched = IsThirdPatched(candidates, vm, filter);
  return FindMinimum(candidates, vm, filter, [&](const Candidate& candidate) {
    const bool is_preferred = prefers_patched && candidate.is_patched &&
                              candidate.inbound_bytes < kMaxPatchedCopyCount * vm.memory_bytes();
    // The least of several exponential values is each one in proportion to its rate.
    const double draw = random.DrawExponential(
        GetTransferSeconds(vm.memory_bytes(), candidate.bandwidth_bytes_per_second));
    return std::tuple(candidate.capacity.pool != vm.pool(), !is_preferred,
                      std::ranges::count(emptiest, &candidate) == 0, candidate.GetInboundSeconds(),
                      draw);
  });
}

std::optional<size_t> FindBestFit(std::span<const Candidate> candidates, const v1::VmSpec& vm,
                                  const CandidateFilter& filter) {
  return FindMinimum(candidates, vm, filter, [&](const Candidate& candidate) {
    return std::tuple(candidate.capacity.pool != vm.pool(), candidate.capacity.GetFreeBytes(),
                      !candidate.is_patched);
  });
}

std::string DescribeWhyNoneFits(std::span<const Candidate> candidates, const v1::VmSpec& vm) {
  if (candidates.empty()) return "every other host is cordoned or fenced";
  std::map<Fit, size_t> host_counts;
  uint64_t most_free_bytes = 0;
  for (const Candidate& candidate : candidates) {
    const Fit fit = candidate.capacity.CheckFit(vm);
    ++host_counts[fit];
    if (fit == Fit::kInsufficientMemory) {
      most_free_bytes = std::max(most_free_bytes, candidate.capacity.GetFreeBytes());
    }
  }
  std::vector<std::string> causes;
  if (const size_t count = host_counts[Fit::kInsufficientMemory]; count > 0) {
    causes.push_back(fmt::format("{} with too little memory (needs {}, at most {} free)", count,
                                 FormatSize(vm.memory_bytes()), FormatSize(most_free_bytes)));
  }
  if (const size_t count = host_counts[Fit::kAntiAffinityConflict]; count > 0) {
    causes.push_back(
        fmt::format("{} with a VM of anti-affinity group '{}'", count, vm.anti_affinity_group()));
  }
  // One that fits is in a rack to which the same plan sends another VM of the group.
  if (const size_t count = host_counts[Fit::kRackConflict] + host_counts[Fit::kFits];
      count > 0 && HasRackScope(vm)) {
    causes.push_back(fmt::format("{} in a rack with a VM of anti-affinity group '{}'", count,
                                 vm.anti_affinity_group()));
  }
  if (const size_t count = host_counts[Fit::kUnsupportedScope]; count > 0) {
    causes.push_back(
        fmt::format("{} of version 0.6.0, which cannot enforce its anti-affinity scope", count));
  }
  if (const size_t count = host_counts[Fit::kTooManyVms]; count > 0) {
    causes.push_back(fmt::format("{} at the limit of VMs that vm.max_map_count sets", count));
  }
  if (const size_t count = host_counts[Fit::kWrongPool]; count > 0) {
    causes.push_back(fmt::format("{} in another pool", count));
  }
  if (const size_t count = host_counts[Fit::kUnsupportedGuest]; count > 0) {
    causes.push_back(
        fmt::format("{} whose version, processor or limits exclude this native guest", count));
  }
  if (const size_t count = host_counts[Fit::kUnreachable]; count > 0) {
    causes.push_back(fmt::format("{} unreachable", count));
  }
  return "no uncordoned host can take it: " + absl::StrJoin(causes, ", ");
}

}  // namespace cutover

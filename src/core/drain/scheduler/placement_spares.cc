#include "drain/scheduler/placement_spares.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

namespace cutover {
namespace {

constexpr size_t kSpareHostCount = 8;
// Keeps a directive small. The fullest hosts come first.
constexpr int kMaxLimitCount = 64;

std::vector<const Candidate*> RankCandidates(const Placement& placement) {
  std::vector<const Candidate*> ranking;
  for (const Candidate& candidate : placement.candidates) ranking.push_back(&candidate);
  std::ranges::stable_sort(ranking, {}, [](const Candidate* candidate) {
    return std::tuple(!candidate->capacity.is_reachable, !candidate->capacity.pool.empty(),
                      !candidate->is_patched, candidate->inbound_bytes,
                      ~candidate->capacity.GetFreeBytes());
  });
  return ranking;
}

std::vector<const Candidate*> SelectSpares(const std::vector<const Candidate*>& ranking,
                                           size_t offset, const std::vector<v1::VmSpec>& vms) {
  std::vector<const Candidate*> spares;
  for (size_t step = 0; !vms.empty() && step < ranking.size() && spares.size() < kSpareHostCount;
       ++step) {
    const Candidate* spare = ranking[(offset + step) % ranking.size()];
    if (spare->capacity.CanHold(vms[step % vms.size()])) spares.push_back(spare);
  }
  return spares;
}

}  // namespace

void AddSpareHosts(const std::vector<PlacementSource>& sources, const Placement& placement,
                   std::vector<records::EvacuationPlan>& plans) {
  const std::vector<const Candidate*> ranking = RankCandidates(placement);
  const bool requires_patched = placement.goal == PlacementGoal::kFewestMoves &&
                                std::ranges::any_of(ranking, &Candidate::is_patched);
  std::map<const Candidate*, std::vector<records::EvacuationPlan::Quota*>> quotas;
  for (size_t index = 0; index < sources.size(); ++index) {
    // Sources share as few spares as the number of hosts allows.
    const size_t stride = std::clamp<size_t>(ranking.size() / sources.size(), 1, kSpareHostCount);
    for (const Candidate* spare : SelectSpares(ranking, index * stride, sources[index].vms)) {
      plans[index].add_spare_hosts(spare->host.name);
      const auto& targets = plans[index].targets();
      const bool is_only_target =
          targets.size() == 1 && targets[0].host().name() == spare->host.name;
      if (is_only_target || (requires_patched && !spare->is_patched)) continue;
      auto& quota = *quotas[spare].emplace_back(plans[index].add_quotas());
      quota.set_host(spare->host.name);
      for (const v1::VmSpec& vm : sources[index].vms) {
        if (spare->capacity.anti_affinity_groups.contains(vm.anti_affinity_group())) {
          quota.add_excluded_vm_ids(vm.id());
        }
      }
    }
  }
  for (const auto& [spare, shares] : quotas) {
    for (auto* quota : shares)
      quota->set_size_bytes(spare->capacity.GetFreeBytes() / shares.size());
  }
}

void AddHostLimits(const std::vector<PlacementSource>& sources, const Placement& placement,
                   std::vector<records::EvacuationPlan>& plans) {
  // By free bytes and candidate index.
  std::set<std::pair<uint64_t, size_t>> destinations;
  for (const Placement::Move& move : placement.moves) {
    if (!move.destination_index) continue;
    const uint64_t free_bytes =
        placement.candidates[*move.destination_index].capacity.GetFreeBytes();
    destinations.emplace(free_bytes, *move.destination_index);
  }
  for (size_t index = 0; index < sources.size(); ++index) {
    const uint64_t total_bytes = sources[index].GetTotalBytes();
    for (const auto& [free_bytes, candidate_index] : destinations) {
      if (free_bytes >= total_bytes || plans[index].limits_size() == kMaxLimitCount) break;
      records::EvacuationPlan::Quota& limit = *plans[index].add_limits();
      limit.set_host(placement.candidates[candidate_index].host.name);
      limit.set_size_bytes(free_bytes);
    }
  }
}

}  // namespace cutover

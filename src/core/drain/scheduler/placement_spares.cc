#include "drain/scheduler/placement_spares.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "drain/scheduler/rack_scheduler.h"

namespace cutover {
namespace {

constexpr size_t kSpareHostCount = 8;
// Keeps a directive small. The fullest hosts come first.
constexpr int kMaxLimitCount = 64;
constexpr size_t kSchedulerCount = 3;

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
  for (size_t index = 0; index < sources.size(); ++index) {
    plans[index].set_requires_patched_hosts(requires_patched);
    // Sources share as few spares as the number of hosts allows.
    const size_t stride = std::clamp<size_t>(ranking.size() / sources.size(), 1, kSpareHostCount);
    for (const Candidate* spare : SelectSpares(ranking, index * stride, sources[index].vms))
      plans[index].add_spare_hosts(spare->host.name);
  }
}

void AddSchedulers(const Placement& placement, std::vector<records::EvacuationPlan>& plans) {
  const size_t group_count =
      (plans.size() + kMaxScheduledSourceCount - 1) / kMaxScheduledSourceCount;
  const auto get_group = [&](size_t index) { return index * group_count / plans.size(); };
  // A group's destinations have answered the planner's probes, and its sources connect to them.
  std::vector<std::set<size_t>> destinations(group_count);
  for (const Placement::Move& move : placement.moves) {
    if (move.destination_index && placement.candidates[*move.destination_index].runs_scheduler)
      destinations[get_group(move.source_index)].insert(*move.destination_index);
  }
  for (size_t index = 0; index < plans.size(); ++index) {
    const std::set<size_t>& hosts = destinations[get_group(index)];
    const size_t count = std::min(hosts.size(), kSchedulerCount);
    // Hosts that are far apart by name are the likeliest to be in different racks.
    for (size_t rank = 0; rank < count; ++rank) {
      const size_t host =
          *std::next(hosts.begin(), static_cast<ptrdiff_t>(rank * hosts.size() / count));
      *plans[index].add_schedulers() = placement.candidates[host].host.ToProto();
    }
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
      records::EvacuationPlan::Limit& limit = *plans[index].add_limits();
      limit.set_host(placement.candidates[candidate_index].host.name);
      limit.set_size_bytes(free_bytes);
    }
  }
}

}  // namespace cutover

#include "drain/destination_chooser.h"

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

constexpr Duration kFirstBackoff = 20ms;
constexpr Duration kMaxBackoff = 5s;

// In a tight plan, any other destination may be the only one that another VM fits on.
constexpr uint32_t kTightPlanTryCount = 3;

constexpr Duration kMaxCacheAge = 2s;
constexpr Duration kFirstSearchInterval = 20ms;
// Bounds what a blocked host costs the directory, whatever the size of the fleet.
constexpr Duration kMaxSearchInterval = 1s;
constexpr size_t kMaxNamedHosts = 64;

}  // namespace

void FailureHistory::Record(const HostRef& destination, std::string reason, TimePoint now,
                            Random& random) {
  const Duration backoff = std::min(kFirstBackoff * (1 << std::min(count, 16U)), kMaxBackoff);
  ++count;
  incarnations.emplace(destination.id, destination.incarnation);
  last_reason = std::move(reason);
  retry_time = now + FromSeconds(ToSeconds(backoff) * (0.75 + (random.DrawFraction() / 2)));
}

DestinationChooser::DestinationChooser(StoreClient& store, const LocalVms& vms,
                                       const AbortTracker& aborts, std::string self_name,
                                       std::function<void()> on_refreshed)
    : store_(store),
      vms_(vms),
      aborts_(aborts),
      on_refreshed_(std::move(on_refreshed)),
      cache_(store, std::move(self_name)),
      search_timer_(store.GetTimers(), [this] {
        if (cache_.IsRefreshing()) return;
        cache_.AdvancePage();
        Refresh();
      }) {}

void DestinationChooser::SetPlan(const records::EvacuationPlan& plan, PatchLevel source_level) {
  planned_hosts_.clear();
  named_hosts_ = {plan.spare_hosts().begin(), plan.spare_hosts().end()};
  for (const records::EvacuationPlan::Target& target : plan.targets()) {
    const HostRef host = HostRef::FromProto(target.host());
    named_hosts_.insert(host.name);
    for (const uint64_t id : target.vm_ids()) planned_hosts_[VmId{id}] = host;
  }
  is_plan_tight_ = plan.is_tight();
  // Later than the start of any earlier read, which lacks this plan's hosts.
  plan_time_ = store_.GetTimers().Now() + Duration(1);
  failure_time_.reset();
  source_level_ = std::move(source_level);
  search_interval_ = {};
  search_timer_.Stop();
}

DestinationChooser::Choice DestinationChooser::Choose(const v1::VmSpec& vm,
                                                      const FailureHistory& failures) {
  const auto planned = planned_hosts_.find(VmId{vm.id()});
  if (planned != planned_hosts_.end() && !failure_time_ && !cache_.WasReadSince(plan_time_)) {
    return {planned->second};
  }
  if (!refresh_status_.ok()) {
    ScheduleSearch();
    return {.no_fit_reason = std::string(refresh_status_.message())};
  }
  if (!IsCacheFresh()) {
    if (!cache_.IsRefreshing()) Refresh();
    return {};
  }
  Candidate* candidate =
      planned != planned_hosts_.end() ? FindPlannedHost(planned->second.name, failures) : nullptr;
  if (candidate == nullptr) {
    const std::optional<size_t> index = FindCandidate(vm, failures);
    if (!index) return {.no_fit_reason = DescribeWhyNoneFits(cache_.GetCandidates(), vm)};
    candidate = &cache_.GetCandidates()[*index];
  }
  candidate->Reserve(vm);
  if (named_hosts_.size() < kMaxNamedHosts) named_hosts_.insert(candidate->host.name);
  return {candidate->host};
}

bool DestinationChooser::IsCacheFresh() const {
  return cache_.WasReadSince(std::max(
      {plan_time_, failure_time_.value_or(plan_time_), store_.GetTimers().Now() - kMaxCacheAge}));
}

// A planned host that has restarted is tried again, since no other source uses its link.
Candidate* DestinationChooser::FindPlannedHost(const std::string& name,
                                               const FailureHistory& failures) {
  Candidate* candidate = cache_.FindCandidate(name);
  if (candidate == nullptr) return nullptr;
  const bool has_failed = is_plan_tight_
                              ? failures.count >= kTightPlanTryCount
                              : failures.HasFailedAt(candidate->host) ||
                                    aborts_.ShouldAvoid(candidate->host, store_.GetTimers().Now());
  return has_failed ? nullptr : candidate;
}

// Prefers a host that has not failed, then one that has failed only this VM, then any.
std::optional<size_t> DestinationChooser::FindCandidate(const v1::VmSpec& vm,
                                                        const FailureHistory& failures) {
  const auto find = [&](const CandidateFilter& filter) {
    return is_plan_tight_ ? FindBestFit(cache_.GetCandidates(), vm, filter)
                          : FindLeastLoaded(cache_.GetCandidates(), vm,
                                            /*patched_limit_seconds=*/0, filter);
  };
  const auto is_healthy = [&](const Candidate& candidate) {
    return !aborts_.ShouldAvoid(candidate.host, store_.GetTimers().Now());
  };
  const std::optional<size_t> untried = find([&](const Candidate& candidate) {
    return is_healthy(candidate) && !failures.HasFailedAt(candidate.host);
  });
  if (untried) return untried;
  ScheduleSearch();
  const std::optional<size_t> healthy = find(is_healthy);
  return healthy ? healthy : find(nullptr);
}

void DestinationChooser::ScheduleSearch() {
  if (search_timer_.IsActive() || cache_.IsRefreshing()) return;
  search_interval_ = std::clamp(search_interval_ * 3 / 2, kFirstSearchInterval, kMaxSearchInterval);
  search_timer_.StartAfter(search_interval_);
}

void DestinationChooser::Refresh() {
  cache_.Refresh(named_hosts_, source_level_, kNoTimeout,
                 [this](const absl::Status& status) { FinishRefresh(status); });
}

void DestinationChooser::FinishRefresh(const absl::Status& status) {
  refresh_status_ = status;
  cache_.ReserveOutgoing(vms_);
  on_refreshed_();
}

}  // namespace cutover

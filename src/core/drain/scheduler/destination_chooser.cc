#include "drain/scheduler/destination_chooser.h"

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

using Reachability = ReachabilityTracker::State;

constexpr Duration kFirstBackoff = 20ms;
// With the jitter, at most 5 s.
constexpr Duration kMaxBackoff = 4s;

// In a tight plan, any other destination may be the only one that another VM fits on.
constexpr uint32_t kTightPlanTryCount = 3;

// How long a VM waits for its silent planned host before it takes room that the plan has given to
// another VM, which may have no use for it any more. A fence ends the wait at once.
constexpr Duration kPlannedHostTimeout = 120s;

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

DestinationChooser::DestinationChooser(StoreClient& store, LocalVms& vms,
                                       const AbortTracker& aborts, HostRef self,
                                       std::function<void()> on_refreshed)
    : store_(store),
      vms_(vms),
      aborts_(aborts),
      on_refreshed_(std::move(on_refreshed)),
      self_(std::move(self)),
      cache_(store, self_.name),
      reachability_(store.GetTimers(), vms, on_refreshed_),
      search_timer_(store.GetTimers(), [this] {
        if (cache_.IsRefreshing()) return;
        cache_.AdvancePage();
        Refresh();
      }) {
  scheduler_.emplace(vms_, self_, records::HostDirective(), PatchLevel());
}

void DestinationChooser::SetPlan(const records::HostDirective& directive, PatchLevel source_level) {
  const records::EvacuationPlan& plan = directive.plan();
  used_hosts_.clear();
  refusing_hosts_.clear();
  scheduler_.emplace(vms_, self_, directive, source_level);
  named_hosts_ = {plan.spare_hosts().begin(), plan.spare_hosts().end()};
  for (const auto& target : plan.targets()) named_hosts_.insert(target.host().name());
  limit_bytes_.clear();
  deviation_times_.clear();
  for (const auto& limit : plan.limits()) limit_bytes_[limit.host()] = limit.size_bytes();
  is_plan_tight_ = plan.is_tight();
  // Later than the start of any earlier read, which lacks this plan's hosts.
  plan_time_ = store_.GetTimers().Now() + Duration(1);
  failure_time_.reset();
  source_level_ = std::move(source_level);
  search_interval_ = {};
  search_timer_.Stop();
}

void DestinationChooser::RecordAttempt(const HostRef& destination, v1::MigrationOutcome outcome) {
  const bool is_completed = outcome == v1::MIGRATION_OUTCOME_COMPLETED;
  reachability_.RecordAttempt(destination, is_completed);
  if (!is_completed) failure_time_ = store_.GetTimers().Now();
  if (is_completed) refusing_hosts_.erase(destination.name);
  if (outcome == v1::MIGRATION_OUTCOME_REFUSED) refusing_hosts_.insert(destination.name);
}

void DestinationChooser::MonitorAttempts(const std::vector<LocalVm>& vms,
                                         uint64_t bandwidth_limit) {
  scheduler_->UpdateQueues(vms, bandwidth_limit);
  // Another VM would take a free slot during a probe.
  if (const HostRef* host = scheduler_->FindTrialHost()) reachability_.CheckHost(*host);
  for (const LocalVm& vm : vms) {
    const auto host = used_hosts_.find(vm.destination);
    if (host != used_hosts_.end()) reachability_.CheckHost(host->second);
  }
}

std::set<std::string> DestinationChooser::ListExcludedHosts() {
  std::set<std::string> names = refusing_hosts_;
  for (const auto& [name, host] : used_hosts_) {
    const Reachability state = reachability_.GetState(host);
    if (state == Reachability::kUnreachable) reachability_.CheckHost(host);
    if (state == Reachability::kUnreachable || state == Reachability::kOverdue ||
        aborts_.ShouldAvoid(host, store_.GetTimers().Now())) {
      names.insert(name);
    }
  }
  // The scheduler knows only the plans of the sources that report to it.
  if (is_plan_tight_) {
    for (const auto& [name, size_bytes] : limit_bytes_) names.insert(name);
  }
  return names;
}

DestinationChooser::Choice DestinationChooser::Choose(const v1::VmSpec& vm,
                                                      const FailureHistory& failures) {
  const HostRef* planned = scheduler_->FindPlannedHost(VmId{vm.id()});
  std::optional<HostRef> host;
  // The scheduler has read that host's usage, and the cache may not have.
  if (scheduler_->IsReassigned(VmId{vm.id()})) {
    used_hosts_[planned->name] = *planned;
    const Reachability state = reachability_.CheckHost(*planned);
    if (state == Reachability::kOverdue || state == Reachability::kUnreachable)
      scheduler_->UndoReassignment(VmId{vm.id()});
    if (state != Reachability::kReachable) return {.is_deferred = true};
    host = *planned;
  }
  if (!host) {
    Choice choice = ChooseDefaultHost(vm, failures);
    if (!choice.host) return choice;
    host = std::move(choice.host);
  }
  if (!scheduler_->MayStart(vm, host->name)) return {.is_deferred = true};
  scheduler_->RecordStart(vm, host->name, store_.GetTimers().Now());
  if (Candidate* candidate = cache_.FindCandidate(host->name)) candidate->Reserve(vm);
  if (named_hosts_.size() < kMaxNamedHosts) named_hosts_.insert(host->name);
  used_hosts_[host->name] = *host;
  if (const auto limit = limit_bytes_.find(host->name);
      limit != limit_bytes_.end() && (planned == nullptr || planned->name != host->name)) {
    limit->second -= std::min(limit->second, vm.memory_bytes());
  }
  return {host};
}

// 0 for a host that has not failed, 1 if it has failed only this VM, and otherwise 2.
int DestinationChooser::GetFailureTier(const HostRef& host, const FailureHistory& failures) const {
  return aborts_.ShouldAvoid(host, store_.GetTimers().Now()) ? 2 : int{failures.HasFailedAt(host)};
}

DestinationChooser::Choice DestinationChooser::ChooseDefaultHost(const v1::VmSpec& vm,
                                                                 const FailureHistory& failures) {
  const HostRef* planned = scheduler_->FindPlannedHost(VmId{vm.id()});
  if (planned != nullptr && !failure_time_ && !IsCacheFresh()) {
    const Reachability state = reachability_.CheckHost(*planned);
    if (state == Reachability::kReachable) return {*planned};
    if (state == Reachability::kProbing) return {};
  }
  if (!refresh_status_.ok()) {
    ScheduleSearch();
    return {.no_fit_reason = std::string(refresh_status_.message())};
  }
  if (!IsCacheFresh()) {
    if (!cache_.IsRefreshing()) Refresh();
    return {};
  }
  Candidate* candidate = planned != nullptr ? FindPlannedHost(planned->name, failures) : nullptr;
  if (candidate == nullptr) {
    ReachabilityTracker::Selection selection = SelectCandidate(vm, failures);
    if (!selection.index) return {.no_fit_reason = std::move(selection.no_fit_reason)};
    candidate = &cache_.GetCandidates()[*selection.index];
  } else if (reachability_.GetState(candidate->host) != Reachability::kReachable) {
    return {};
  }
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
  if (!is_plan_tight_ && GetFailureTier(candidate->host, failures) > 0) return nullptr;
  reachability_.CheckHost(candidate->host);
  const uint32_t failed_probe_count = reachability_.CountFailedProbes(candidate->host);
  const bool has_failed = is_plan_tight_ ? failures.count + failed_probe_count >= kTightPlanTryCount
                                         : failed_probe_count > 0;
  return has_failed ? nullptr : candidate;
}

// True while the VM's planned host may still take it, or if it has none, while planned VMs wait.
bool DestinationChooser::MustKeepToLimits(const v1::VmSpec& vm) {
  const HostRef* planned = scheduler_->FindPlannedHost(VmId{vm.id()});
  if (limit_bytes_.empty()) return false;
  if (planned == nullptr) return !scheduler_->ArePlannedVmsStarted();
  const Candidate* candidate = cache_.FindCandidate(planned->name);
  const TimePoint now = store_.GetTimers().Now();
  // Its usage may not show the room, since it counts aborted reservations, and attempts twice.
  return candidate != nullptr &&
         now < deviation_times_.try_emplace(VmId{vm.id()}, now).first->second + kPlannedHostTimeout;
}

ReachabilityTracker::Selection DestinationChooser::SelectCandidate(const v1::VmSpec& vm,
                                                                   const FailureHistory& failures) {
  std::vector<Candidate> limited_candidates;
  bool is_limited = false;
  if (MustKeepToLimits(vm)) {
    limited_candidates = cache_.GetCandidates();
    const HostRef* planned = scheduler_->FindPlannedHost(VmId{vm.id()});
    for (Candidate& candidate : limited_candidates) {
      const auto limit = limit_bytes_.find(candidate.host.name);
      if (limit == limit_bytes_.end() || limit->second >= vm.memory_bytes() ||
          !candidate.capacity.CanHold(vm) ||
          (planned != nullptr && candidate.host.name == planned->name)) {
        continue;
      }
      candidate.capacity.used_bytes = candidate.capacity.capacity_bytes - limit->second;
      is_limited = true;
    }
  }
  const std::vector<Candidate>& candidates =
      is_limited ? limited_candidates : cache_.GetCandidates();
  ReachabilityTracker::Selection selection =
      reachability_.SelectCandidate(candidates, vm, [&](const CandidateFilter& filter) {
        std::optional<size_t> index;
        for (int tier = 0; tier <= 2 && !index; ++tier) {
          const auto is_in_tier = [&](const Candidate& candidate) {
            return filter(candidate) && GetFailureTier(candidate.host, failures) == tier;
          };
          index = is_plan_tight_
                      ? FindBestFit(candidates, vm, is_in_tier)
                      : FindLeastLoaded(candidates, vm, /*patched_limit_seconds=*/0, is_in_tier);
        }
        return index;
      });
  if (selection.index ? GetFailureTier(candidates[*selection.index].host, failures) > 0
                      : !selection.no_fit_reason.empty()) {
    ScheduleSearch();
  }
  selection.no_fit_reason = cache_.QualifyReason(selection.no_fit_reason);
  if (is_limited && !selection.no_fit_reason.empty())
    selection.no_fit_reason += "; memory that is planned for other VMs counts as used";
  return selection;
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

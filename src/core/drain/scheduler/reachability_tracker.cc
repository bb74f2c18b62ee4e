#include "drain/scheduler/reachability_tracker.h"

#include <algorithm>

namespace cutover {
namespace {

constexpr Duration kAnswerLifetime = 500ms;
// An unreachable host is probed again after kAnswerLifetime, doubled up to this many times.
constexpr uint32_t kMaxBackoffExponent = 4;
constexpr Duration kEntryLifetime = 60s;
constexpr size_t kProbesPerOverdueHost = 8;
constexpr size_t kMaxGroupSize = 32;

}  // namespace

ReachabilityTracker::ReachabilityTracker(TimerQueue& timers, LocalVms& vms,
                                         std::function<void()> on_changed)
    : timers_(timers),
      vms_(vms),
      on_changed_(std::move(on_changed)),
      timer_(timers, [this] { ReportChanges(); }) {}

ReachabilityTracker::State ReachabilityTracker::GetState(const HostRef& host) const {
  const auto found = entries_.find({host.id, host.incarnation});
  if (found == entries_.end()) return State::kUnknown;
  const Entry& entry = *found->second;
  if (entry.failure_count > 0) return State::kUnreachable;
  if (timers_.Now() < entry.expiry_time) return State::kReachable;
  if (entry.probe_time == kNever) return State::kUnknown;
  return entry.is_overdue ? State::kOverdue : State::kProbing;
}

ReachabilityTracker::State ReachabilityTracker::CheckHost(const HostRef& host) {
  std::shared_ptr<Entry>& entry = entries_[{host.id, host.incarnation}];
  if (entry == nullptr) entry = std::make_shared<Entry>();
  const TimePoint now = timers_.Now();
  // An answer is renewed before it expires, so that a host in use stays reachable.
  const Duration lead_time = entry->failure_count == 0 ? kProbeHedgeDelay : 0s;
  if (entry->probe_time == kNever && now + lead_time >= entry->expiry_time) {
    entry->probe_time = now;
    entry->is_overdue = false;
    timer_.StartNoLaterThan(now + kProbeHedgeDelay);
    vms_.ProbeHost({host}, [this, weak_entry = std::weak_ptr(entry)](bool is_reachable) {
      const std::shared_ptr<Entry> probed = weak_entry.lock();
      if (probed == nullptr) return;
      probed->probe_time = kNever;
      RecordResult(*probed, is_reachable);
      timer_.StartNoLaterThan(timers_.Now());
    });
  }
  return GetState(host);
}

uint32_t ReachabilityTracker::CountFailedProbes(const HostRef& host) const {
  const auto found = entries_.find({host.id, host.incarnation});
  return found == entries_.end() ? 0 : found->second->failure_count;
}

void ReachabilityTracker::RecordAttempt(const HostRef& host, bool is_completed) {
  const auto found = entries_.find({host.id, host.incarnation});
  if (found == entries_.end()) return;
  if (is_completed) {
    RecordResult(*found->second, true);
  } else {
    found->second->expiry_time = timers_.Now();
  }
}

void ReachabilityTracker::RecordResult(Entry& entry, bool is_reachable) const {
  const uint32_t exponent = is_reachable ? 0 : std::min(entry.failure_count, kMaxBackoffExponent);
  entry.expiry_time = timers_.Now() + kAnswerLifetime * (1 << exponent);
  entry.failure_count = is_reachable ? 0 : entry.failure_count + 1;
}

ReachabilityTracker::Selection ReachabilityTracker::SelectCandidate(
    std::span<const Candidate> candidates, const v1::VmSpec& vm, const Finder& find) {
  const std::optional<size_t> best = find([this](const Candidate& candidate) {
    const State state = GetState(candidate.host);
    return state != State::kOverdue && state != State::kUnreachable;
  });
  if (best && GetState(candidates[*best].host) == State::kReachable) return {best};

  std::map<State, std::vector<const HostRef*>> hosts;
  for (const Candidate& candidate : candidates) {
    if (candidate.capacity.CanHold(vm)) hosts[GetState(candidate.host)].push_back(&candidate.host);
  }
  if (!hosts[State::kProbing].empty()) return {};

  const size_t overdue_count = std::exchange(overdue_count_, 0);
  if (best) {
    CheckHost(candidates[*best].host);
    std::vector<const HostRef*>& group = hosts[State::kUnknown];
    group.resize(std::min({group.size(), overdue_count * kProbesPerOverdueHost, kMaxGroupSize}));
    for (const HostRef* host : group) CheckHost(*host);
    if (overdue_count == 0) return {};
    // Among silent hosts, a better one that is not yet probed is not worth the wait.
    return {find([this](const Candidate& candidate) {
      return GetState(candidate.host) == State::kReachable;
    })};
  }
  if (!hosts[State::kOverdue].empty()) return {};

  std::vector<const HostRef*>& unreachable = hosts[State::kUnreachable];
  if (unreachable.empty()) return {.no_fit_reason = DescribeWhyNoneFits(candidates, vm)};
  unreachable.resize(std::min(unreachable.size(), kMaxGroupSize));
  for (const HostRef* host : unreachable) CheckHost(*host);
  std::vector<Candidate> marked(candidates.begin(), candidates.end());
  for (Candidate& candidate : marked) candidate.capacity.is_reachable = false;
  return {.no_fit_reason = DescribeWhyNoneFits(marked, vm)};
}

void ReachabilityTracker::ReportChanges() {
  const TimePoint now = timers_.Now();
  std::erase_if(entries_, [&](const auto& item) {
    return item.second->probe_time == kNever && item.second->expiry_time + kEntryLifetime < now;
  });
  for (const auto& [key, entry] : entries_) {
    if (entry->probe_time == kNever || entry->is_overdue || entry->failure_count > 0) continue;
    entry->is_overdue = now >= entry->probe_time + kProbeHedgeDelay;
    if (entry->is_overdue) {
      ++overdue_count_;
    } else {
      timer_.StartNoLaterThan(entry->probe_time + kProbeHedgeDelay);
    }
  }
  const std::function<void()> callback = on_changed_;
  callback();
}

}  // namespace cutover

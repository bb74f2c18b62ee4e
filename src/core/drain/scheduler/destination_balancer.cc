#include "drain/scheduler/destination_balancer.h"

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

using Reachability = ReachabilityTracker::State;

// A destination is slow below this share of the reference rate.
constexpr double kSlowFraction = 0.75;
// Rates that are this close count as equal.
constexpr double kEvenFraction = 0.85;
// Destinations publish their sources' rates within this time. The first reads are more frequent.
constexpr Duration kPublicationTime = 1500ms;
constexpr Duration kFirstReadInterval = 200ms;
constexpr Duration kReadInterval = 1s;
// Unless rates are even, a VM is bound once this many times its size is queued for its destination
// and for the source, or so little that small VMs would leave the link idle.
constexpr uint64_t kPathQueueVmCount = 1;
constexpr uint64_t kSourceQueueVmCount = 3;
constexpr double kQueueSeconds = 0.1;

// A straggler needs this many times as long as the rest of the drain would, and a margin more.
constexpr double kStragglerRatio = 1.5;
constexpr Duration kStragglerMargin = 2s;
// Without a faster measurement of its own, the source's link may be the limit. If no other VM can
// find that out, one attempt is cancelled as a trial, for a gain of at least this much.
constexpr Duration kTrialMargin = 30s;

// True if no other destination would make the source's transfers faster.
bool IsLimitedBySource(const LocalVm& vm) { return vm.bottleneck == v1::BOTTLENECK_LINK; }

}  // namespace

DestinationBalancer::DestinationBalancer(StoreClient& store, ReachabilityTracker& reachability,
                                         std::string self_name, const records::EvacuationPlan& plan)
    : timers_(store.GetTimers()), reachability_(reachability), cache_(store, std::move(self_name)) {
  for (const auto& quota : plan.quotas()) quotas_[quota.host()] = quota;
}

void DestinationBalancer::Update(const std::vector<LocalVm>& vms, uint64_t bandwidth_limit) {
  if (bandwidth_limit != rates_.GetBandwidthLimit()) {
    rates_ = DestinationRates(bandwidth_limit);
    slow_hosts_.clear();
  }
  rates_.Update(vms, cache_.GetCandidates());
  const TimePoint now = timers_.Now();
  const bool may_gain = std::ranges::any_of(vms, [&](const LocalVm& vm) {
    return vm.residency == Residency::kOutgoing && vm.page_bytes_per_second > 0 &&
           (bandwidth_limit == 0 || vm.page_bytes_per_second < kSlowFraction * bandwidth_limit);
  });
  if (!may_gain || quotas_.empty() || now < next_read_time_ || cache_.IsRefreshing()) return;
  first_read_time_ = std::min(first_read_time_, now);
  next_read_time_ =
      now + (now - first_read_time_ < kPublicationTime ? kFirstReadInterval : kReadInterval);
  std::set<std::string> names;
  for (const auto& [name, quota] : quotas_) names.insert(name);
  cache_.RefreshNamedHosts(names);
}

std::optional<HostRef> DestinationBalancer::BindDestination(const v1::VmSpec& vm,
                                                            const HostRef& default_host,
                                                            const CandidateFilter& filter) {
  const Alternatives alternatives = ListAlternatives(vm, default_host.name, filter);
  const double default_rate = rates_.GetPath(default_host.name).measured_rate;
  if (default_rate > 0 && default_rate < kSlowFraction * rates_.GetReferenceRate(alternatives)) {
    slow_hosts_.insert(default_host.name);
  }
  const bool is_slow = slow_hosts_.contains(default_host.name);
  const Candidate* other =
      is_slow ? FindEarliestFinish(vm, default_host.name, alternatives) : nullptr;
  const HostRef& host = other != nullptr ? other->host : default_host;
  const bool has_no_alternative =
      quotas_.empty() || (alternatives.empty() && !cache_.GetCandidates().empty());
  const bool may_queue_all =
      !is_slow && (has_no_alternative || AreRatesEven(default_host.name, alternatives));
  if (other != nullptr && reachability_.CheckHost(host) != Reachability::kReachable) {
    return std::nullopt;
  }
  if (!may_queue_all && !IsQueueShort(host.name, vm)) return std::nullopt;
  if (other != nullptr) {
    records::EvacuationPlan::Quota& quota = quotas_.at(host.name);
    quota.set_size_bytes(quota.size_bytes() - vm.memory_bytes());
  }
  max_vm_bytes_ = std::max(max_vm_bytes_, vm.memory_bytes());
  rates_.AddQueuedBytes(host.name, vm.memory_bytes());
  return host;
}

DestinationBalancer::Alternatives DestinationBalancer::ListAlternatives(
    const v1::VmSpec& vm, const std::string& default_name, const CandidateFilter& filter) {
  Alternatives alternatives;
  for (const Candidate& candidate : cache_.GetCandidates()) {
    const records::EvacuationPlan::Quota& quota = quotas_.at(candidate.host.name);
    if (candidate.host.name == default_name || quota.size_bytes() < vm.memory_bytes() ||
        std::ranges::count(quota.excluded_vm_ids(), vm.id()) > 0 ||
        !candidate.capacity.CanHold(vm) || !filter(candidate)) {
      continue;
    }
    const Reachability state = reachability_.GetState(candidate.host);
    if (state == Reachability::kUnreachable) {
      reachability_.CheckHost(candidate.host);
    } else if (state != Reachability::kOverdue) {
      alternatives.push_back(&candidate);
    }
  }
  return alternatives;
}

// True if no source is expected to deviate from the plan. An operator's cap is taken to be the rate
// until a measurement is lower.
bool DestinationBalancer::AreRatesEven(const std::string& name,
                                       const Alternatives& alternatives) const {
  if (rates_.GetBandwidthLimit() != 0) return true;
  const double own_rate = rates_.GetPath(name).measured_rate;
  const auto is_even = [&](const Candidate* other) {
    const double total_rate = rates_.GetPath(other->host.name).total_rate;
    if (total_rate > 0) {
      return std::min(total_rate, own_rate) >= kEvenFraction * std::max(total_rate, own_rate);
    }
    return other->other_source_count == 0 || first_read_time_ <= timers_.Now() - kPublicationTime;
  };
  return own_rate > 0 && !alternatives.empty() && std::ranges::all_of(alternatives, is_even);
}

bool DestinationBalancer::IsQueueShort(const std::string& name, const v1::VmSpec& vm) const {
  const DestinationRates::Path path = rates_.GetPath(name);
  const uint64_t total_bytes = rates_.GetTotalQueuedBytes();
  return (path.queued_bytes <= kPathQueueVmCount * vm.memory_bytes() &&
          total_bytes <= kSourceQueueVmCount * max_vm_bytes_) ||
         GetTransferSeconds(total_bytes, static_cast<uint64_t>(path.measured_rate)) <=
             kQueueSeconds;
}

const Candidate* DestinationBalancer::FindEarliestFinish(const v1::VmSpec& vm,
                                                         const std::string& default_name,
                                                         const Alternatives& alternatives) const {
  const auto get_seconds = [&](const std::string& name, double rate) {
    return static_cast<double>(rates_.GetPath(name).queued_bytes + vm.memory_bytes()) / rate;
  };
  const Candidate* best = nullptr;
  double best_seconds = get_seconds(default_name, rates_.GetPath(default_name).measured_rate);
  for (const Candidate* other : alternatives) {
    const double rate = rates_.EstimateRate(*other);
    if (rate == 0 || get_seconds(other->host.name, rate) >= best_seconds) continue;
    best = other;
    best_seconds = get_seconds(other->host.name, rate);
  }
  return best;
}

std::optional<VmId> DestinationBalancer::FindStraggler(const std::vector<LocalVm>& vms,
                                                       const CandidateFilter& filter) {
  // For each destination, the attempt that has the most left to copy.
  std::map<std::string, const LocalVm*> last_attempts;
  for (const LocalVm& vm : vms) {
    if (vm.residency != Residency::kOutgoing || cancelled_vms_.contains(VmId{vm.spec->id()})) {
      continue;
    }
    const LocalVm*& last = last_attempts[vm.destination];
    if (last == nullptr || vm.remaining_bytes >= last->remaining_bytes) last = &vm;
  }
  std::erase_if(last_attempts, [&](const auto& entry) {
    return !IsStraggler(*entry.second, vms, filter, /*allows_trial=*/true);
  });
  std::erase_if(straggler_times_,
                [&](const auto& entry) { return !last_attempts.contains(entry.first); });
  const TimePoint now = timers_.Now();
  for (const auto& [name, vm] : last_attempts) {
    // A shorter stall may pass.
    if (now - straggler_times_.try_emplace(name, now).first->second < kStragglerMargin) continue;
    // The last cancelled VM may still be waiting for its probe.
    const bool allows_trial = rates_.IsOnlyBusyPath(name) && now - kProbeHedgeDelay >= cancel_time_;
    if (!IsStraggler(*vm, vms, filter, allows_trial)) continue;
    cancel_time_ = now;
    return *cancelled_vms_.insert(VmId{vm->spec->id()}).first;
  }
  return std::nullopt;
}

bool DestinationBalancer::IsStraggler(const LocalVm& vm, const std::vector<LocalVm>& vms,
                                      const CandidateFilter& filter, bool allows_trial) {
  if (vm.page_bytes_per_second == 0 || std::ranges::any_of(vms, IsLimitedBySource)) return false;
  const DestinationRates::Path path = rates_.GetPath(vm.destination);
  // Other sources of the destination also finish or leave, so the time lies between that at this
  // source's share and that at the destination's whole rate.
  const double finish_seconds =
      static_cast<double>(path.queued_bytes) * (1 / path.measured_rate + 1 / path.total_rate) / 2;
  if (finish_seconds < ToSeconds(kStragglerMargin)) return false;
  uint64_t other_bytes = vm.spec->memory_bytes();
  for (const LocalVm& other : vms) {
    if (other.destination == vm.destination) continue;
    other_bytes += other.destination.empty() ? other.spec->memory_bytes() : other.remaining_bytes;
  }
  return std::ranges::any_of(
      ListAlternatives(*vm.spec, vm.destination, filter), [&](const Candidate* other) {
        const double measured_rate = rates_.GetPath(other->host.name).measured_rate;
        const bool is_trial = measured_rate == 0;
        const double rate = is_trial ? rates_.EstimateRate(*other) : measured_rate;
        return (!is_trial || allows_trial) && rate > kStragglerRatio * path.measured_rate &&
               finish_seconds > kStragglerRatio * static_cast<double>(other_bytes) / rate +
                                    ToSeconds(is_trial ? kTrialMargin : kStragglerMargin) &&
               reachability_.CheckHost(other->host) != Reachability::kUnreachable;
      });
}

}  // namespace cutover

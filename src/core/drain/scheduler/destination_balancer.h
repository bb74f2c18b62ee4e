#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "drain/scheduler/candidate_cache.h"
#include "drain/scheduler/destination_rates.h"
#include "drain/scheduler/reachability_tracker.h"

namespace cutover {

// Binds one source's VMs to destinations by measured rate, for one drain. A VM goes to its default
// destination unless that is slow, so equal links keep one sender each. Otherwise it goes where it
// finishes soonest, within the plan's quotas (journal/late-binding.md).
//
// It has StoreClient's thread, and reads only the hosts that have a quota.
class DestinationBalancer {
 public:
  DestinationBalancer(StoreClient& store, ReachabilityTracker& reachability, std::string self_name,
                      const records::EvacuationPlan& plan);

  // Call it before each series of choices, and often while attempts are in flight.
  // `bandwidth_limit` is the source's cap; 0 means unlimited.
  void Update(const std::vector<LocalVm>& vms, uint64_t bandwidth_limit);

  // The caller starts an attempt toward the result. Nullopt defers the choice, because enough is
  // queued to keep the link busy. `filter` applies to hosts other than `default_host`.
  std::optional<HostRef> BindDestination(const v1::VmSpec& vm, const HostRef& default_host,
                                         const CandidateFilter& filter);

  // An attempt that the caller should cancel, since it would outlast the rest of the drain by far
  // and a faster destination could take it. No VM is returned twice.
  std::optional<VmId> FindStraggler(const std::vector<LocalVm>& vms, const CandidateFilter& filter);

 private:
  using Alternatives = std::vector<const Candidate*>;

  Alternatives ListAlternatives(const v1::VmSpec& vm, const std::string& default_name,
                                const CandidateFilter& filter);
  bool AreRatesEven(const std::string& name, const Alternatives& alternatives) const;
  bool IsQueueShort(const std::string& name, const v1::VmSpec& vm) const;
  // Null if `vm` finishes soonest on the default host.
  const Candidate* FindEarliestFinish(const v1::VmSpec& vm, const std::string& default_name,
                                      const Alternatives& alternatives) const;
  bool IsStraggler(const LocalVm& vm, const std::vector<LocalVm>& vms,
                   const CandidateFilter& filter, bool allows_trial);

  TimerQueue& timers_;
  ReachabilityTracker& reachability_;
  CandidateCache cache_;
  DestinationRates rates_;
  // What is left of each, by host name.
  std::map<std::string, records::EvacuationPlan::Quota> quotas_;
  uint64_t max_vm_bytes_ = 0;
  TimePoint first_read_time_ = kNever;
  TimePoint next_read_time_ = TimePoint::min();
  // Default hosts that were once slow. Their VMs are bound one by one for the rest of the drain.
  std::set<std::string> slow_hosts_;
  // Since when each destination has had a straggler.
  std::map<std::string, TimePoint> straggler_times_;
  std::set<VmId> cancelled_vms_;
  TimePoint cancel_time_ = TimePoint::min();
};

}  // namespace cutover

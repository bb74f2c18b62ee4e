#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "drain/agent/local_vms.h"
#include "drain/scheduler/abort_tracker.h"
#include "drain/scheduler/candidate_cache.h"
#include "drain/scheduler/destination_balancer.h"
#include "drain/scheduler/reachability_tracker.h"

namespace cutover {

// One VM's failed attempts in a drain or a single migration.
struct FailureHistory {
  uint32_t count = 0;
  std::set<std::pair<HostId, uint64_t>> incarnations;
  std::string last_reason;
  TimePoint retry_time;

  // Sets `retry_time` by exponential backoff with jitter.
  void Record(const HostRef& destination, std::string reason, TimePoint now, Random& random);
  bool HasFailedAt(const HostRef& host) const {
    return incarnations.contains({host.id, host.incarnation});
  }
};

// Picks the destination of each attempt of one draining host: the planned one while it works, and
// otherwise one from a CandidateCache, unless the DestinationBalancer finds it slow. It has
// StoreClient's thread.
class DestinationChooser {
 public:
  struct Choice {
    std::optional<HostRef> host;
    // Without a host: why none fits, or empty while the candidates are being read or probed.
    std::string no_fit_reason;
    // The balancer chooses later, for this VM and those after it.
    bool is_deferred = false;
  };

  // `on_refreshed` runs when choices that had no host are worth repeating.
  DestinationChooser(StoreClient& store, LocalVms& vms, const AbortTracker& aborts,
                     std::string self_name, std::function<void()> on_refreshed);

  void SetPlan(const records::EvacuationPlan& plan, PatchLevel source_level);

  // Any failure may mean that a host has changed, so later choices wait for a new read.
  void RecordAttempt(const HostRef& destination, bool is_completed);

  // See DestinationBalancer's Update and FindStraggler.
  void MonitorAttempts(const std::vector<LocalVm>& vms, uint64_t bandwidth_limit);
  std::optional<VmId> FindStraggler(const std::vector<LocalVm>& vms);

  // The caller starts an attempt toward the host that this returns.
  Choice Choose(const v1::VmSpec& vm, const FailureHistory& failures);

 private:
  Choice ChooseDefaultHost(const v1::VmSpec& vm, const FailureHistory& failures);
  int GetFailureTier(const HostRef& host, const FailureHistory& failures) const;
  bool IsCacheFresh() const;
  Candidate* FindPlannedHost(const std::string& name, const FailureHistory& failures);
  ReachabilityTracker::Selection SelectCandidate(const v1::VmSpec& vm,
                                                 const FailureHistory& failures);
  bool MustKeepToLimits(const v1::VmSpec& vm);
  void ScheduleSearch();
  void Refresh();
  void FinishRefresh(const absl::Status& status);

  StoreClient& store_;
  const LocalVms& vms_;
  const AbortTracker& aborts_;
  std::function<void()> on_refreshed_;
  std::string self_name_;
  CandidateCache cache_;
  ReachabilityTracker reachability_;
  // Created by SetPlan.
  std::optional<DestinationBalancer> balancer_;

  std::map<VmId, HostRef> planned_hosts_;
  // What is left of the plan's limits, by host name.
  std::map<std::string, uint64_t> limit_bytes_;
  // When each VM first had to leave the plan.
  std::map<VmId, TimePoint> deviation_times_;
  bool is_plan_tight_ = false;
  TimePoint plan_time_;
  std::optional<TimePoint> failure_time_;
  PatchLevel source_level_;
  // The plan's hosts, and those that have been chosen since.
  std::set<std::string> named_hosts_;
  // The latest chosen incarnation of each destination.
  std::map<std::string, HostRef> used_hosts_;

  // Reads further pages while a VM has no good destination.
  Timer search_timer_;
  Duration search_interval_{};
  absl::Status refresh_status_;
};

}  // namespace cutover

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
#include "drain/scheduler/reachability_tracker.h"
#include "drain/scheduler/scheduler_client.h"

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

// Picks the destination of each attempt of one draining host: the one that its scheduler assigns,
// or else the planned one while it works, or else one from a CandidateCache. It has StoreClient's
// thread.
class DestinationChooser {
 public:
  struct Choice {
    std::optional<HostRef> host;
    // Without a host: why none fits, or empty while the candidates are being read or probed.
    std::string no_fit_reason;
    // The scheduler chooses later.
    bool is_deferred = false;
  };

  // `on_refreshed` runs when choices that had no host are worth repeating.
  DestinationChooser(StoreClient& store, LocalVms& vms, const AbortTracker& aborts, HostRef self,
                     std::function<void()> on_refreshed);

  void SetPlan(const records::HostDirective& directive, PatchLevel source_level);
  SchedulerClient& GetScheduler() { return *scheduler_; }

  // Any failure may mean that a host has changed, so later choices wait for a new read.
  void RecordAttempt(const HostRef& destination, v1::MigrationOutcome outcome);

  // Call it before each series of choices, and often while attempts are in flight.
  void MonitorAttempts(const std::vector<LocalVm>& vms, uint64_t bandwidth_limit);
  // As in SourceReport.
  std::set<std::string> ListExcludedHosts();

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
  LocalVms& vms_;
  const AbortTracker& aborts_;
  std::function<void()> on_refreshed_;
  HostRef self_;
  CandidateCache cache_;
  ReachabilityTracker reachability_;
  // Replaced by SetPlan.
  std::optional<SchedulerClient> scheduler_;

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
  // The latest chosen or assigned incarnation of each destination.
  std::map<std::string, HostRef> used_hosts_;
  std::set<std::string> refusing_hosts_;

  // Reads further pages while a VM has no good destination.
  Timer search_timer_;
  Duration search_interval_{};
  absl::Status refresh_status_;
};

}  // namespace cutover

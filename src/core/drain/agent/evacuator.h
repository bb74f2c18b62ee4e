#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "drain/agent/attempt_pacer.h"
#include "drain/agent/drain_ledger.h"
#include "drain/agent/rate_estimator.h"
#include "drain/drain_environment.h"
#include "drain/scheduler/destination_chooser.h"
#include "drain/scheduler/rate_average.h"

namespace cutover {

// Moves every VM off one host, as the host's directive asks. It belongs to the host's thread.
class Evacuator {
 public:
  // `request_advance` asks the owner to call Advance soon, but not from within the call.
  Evacuator(const DrainEnvironment& environment, LocalVms& vms, DrainLedger& ledger,
            const records::HostRecord& self, std::function<void()> request_advance);

  // `bandwidth_bytes_per_second` is the limit that is in force, for the estimate of the time left.
  void SetDirective(const records::HostDirective& directive, const PatchLevel& patch_level,
                    uint64_t bandwidth_bytes_per_second);

  // Starts or cancels attempts. Returns when the start delay, a backoff or the deadline next ends.
  // `vms` is the host's current list, and is read again after each change to an attempt.
  TimePoint Advance(std::vector<LocalVm>& vms, bool may_start_attempts);

  bool IsPaced() const { return pacer_.IsWaiting(); }

  void OnAssignment(const HostRef& sender, records::Assignment assignment);

  // These VMs start no attempt, since others must first leave their planned hosts.
  void SetHeldVms(std::set<VmId> vms) { held_vms_ = std::move(vms); }
  // True if attempts may start.
  bool IsRunning() const { return IsInDrain() && GetHoldReason().empty(); }

  // From now on it evacuates the host, whatever the directive says.
  void BeginShutdown();

  bool IsInDrain() const { return !drain_ids_.empty() || shutdown_start_time_.has_value(); }
  bool IsSuspended() const { return is_suspended_; }

  // Counts a VM that has left the host, whichever command moved it.
  void RecordMove(VmId vm, uint64_t memory_bytes);
  bool HasAttempt(VmId vm) const;

  // Fills in everything but the report's format version, its time, and what DrainLedger counts.
  void FillReport(const std::vector<LocalVm>& vms, records::HostReport& report) const;

 private:
  struct VmState {
    // The destination of the attempt that this evacuator has in flight; otherwise empty.
    std::string destination;
    bool is_cancelled = false;
    bool requires_peers = false;
    // When the VM was first seen sealed or blocked, if it still is.
    TimePoint stall_time = kNever;
    FailureHistory failures;
    std::string no_fit_reason;
  };

  struct QueuedVm {
    const v1::VmSpec* spec = nullptr;
    VmState* state = nullptr;
  };

  bool IsStartDelayed() const { return environment_.timers.Now() < start_time_; }
  void ResetDrainState();
  void OrderPlannedVms(const records::EvacuationPlan& plan);
  bool IsDeadlineAtRisk(const std::vector<LocalVm>& vms) const;
  void SetSuspended(bool is_suspended);
  void RejectPausedArrivals(const std::vector<LocalVm>& vms);
  void CancelAttempts();
  void ApplyPeerRequirement();
  void MonitorAttempts(const std::vector<LocalVm>& vms);
  size_t CountUsedSlots(const std::vector<LocalVm>& vms);
  void StartAttempts(const std::vector<LocalVm>& vms);
  void ReportToScheduler(const std::vector<LocalVm>& vms);
  std::vector<QueuedVm> ListStartableVms(const std::vector<LocalVm>& vms);
  bool StartAttempt(const v1::VmSpec& spec, VmState& state);
  void FinishAttempt(VmId vm, uint64_t memory_bytes, const HostRef& destination,
                     const v1::AttemptSummary& summary);
  void CheckAbortLimit(const std::string& last_reason);
  TimePoint GetNextEventTime() const;

  const VmState& GetState(const LocalVm& vm) const;
  bool IsInFlight(const LocalVm& vm) const;
  // Empty while attempts may start.
  std::string GetHoldReason() const;
  void MeasureWireRate(bool is_copying);
  v1::DrainProgress MeasureProgress(const std::vector<LocalVm>& vms) const;
  void DescribeWait(const LocalVm& vm, v1::VmDrainStatus& status) const;

  DrainEnvironment environment_;
  std::optional<uint32_t> rack_;
  LocalVms& vms_;
  DrainLedger& ledger_;
  std::function<void()> request_advance_;
  AbortTracker aborts_;
  DestinationChooser chooser_;
  AttemptPacer pacer_{environment_.store, request_advance_};

  std::vector<uint64_t> drain_ids_;
  v1::DrainSettings settings_;
  TimePoint start_time_;
  // Set by BeginShutdown: when attempts start even if the host is in no drain.
  std::optional<TimePoint> shutdown_start_time_;
  uint64_t bandwidth_bytes_per_second_ = 0;
  // It never falls under one directive, or the drain would spend its margin and end at the
  // deadline.
  double required_page_rate_ = 0;
  uint64_t resume_generation_ = 0;
  bool is_paused_ = false;
  bool is_suspended_ = false;
  // The drain is urgent, or its deadline is at risk.
  bool is_short_of_time_ = false;
  bool is_choice_deferred_ = false;
  // An attempt was started, cancelled or suspended since Advance last listed the VMs.
  bool is_list_outdated_ = false;
  std::string stop_reason_;

  std::map<VmId, VmState> vm_states_;
  std::set<VmId> held_vms_;
  // VMs of one size start in ascending order of id. An entry gives a VM the turn of another id.
  std::map<VmId, VmId> sort_keys_;
  // The memory of the largest VM of each of the plan's groups.
  std::map<uint32_t, uint64_t> group_sizes_;
  // For the rate: the sizes of the VMs that have left.
  uint64_t moved_bytes_ = 0;
  RateEstimator rate_;
  // Of the bytes on the wire, and the sample that it has last taken.
  RateAverage wire_rate_;
  TimePoint wire_sample_time_ = kNever;
  uint64_t wire_sample_bytes_ = 0;
};

}  // namespace cutover

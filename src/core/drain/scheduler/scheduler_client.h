#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cutover/internal/drain_records.pb.h"
#include "cutover/internal/scheduler.pb.h"
#include "drain/agent/local_vms.h"
#include "drain/scheduler/candidate.h"
#include "drain/scheduler/copy_estimator.h"

namespace cutover {

// A report lists this many of a source's waiting VMs, which is more than most hosts have.
inline constexpr size_t kMaxListedVmCount = 64;

// One source's side of the RackScheduler, for one plan. It holds that plan, with the
// scheduler's changes. It reports to the first of the plan's schedulers that answers, and to its
// own host if none does. It belongs to the host's thread.
class SchedulerClient {
 public:
  // What a report needs from the evacuator.
  struct SourceState {
    std::span<const LocalVm> vms;
    // The first of the VMs that could start now.
    std::vector<const v1::VmSpec*> waiting_vms;
    uint32_t free_slot_count = 0;
    uint64_t bandwidth_limit = 0;
    std::optional<uint32_t> rack;
    // Those of `waiting_vms` for which the source has found no host.
    std::set<uint64_t> unplaced_vm_ids;
    std::set<std::string> excluded_hosts;
    // The report does not yet show the effect of a cancel.
    bool is_cancelling = false;
  };

  SchedulerClient(LocalVms& vms, HostRef self, const records::HostDirective& directive,
                  const PatchLevel& level);

  // Null if the plan has none.
  const HostRef* FindPlannedHost(VmId vm) const;
  // True if that is the scheduler's choice, and has had no attempt of the VM yet.
  bool IsReassigned(VmId vm) const { return replaced_hosts_.contains(vm); }
  // Returns such a VM to the host that it had before.
  void UndoReassignment(VmId vm);
  // As in EvacuationPlan::Target; 0 for none.
  uint32_t GetGroupId(VmId vm) const;
  const CopyEstimator& GetEstimator() const { return estimator_; }

  // A host that `is_empty` reports that once.
  bool IsReportDue(TimePoint now, bool is_empty) const;
  void SendReport(const SourceState& state, TimePoint now);
  // Returns true if the source may have an attempt to start or cancel.
  bool OnAssignment(const HostRef& sender, records::Assignment assignment);

  // False while `vm` must wait, although `destination` could take it.
  bool MayStart(const v1::VmSpec& vm, const std::string& destination) const;
  // True if a VM may start ahead of one that must wait.
  bool IsParallel() const { return assignment_.mode() == records::Assignment::PARALLEL; }
  // Null unless a trial waits for an attempt.
  const HostRef* FindTrialHost() const;
  // True if `vm` should start ahead of the others.
  bool IsForTrial(VmId vm) const;
  bool ArePlannedVmsStarted() const { return assignment_.are_planned_vms_started(); }
  std::optional<VmId> TakeCancellation();

  // Call it before each series of MayStart.
  void UpdateQueues(std::span<const LocalVm> vms, uint64_t bandwidth_limit);
  void RecordStart(const v1::VmSpec& vm, const std::string& destination, TimePoint now);

 private:
  struct Start {
    std::string destination;
    uint64_t memory_bytes = 0;
    std::string anti_affinity_group;
    TimePoint time;
    uint64_t index = 0;
    bool is_cancelled = false;
  };

  // The attempts toward one destination.
  struct Queue {
    uint64_t size_bytes = 0;
    uint64_t bytes_per_second = 0;
  };

  uint64_t ToWireBytes(uint64_t data_bytes) const;
  void DescribeVm(const v1::VmSpec& spec, records::SourceReport::Vm& vm) const;
  void AddAttempts(std::span<const LocalVm> vms,
                   std::map<std::string, records::SourceReport::Path>& paths);
  void AddPaths(std::span<const LocalVm> vms, TimePoint now, records::SourceReport& report);

  LocalVms& vms_;
  // The last is this host.
  std::vector<HostRef> schedulers_;
  size_t scheduler_index_ = 0;
  // Of the first report that has had no answer since.
  TimePoint unanswered_time_ = kNever;
  // The fields that one report takes from the last.
  records::SourceReport template_;
  std::map<VmId, HostRef> planned_hosts_;
  std::map<VmId, uint32_t> group_ids_;
  std::map<VmId, HostRef> replaced_hosts_;
  CopyEstimator estimator_;
  bool has_alternatives_ = false;
  bool has_bandwidth_limit_ = false;

  uint64_t sequence_number_ = 0;
  TimePoint report_time_;
  bool has_listed_vms_ = false;
  bool has_reported_vms_ = false;
  // For the rate, over at least half of kReportInterval.
  TimePoint sample_time_;
  uint64_t sample_bytes_ = 0;
  uint64_t bytes_per_second_ = 0;

  records::Assignment assignment_;
  // Earlier assignments do not know of the last cancel.
  uint64_t min_cancel_sequence_number_ = 0;
  std::map<VmId, int> cancel_counts_;
  // The attempts that are in flight or recent.
  std::map<VmId, Start> starts_;
  uint64_t start_count_ = 0;
  // By destination.
  std::map<std::string, Queue> queues_;
  // The planned hosts of waiting VMs that have no queue.
  std::set<std::string> idle_hosts_;
};

}  // namespace cutover

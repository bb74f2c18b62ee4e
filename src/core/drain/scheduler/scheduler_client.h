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

namespace cutover {

// A report lists this many of a source's waiting VMs: twice the default number of slots.
inline constexpr size_t kMaxNextVmCount = 8;

// One source's side of the RackScheduler, for one plan. It reports to the first of the plan's
// schedulers that answers, and to its own host if none does. It belongs to the host's thread.
class SchedulerClient {
 public:
  // What a report needs from the evacuator.
  struct SourceState {
    std::span<const LocalVm> vms;
    // The first of the VMs that could start now.
    std::vector<const v1::VmSpec*> next_vms;
    uint32_t free_slot_count = 0;
    uint64_t bandwidth_limit = 0;
    // The report does not yet show the effect of a cancel.
    bool is_cancelling = false;
  };

  SchedulerClient(LocalVms& vms, HostRef self, const records::HostDirective& directive,
                  const PatchLevel& level);

  // Null if the plan has none.
  const HostRef* FindPlannedHost(VmId vm) const;

  // A host that `is_empty` reports that once.
  bool IsReportDue(TimePoint now, bool is_empty) const;
  void SendReport(const SourceState& state, const std::set<std::string>& excluded_hosts,
                  TimePoint now);
  // Returns true if the source may have an attempt to start or cancel.
  bool OnAssignment(const HostRef& sender, records::Assignment assignment);

  std::optional<HostRef> FindAssignedHost(VmId vm) const;
  // False while `vm` must wait, although its default destination could take it.
  bool MayStart(const v1::VmSpec& vm, const std::string& destination) const;
  bool IsListedOnly() const { return assignment_.mode() == records::Assignment::LISTED_ONLY; }
  bool ArePlannedVmsStarted() const { return assignment_.are_planned_vms_started(); }
  // No VM is returned twice.
  std::optional<VmId> TakeCancellation();

  // Call it before each series of MayStart.
  void CountInFlightBytes(std::span<const LocalVm> vms, uint64_t bandwidth_limit);
  void RecordStart(const v1::VmSpec& vm, const std::string& destination, TimePoint now);
  void RecordEnd() { has_changed_ = true; }

 private:
  struct Start {
    std::string destination;
    uint64_t memory_bytes = 0;
    std::string anti_affinity_group;
    TimePoint time;
    uint64_t index = 0;
  };

  void AddPaths(std::span<const LocalVm> vms, TimePoint now, records::SourceReport& report);

  LocalVms& vms_;
  // The last is this host.
  std::vector<HostRef> schedulers_;
  size_t scheduler_index_ = 0;
  // Of the first report that has had no answer since.
  TimePoint unanswered_time_ = kNever;
  // The fields that are the same in each report.
  records::SourceReport template_;
  std::map<VmId, HostRef> planned_hosts_;
  bool has_alternatives_ = false;
  bool has_bandwidth_limit_ = false;

  uint64_t sequence_number_ = 0;
  TimePoint report_time_;
  bool has_changed_ = false;
  bool has_reported_vms_ = false;
  // For the rate, over at least half of kReportInterval.
  TimePoint sample_time_;
  uint64_t sample_bytes_ = 0;
  uint64_t bytes_per_second_ = 0;

  records::Assignment assignment_;
  // Earlier assignments do not know of the last cancel.
  uint64_t min_cancel_sequence_number_ = 0;
  std::set<VmId> cancelled_vms_;
  // The attempts that are in flight or recent.
  std::map<VmId, Start> starts_;
  uint64_t start_count_ = 0;
  // By destination: the bytes, and the rate.
  std::map<std::string, std::pair<uint64_t, uint64_t>> queues_;
};

}  // namespace cutover

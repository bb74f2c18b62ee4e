#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/clock.h"
#include "drain/scheduler/destination_table.h"
#include "drain/scheduler/rate_model.h"
#include "drain/scheduler/waiting_group.h"

namespace cutover {

// True if a source must start another attempt of `vm_bytes` to keep a path of `rate` busy.
bool IsQueueShort(uint64_t in_flight_bytes, uint64_t vm_bytes, double rate);

// Answers the reports of the sources of any number of drains with changes to their plans
// (journal/rack-scheduler.md). The sources hold the plans, so it rebuilds its state from a few
// reports. It has no timers and does no I/O.
//
// - A VM leaves a host that is proven slow and would end late, with its peers if possible. An
//   attempt is cancelled for that only if a new one gains clearly.
// - If no other host has room for it, or for a VM whose host has failed, smaller VMs that are
//   planned for one of them leave it.
// - An answer changes only the plan of the source that asked, which then has no attempt that the
//   solver does not know of.
class RackSolver {
 public:
  // `candidates` may be empty until an assignment has had needs_vms.
  records::Assignment Solve(const std::string& source_name, records::SourceReport report,
                            const CandidateList& candidates, TimePoint now);
  void RemoveDrain(uint64_t drain_id);

  // True if the last Solve looked for another destination, and if it found none with room.
  bool NeedsCandidates() const { return needs_candidates_; }
  bool LacksRoom() const { return lacks_room_; }
  // Every host that a report names.
  std::set<std::string> ListNamedHosts() const;

 private:
  using Source = RateModel::Source;
  using Path = records::SourceReport::Path;
  using Row = DestinationTable::Row;
  using Vm = records::SourceReport::Vm;

  struct Move {
    // In the source's last report.
    const Vm* vm = nullptr;
    HostRef destination;
    bool has_attempt = false;
  };

  struct Plan {
    // Those of the last answer.
    std::vector<Move> moves;
    // Waiting VMs whose room a larger VM needs.
    std::set<uint64_t> evicted_vm_ids;
    // Since when the source has had an attempt that is worth cancelling.
    TimePoint straggler_time = kNever;
  };

  // The room and the time that are held for a VM until evictions have freed it, or its attempt is
  // cancelled.
  struct Claim {
    uint64_t vm_id = 0;
    std::string host;
    int64_t memory_bytes = 0;
    double copy_bytes = 0;
    TimePoint end_time;

    // Counts it in `row`, or with a `sign` of -1 takes it out.
    void AddTo(Row* row, int sign = 1) const;
  };

  // One source's part of Solve.
  struct Context {
    Source& source;
    Plan& plan;
    double expected_rate;
    double goal_seconds;
    DestinationTable table;
    bool has_straggler = false;

    bool IsMoved(const Vm& vm) const;
    bool IsHealthy(const Row& row) const { return row.rate >= kUnhealthyFraction * expected_rate; }
    WaitingGroup GetGroup(const Vm& vm) const;
  };

  bool ArePlannedVmsStarted(uint64_t drain_id) const;
  bool IsSuspected(const Source& source, const std::string& destination) const;
  bool IsLate(const Source& source, const std::string& destination, double load_bytes,
              double goal_seconds) const;
  bool HasLatePath(const Source& source) const;
  void ChangePlan(Source& source, Plan& plan, double trial_rate, const CandidateList& candidates);

  static const Row* SelectTrialRow(Context& context, const DestinationTable::RowFilter& filter);
  void StartTrial(Context& context, double trial_rate);
  void FeedTrial(Context& context);
  void CancelStraggler(Context& context);
  // The least gain for which an attempt of `path` is cancelled, if it may be.
  std::optional<Duration> GetCancelMargin(const Source& source, const Path& path) const;
  void CancelWhenDue(Context& context, const Path& path, const Vm& vm, Row& row);
  void ClaimRoom(const Vm& vm, Row& row);
  // If the planned host of `vm` is late, the time within which another must have received it.
  std::optional<double> GetMaxMoveSeconds(Context& context, const Vm& vm) const;
  void MoveWaitingVms(Context& context);
  void MoveLateGroup(Context& context, const Vm& vm, bool may_split);
  // Returns false if no host takes all of `group` in time.
  bool MoveGroup(Context& context, const WaitingGroup& group, double max_seconds);
  void MoveWaitingVm(Context& context, const Vm& vm);
  // A host that would have received `vm` within `max_seconds`, or null. If `vm` alone would be late
  // on each host with room, it makes room for a later call.
  Row* FindFasterRow(Context& context, const Vm& vm, double max_seconds);
  bool MakeRoom(Context& context, const Vm& vm, double max_seconds);
  bool EvictVms(Context& context, const Vm& vm, const Row& row, double max_seconds);
  void AddMove(Context& context, const Vm& vm, Row& row, bool has_attempt);

  TimePoint now_;
  RateModel model_;
  // By source.
  std::map<std::string, Plan> plans_;
  // Until then the sources list their VMs.
  TimePoint listing_end_time_;
  std::vector<Claim> claims_;
  TimePoint next_eviction_time_;
  bool needs_candidates_ = false;
  bool lacks_room_ = false;
};

}  // namespace cutover

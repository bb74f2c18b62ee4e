#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "workload/ledger_records.h"

namespace cutover {

// Aggregates one host's latencies in its ledger.
//
// A sender does not know when its target is cut, but it sees the target's epoch change. The window
// of a switchover covers a suffix of the operations at one epoch and a prefix of those at the next.
// So it is enough to keep, for each target and epoch, the operations that no later one exceeded and
// those that no earlier one exceeded: O(log n) of n, and exact for any window.
class LatencyRecorder {
 public:
  LatencyRecorder(const Topology& topology, Ledger& ledger);

  // Calls are aggregated in batches, whose cache misses overlap. Until then they are in the
  // ledger's RecentCalls, which a reader passes to a recorder of its own.
  void RecordCall(const AcknowledgedCall& call) {
    recent_.calls[recent_.count] = call;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    if (++recent_.count == recent_.calls.size()) AggregateRecentCalls();
  }

  // A long run has few cache misses for its size, and is aggregated at once.
  void RecordCalls(const CallRun& calls);

  void AggregateRecentCalls();

  // For kDelivery and kRing.
  void RecordInterval(LatencyClass latency_class, int64_t start_time, int64_t end_time);
  // See SlowInterval.
  void RecordSlowInterval(const SlowOperations& interval);

 private:
  struct Target {
    TargetTrack* track = nullptr;
    SlowOperations* slow_operations = nullptr;
    // The latest prefix maximum, and the latency up to which it also stands for later ones.
    StallSample* prefix_sample = nullptr;
    uint32_t sample_limit_us = 0;
    // By index. Null for a window that has no operation, or is the track's open one.
    std::vector<BaselineWindow*> closed_windows;
  };

  struct Backend {
    Histogram* baseline = nullptr;
    std::vector<BackendSlice*> slices;
    bool has_migrating_guest = false;
  };

  void AggregateRun(const CallRun& calls);
  Histogram& GetHistogram(LatencyClass latency_class);
  Target& GetTarget(VmIndex vm);
  Backend& GetBackend(VmIndex vm);
  void RecordBaseline(const CallRun& calls);
  void RecordBaselineWindows(const AcknowledgedCall& call);
  void RecordClosedWindow(Target& target, const BaselineWindow& window);
  void RecordBystanders(const CallRun& calls);
  void RecordStallCandidate(const AcknowledgedCall& call);
  void RecordExemptibleCalls(const CallRun& calls);
  bool StartSlowGroup(const AcknowledgedCall& call, SlowOperations*& group);

  const Topology& topology_;
  Ledger& ledger_;
  RecentCalls& recent_;
  const int64_t warmup_;
  const int64_t baseline_start_;
  const uint32_t baseline_window_count_;
  const int64_t max_slice_;
  // 0 if no fault is planned, and so no operation can be exempt.
  const int64_t slow_threshold_;
  uint64_t slow_record_count_ = 0;
  // Those of them that only a planned fault's lower threshold admitted.
  uint64_t short_record_count_ = 0;
  std::array<Histogram*, static_cast<size_t>(LatencyClass::kCount)> histograms_{};
  std::vector<TimeSlice*> slices_;
  absl::flat_hash_map<VmIndex, Target> targets_;
  absl::flat_hash_map<VmIndex, Backend> backends_;
  // The latest of each sender and target.
  absl::flat_hash_map<std::pair<VmIndex, VmIndex>, SlowOperations*> slow_intervals_;
};

}  // namespace cutover

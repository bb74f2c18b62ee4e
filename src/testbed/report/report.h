#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/histogram.h"
#include "cutover/v1/drain.pb.h"

// The result of one run, as plain data. docs/scenarios.md defines each field. A time in seconds
// counts from the start of the first step, so it is negative during the warm-up.

namespace cutover {

// In milliseconds.
struct Distribution {
  uint64_t count = 0;
  double p50 = 0;
  double p99 = 0;
  double p999 = 0;
  double max = 0;
};

Distribution SummarizeNanoseconds(const Histogram& histogram);
Distribution SummarizeMilliseconds(std::vector<double> values_ms);

// One attempt to move a VM. Its phases are consecutive, and one that it never reached takes 0.
struct MigrationTimeline {
  std::string vm;
  std::string source;
  std::string destination;
  // "completed", "aborted", "refused", "reclaimed" or "lost".
  std::string outcome;
  double start_seconds = 0;
  // Until PREPARE; until the vCPU's last pause; until the seal; until the guest runs again; until
  // the gate opens.
  double precopy_ms = 0;
  double prepared_ms = 0;
  double paused_ms = 0;
  double handoff_ms = 0;
  double gated_ms = 0;
  // Whether it reached the cut, without which it has no stall.
  bool was_cut = false;
  double stall_ms = 0;
  double blackout_ms = 0;
  double progress_ratio = 1;

  double GetTotalMilliseconds() const {
    return precopy_ms + prepared_ms + paused_ms + handoff_ms + gated_ms;
  }
};

// The peer operations that were scheduled in one interval, which lasts until the next sample.
struct LatencySample {
  double start_seconds = 0;
  Distribution latency_ms;
};

struct FaultInterval {
  // Such as "kill r1h2 (destination) at cut".
  std::string description;
  double start_seconds = 0;
  // The end of the run, if the fault never ended.
  double end_seconds = 0;
};

struct WorstBackend {
  std::string name;
  double baseline_p99_ms = 0;
  double bystander_p99_ms = 0;
  double bystander_max_ms = 0;
  uint64_t peak_channels_cut_per_second = 0;
};

struct MigrationCounts {
  uint64_t completed = 0;
  uint64_t aborted = 0;
  uint64_t refused = 0;
  uint64_t reclaimed = 0;
  // The most attempts at one time, and the most that had sent a page and so were not queued.
  uint64_t max_in_flight = 0;
  uint64_t max_copying = 0;
  // Completed moves over the VMs that moved; 0 if none did.
  double moves_per_vm = 0;
};

struct PlacementSummary {
  // The pairs of VMs that shared a host and a channel at the start, and the share that still do.
  uint64_t colocated_pairs = 0;
  double colocated_pair_ratio = 1;
};

struct VmCounts {
  uint64_t total = 0;
  uint64_t running = 0;
  uint64_t lost = 0;
  uint64_t lost_with_live_copy = 0;
  uint64_t left_on_drained_hosts = 0;
  // Those of `lost` that no killed host explains.
  uint64_t lost_unexplained = 0;
};

struct OperationCounts {
  uint64_t scheduled = 0;
  uint64_t acknowledged = 0;
  uint64_t failed = 0;
  uint64_t notifications = 0;
  uint64_t grant_writes = 0;
  uint64_t ring_requests = 0;
  uint64_t rebinds = 0;
  // Those of `failed` that no killed host explains.
  uint64_t failed_unexplained = 0;
};

struct ViolationCounts {
  uint64_t lost_notifications = 0;
  uint64_t lost_writes = 0;
  uint64_t channel_state = 0;
  uint64_t dual_execution = 0;
  uint64_t memory_mismatch = 0;
  uint64_t ring_errors = 0;
  uint64_t unresolved_operations = 0;

  uint64_t GetTotal() const {
    return lost_notifications + lost_writes + channel_state + dual_execution + memory_mismatch +
           ring_errors + unresolved_operations;
  }
};

struct TransferSummary {
  uint64_t guest_bytes = 0;
  uint64_t wire_bytes = 0;
  double gib_per_second = 0;
  double cpu_seconds_per_gib = 0;
};

struct HostSummary {
  uint64_t count = 0;
  double cpu_seconds = 0;
  double cpu_us_per_operation = 0;
  double max_overhead_mib = 0;
};

// For faults, `done` is printed as "injected"; for steps, as "completed".
struct PlanProgress {
  uint64_t planned = 0;
  uint64_t done = 0;
};

enum class TargetBound : uint8_t { kAtMost, kAtLeast };

// A limit on one number of the report, such as "switchover_stall_ms.p99".
struct Target {
  std::string key;
  TargetBound bound = TargetBound::kAtMost;
  double limit = 0;
};

struct Report {
  std::string scenario;
  // "bench" or "simulate".
  std::string mode;
  // "unaligned", "aligned" or "one-sided".
  std::string cut = "unaligned";
  uint64_t seed = 0;

  Distribution switchover_stall_ms;
  Distribution baseline_stall_ms;
  Distribution blackout_ms;
  double guest_progress_ratio = 1;
  Distribution delivery_latency_ms;
  Distribution ring_latency_ms;
  Distribution baseline_latency_ms;
  Distribution peer_latency_ms;
  Distribution bystander_latency_ms;
  Distribution healthy_latency_ms;
  // As that, but a fault also exempts the later operations of the hosts or the link that it hit.
  Distribution untouched_latency_ms;
  WorstBackend worst_backend;
  double drain_seconds = 0;
  v1::TimeBreakdown time_breakdown;
  MigrationCounts migrations;
  PlacementSummary placement;
  VmCounts vms;
  OperationCounts operations;
  ViolationCounts violations;
  TransferSummary transfer;
  HostSummary hosts;
  PlanProgress faults;
  PlanProgress steps;

  // The scenario's, copied as they are. The renderers evaluate them.
  std::vector<Target> targets;
  // Why the run failed, such as a step's timeout. Any entry makes the exit status 1.
  std::vector<std::string> errors;
  // The first few violations, each naming its VM and port or page.
  std::vector<std::string> violation_details;
  // Conditions that a reader must know, such as how traffic or memory was scaled.
  std::vector<std::string> notes;

  // Every attempt. "worst_migrations" and the page's stall distribution are derived from these.
  std::vector<MigrationTimeline> timelines;
  // In order of time.
  std::vector<LatencySample> latency_series;
  std::vector<FaultInterval> fault_intervals;
};

}  // namespace cutover

#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/histogram.h"
#include "workload/coarse_histogram.h"
#include "workload/ledger.h"
#include "workload/topology.h"

// The records of a ledger. A `time` is in nanoseconds on the hosts' common clock. A `tick` counts
// kTickDuration from the start of the traffic.

namespace cutover {

enum class RecordType : uint32_t {
  kHostTotals = 1,
  kSurvivingVm,
  kExecution,
  kChannelClaim,
  kViolation,
  kFailure,
  kMigrationEvent,
  kAttemptEnd,
  kVcpuEvent,
  kLatencyHistogram,
  kTimeSlice,
  kBackendSlice,
  kTargetTrack,
  kStallSample,
  kBaselineWindow,
  kSlowOperations,
  kExemptPeer,
  kCheckedVm,
  kRecentCalls,
  kNotifyCount,
  kSlowInterval,
};

inline constexpr Duration kTickDuration = 8us;
// The width of a time slice and of a baseline window.
inline constexpr Duration kSliceDuration = 100ms;

// The first record of a host's ledger.
struct HostTotals {
  static constexpr RecordType kType = RecordType::kHostTotals;

  HostIndex host = 0;
  uint32_t is_closed = 0;
  // When the traffic started; 0 if no VM had traffic here.
  int64_t origin = 0;
  // Acknowledged.
  uint64_t notification_count = 0;
  uint64_t write_count = 0;
  uint64_t rebind_count = 0;
  // Scheduled during the warm-up.
  uint64_t warmup_operation_count = 0;
};

// A VM that ran on `host` when its ledger was closed.
struct SurvivingVm {
  static constexpr RecordType kType = RecordType::kSurvivingVm;

  VmIndex vm = 0;
  HostIndex host = 0;
};

// One unbroken stretch of a VM's steps, on one host at one epoch.
struct Execution {
  static constexpr RecordType kType = RecordType::kExecution;

  VmIndex vm = 0;
  HostIndex host = 0;
  Epoch epoch = 0;
  uint64_t first_step = 0;
  uint64_t last_step = 0;
  // 0 if every step was gated.
  uint64_t last_ungated_step = 0;
  // The VM's totals at last_ungated_step, which no reclaim rolls back.
  uint64_t scheduled_count = 0;
  uint64_t answered_request_count = 0;
  // Within this stretch, while the VM migrated.
  uint64_t due_store_count = 0;
  uint64_t done_store_count = 0;
};

// What a channel's initiator did and was told. Counts are totals since the VM's start, so the
// claims of several hosts merge by their maximum.
struct ChannelClaim {
  static constexpr RecordType kType = RecordType::kChannelClaim;

  VmIndex target = 0;
  // 0 in an unused record.
  PortNumber target_port = 0;
  uint32_t issued_write_count = 0;
  uint32_t acknowledged_write_count = 0;
  // The stamp that preceded the last acknowledged sampled notification.
  uint32_t acknowledged_stamp = 0;
  uint32_t issued_rebind_count = 0;
  uint32_t acknowledged_rebind_count = 0;
  // The initiator's port after the last acknowledged rebind.
  PortNumber port = 0;
};

// The notifications from `sender` to `target`, kicks included. In a ledger they are those that were
// acknowledged on its host, and in a checker's findings those that `target` took.
struct NotifyCount {
  static constexpr RecordType kType = RecordType::kNotifyCount;
  // For a target that does not count by channel.
  static constexpr VmIndex kAnySender = UINT32_MAX;

  VmIndex sender = kAnySender;
  VmIndex target = 0;
  uint64_t count = 0;
};

enum class ViolationKind : uint32_t {
  kLostNotification,
  kLostWrite,
  kChannelState,
  kDualExecution,
  kMemoryMismatch,
  kRingError,
  kUnresolvedOperation,
  // A call that failed while a VM connected. It is an error of the run and breaks no promise.
  kBootError,
  kCount,
};

// `count` violations of one kind, of which `detail` describes the first.
struct Violation {
  static constexpr RecordType kType = RecordType::kViolation;

  ViolationKind kind{};
  uint32_t detail_length = 0;
  uint64_t count = 0;
  std::array<char, 200> detail{};

  std::string GetDetail() const {
    return {detail.data(), std::min<size_t>(detail_length, detail.size())};
  }
};

// Calls from one VM to another that ended in an error.
struct Failure {
  static constexpr RecordType kType = RecordType::kFailure;

  VmIndex sender = 0;
  VmIndex target = 0;
  uint32_t count = 0;
  // The first one's ResultCode.
  uint32_t code = 0;
};

struct AttemptKey {
  VmIndex vm = 0;
  HostIndex source = 0;
  HostIndex destination = 0;
  uint32_t padding = 0;
  Epoch epoch = 0;

  bool operator==(const AttemptKey&) const = default;
};

struct PhaseEvent {
  static constexpr RecordType kType = RecordType::kMigrationEvent;

  AttemptKey attempt;
  int64_t time = 0;
  // A MigrationPhase.
  uint64_t phase = 0;
};

struct AttemptEnd {
  static constexpr RecordType kType = RecordType::kAttemptEnd;

  AttemptKey attempt;
  int64_t time = 0;
  // A v1::MigrationOutcome.
  uint64_t outcome = 0;
  uint64_t longest_throttle_us = 0;
  uint64_t wire_bytes = 0;
  // Negative if the first round did not end.
  int64_t first_round_us = -1;
  uint64_t first_round_bytes = 0;
  // A v1::Bottleneck.
  uint64_t bottleneck = 0;
};

struct VcpuEvent {
  static constexpr RecordType kType = RecordType::kVcpuEvent;

  VmIndex vm = 0;
  HostIndex host = 0;
  Epoch epoch = 0;
  int64_t time = 0;
  uint64_t is_start = 0;
};

// Times are in nanoseconds since the traffic started.
struct AcknowledgedCall {
  VmIndex sender = 0;
  VmIndex target = 0;
  Epoch target_epoch = 0;
  int64_t scheduled_time = 0;
  int64_t end_time = 0;
};

// Calls that differ only in their scheduled time, as those of one acknowledgment do.
struct CallRun {
  VmIndex sender = 0;
  VmIndex target = 0;
  Epoch target_epoch = 0;
  int64_t end_time = 0;
  // Not empty.
  std::span<const int64_t> scheduled_times;

  AcknowledgedCall GetCall(int64_t scheduled_time) const {
    return {sender, target, target_epoch, scheduled_time, end_time};
  }
};

// Calls that are not yet in the records below.
struct RecentCalls {
  static constexpr RecordType kType = RecordType::kRecentCalls;

  uint64_t count = 0;
  std::array<AcknowledgedCall, 128> calls{};
};

enum class LatencyClass : uint32_t {
  // Operations that were scheduled in the second half of the warm-up.
  kBaseline,
  // From the first step on: between two VMs that no step can move, and the rest.
  kBystander,
  kInvolved,
  // Those of the last two that are in no SlowOperations record. Kept only if faults are planned.
  kUnlogged,
  kDelivery,
  kRing,
  // kBaseline, for the operations that one backend issued.
  kBackendBaseline,
  kCount,
};

struct LatencyHistogram {
  static constexpr RecordType kType = RecordType::kLatencyHistogram;

  LatencyClass latency_class{};
  // For kBackendBaseline.
  VmIndex backend = 0;
  Histogram nanoseconds;
};

// The operations that were scheduled in one slice.
struct TimeSlice {
  static constexpr RecordType kType = RecordType::kTimeSlice;

  uint32_t slice = 0;
  CoarseHistogram<2> latency;
};

// The bystander operations that one backend scheduled in one slice.
struct BackendSlice {
  static constexpr RecordType kType = RecordType::kBackendSlice;

  uint32_t slice = 0;
  VmIndex backend = 0;
  CoarseHistogram<5> latency;
};

// One acknowledged operation. Both values are rounded up.
struct LatencyPoint {
  uint32_t end_tick = 0;
  uint32_t latency_us = 0;
};

// An operation on `target` that may be the longest of a switchover.
struct StallSample {
  static constexpr RecordType kType = RecordType::kStallSample;

  VmIndex target = 0;
  LatencyPoint point;
};

// The longest operation on `target` that was outstanding in one window of the baseline.
struct BaselineWindow {
  static constexpr RecordType kType = RecordType::kBaselineWindow;

  VmIndex target = 0;
  uint32_t window = 0;
  uint32_t latency_us = 0;
};

// A host's recent operations on one VM; see latency_recorder.h.
struct TargetTrack {
  static constexpr RecordType kType = RecordType::kTargetTrack;

  // The open window, whose latency is 0 if there is none.
  BaselineWindow baseline;
  uint32_t epoch = 0;
  // The longest latency at this epoch.
  uint32_t max_latency_us = 0;
  uint32_t depth = 0;
  // The operations at this epoch that no later one exceeded, oldest first.
  std::array<LatencyPoint, 12> suffix_maxima{};
};

// Slow operations from one VM to another, with nearly the same start and end. Times are in
// nanoseconds since the traffic started.
struct SlowOperations {
  static constexpr RecordType kType = RecordType::kSlowOperations;

  VmIndex sender = 0;
  VmIndex target = 0;
  uint64_t count = 0;
  int64_t max_latency = 0;
  // Every one of them was outstanding throughout this interval.
  int64_t latest_start = 0;
  int64_t earliest_end = 0;
};

inline constexpr Duration kMinSlowInterval = 200ms;

// A ring's round trip or a delivery that took at least kMinSlowInterval. Its sender is the
// channel's initiator.
struct SlowInterval {
  static constexpr RecordType kType = RecordType::kSlowInterval;

  SlowOperations interval;
};

// A peer against which a checker cannot hold a VM to everything.
struct ExemptPeer {
  static constexpr RecordType kType = RecordType::kExemptPeer;

  VmIndex vm = 0;
  uint16_t is_lost = 0;
  // It ran on a host whose ledger is missing, so it may have done more than it claims.
  uint16_t has_missing_claims = 0;
};

// A VM that a checker found running.
struct CheckedVm {
  static constexpr RecordType kType = RecordType::kCheckedVm;

  VmIndex vm = 0;
  HostIndex host = 0;
};

// Appends violations to a ledger, with one record for each kind.
class ViolationLog {
 public:
  explicit ViolationLog(Ledger& ledger) : ledger_(ledger) {}

  void Add(ViolationKind kind, std::string_view detail, uint64_t count = 1);
  uint64_t GetCount(ViolationKind kind) const;

 private:
  Ledger& ledger_;
  std::array<Violation*, static_cast<size_t>(ViolationKind::kCount)> records_{};
};

}  // namespace cutover

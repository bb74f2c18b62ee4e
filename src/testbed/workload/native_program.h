#pragma once

#include <variant>

#include "workload/program_recorder.h"

// What a host and the workload's native image (native_workload/) share.
//
// The VM's memory holds the image with its stack and heap, a NativeProgramState, one ChannelClaim
// for each outbound channel, and then the pages of vm_layout.h.

namespace cutover {

struct NativeProgramState {
  uint64_t seed = 0;
  ScenarioTraffic traffic;
  // The page of the VM that is page 0 of its VmLayout.
  PageIndex first_page = 0;
  // It bounds the heap, which holds the outstanding calls.
  uint32_t max_calls_per_peer = 0;
  // Scenario::MayLoseVms.
  uint64_t may_lose_vms = 0;
  VcpuRegisters registers{};
};

// The heap that an outstanding call takes, and the buffer of a ring's read.
inline constexpr uint64_t kNativeCallBytes = 64;
inline constexpr uint64_t kNativeReadBytes = sizeof(SharedRing) + 32;

// A trace is a TraceHeader and then TraceRecords. Each TracedViolation is followed by its text.
struct TraceHeader {
  // Their steps and counts are those since the last trace. `first_step` is 0 if no step has ended.
  Execution execution;
  HostTotals totals;
  WorkloadStage stage{};
  bool is_busy = false;
};

struct TracedCall {
  AcknowledgedCall call;
  bool is_acknowledged_notify = false;
};

struct TracedFailure {
  VmIndex remote = 0;
  ResultCode code{};
};

struct TracedViolation {
  ViolationKind kind{};
  uint32_t detail_length = 0;
};

using TraceRecord = std::variant<TracedCall, ChannelInterval, TracedFailure, TracedViolation>;

}  // namespace cutover

#pragma once

#include <string>
#include <string_view>

#include "workload/ledger_records.h"

namespace cutover {

// A ring's round trip or a notification's delivery. Times are in nanoseconds since the traffic
// started.
struct ChannelInterval {
  LatencyClass latency_class{};
  // False if it includes a wait that no bound on latency allows for.
  bool is_bounded = false;
  VmIndex initiator = 0;
  VmIndex target = 0;
  int64_t start_time = 0;
  int64_t end_time = 0;
};

// Receives what programs did and saw, for the checkers and the report.
class ProgramRecorder {
 public:
  virtual ~ProgramRecorder() = default;

  virtual std::string GetVmName(VmIndex vm) const = 0;

  // The caller updates the result until that VM's next execution starts.
  virtual Execution& StartExecution(VmIndex vm, Epoch epoch, uint64_t first_step) = 0;
  // `notify_count` of the calls were notifications that succeeded.
  virtual void RecordCalls(const CallRun& calls, uint32_t notify_count) = 0;
  virtual void RecordInterval(const ChannelInterval& interval) = 0;
  virtual void RecordFailure(VmIndex vm, VmIndex remote, ResultCode code) = 0;
  virtual void RecordViolation(VmIndex vm, ViolationKind kind, std::string_view detail) = 0;
};

}  // namespace cutover

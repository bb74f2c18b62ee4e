#pragma once

#include <functional>
#include <optional>

#include "runner/run_context.h"
#include "verify/run_record.h"

namespace cutover {

// Takes the fleet's workload from empty hosts to running traffic, and from there to a checked
// record.
class WorkloadDriver {
 public:
  using TimeCallback = std::function<void(const absl::StatusOr<TimePoint>&)>;

  explicit WorkloadDriver(RunContext& context) : context_(context) {}

  // Creates and connects the VMs. `done` receives the start of the traffic, which is imminent.
  void StartTraffic(const TimeCallback& done);

  // Stops the traffic at `end`, waits until the fleet is quiescent, and fills `record`, which must
  // outlive the call. Failures go to the context.
  void StopAndCheck(TimePoint end, RunRecord& record, const std::function<void()>& done);

  // Brings a new incarnation to the current stage.
  void OnHostRestarted(uint32_t host_index);

 private:
  struct Poll {
    // Also requires that nothing is in flight or has run since the previous poll.
    bool needs_quiescence = false;
    Fleet::StatusCallback done;
    TimePoint deadline;
    TimePoint last_progress_time;
    std::optional<runner::HostStatus> previous;
  };

  void CreateVms(const Fleet::StatusCallback& done);
  runner::HostCommand GetCreateCommand(HostIndex host) const;
  void RequestStage(WorkloadStage stage, TimePoint time, const Fleet::StatusCallback& done);
  void ReachStage(WorkloadStage stage, TimePoint time, const Fleet::StatusCallback& done);
  void PollStatus(const Poll& poll);
  void EvaluateStatus(Poll poll, const runner::HostStatus& status);
  void CollectLedgers(RunRecord& record, const std::function<void()>& done);
  void CheckVms(RunRecord& record, const std::function<void()>& done);
  void CallEachHost(const std::function<runner::HostCommand(uint32_t)>& create_command,
                    const NodeController::RepliesCallback& done);

  RunContext& context_;
  std::optional<runner::HostCommand> stop_command_;
};

}  // namespace cutover

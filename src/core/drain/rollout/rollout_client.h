#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "cutover/v1/drain.pb.h"
#include "directory/records/command.h"
#include "directory/records/fleet_directory.h"
#include "drain/drain_environment.h"
#include "drain/rollout/rollout_records.h"

namespace cutover {

// The operator's side of rollouts, on the directory alone; drain.proto describes each method. It
// does no I/O and belongs to one thread. Each change is a command (see RunCommand). Callbacks run
// later, and never after the destructor.
class RolloutClient {
 public:
  // A call fails with Unavailable if the directory does not answer within `timeout`.
  RolloutClient(DrainEnvironment environment, Duration timeout);

  void PlanRollout(const v1::StartRolloutRequest& request, ResultCallback<v1::RolloutPlan> done);
  void StartRollout(const v1::StartRolloutRequest& request,
                    ResultCallback<v1::StartRolloutResponse> done);
  void GetRollout(const v1::GetRolloutRequest& request, ResultCallback<v1::RolloutStatus> done);
  void UpdateRollout(const v1::UpdateRolloutRequest& request,
                     ResultCallback<v1::UpdateRolloutResponse> done);
  void GetRolloutReport(const v1::GetRolloutReportRequest& request,
                        ResultCallback<v1::RolloutReport> done);

 private:
  using Edit = std::function<CommandResult(RolloutSnapshot&)>;

  // Returns the call's handle, and makes `done` drop it first.
  template <typename Reply>
  RequestHandle& AddCall(ResultCallback<Reply>& done);
  template <typename Reply, typename Request>
  void RunEdit(const Request& request,
               std::function<RequestHandle(ResultCallback<CommandPlan>)> create_plan,
               ResultCallback<Reply> done);
  absl::StatusOr<CommandPlan> ApplyEdit(RolloutSnapshot& snapshot, Revision issue_revision,
                                        const Edit& edit) const;
  RequestHandle PlanStart(const v1::StartRolloutRequest& request, ResultCallback<CommandPlan> done);

  DrainEnvironment environment_;
  Duration timeout_;
  FleetDirectory directory_;
  std::map<uint64_t, RequestHandle> calls_;
  uint64_t next_call_id_ = 0;
};

}  // namespace cutover

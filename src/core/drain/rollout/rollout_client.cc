#include "drain/rollout/rollout_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "drain/rollout/rollout_cost.h"
#include "drain/rollout/rollout_dry_run.h"
#include "drain/rollout/rollout_edits.h"

namespace cutover {

RolloutClient::RolloutClient(DrainEnvironment environment, Duration timeout)
    : environment_(std::move(environment)),
      timeout_(timeout),
      directory_(environment_.store, environment_.requester, timeout) {}

template <typename Reply>
RequestHandle& RolloutClient::AddCall(ResultCallback<Reply>& done) {
  const uint64_t id = next_call_id_++;
  done = [this, id, done = std::move(done)](absl::StatusOr<Reply> reply) {
    const ResultCallback<Reply> callback = done;
    calls_.erase(id);
    callback(std::move(reply));
  };
  return calls_[id];
}

template <typename Reply, typename Request>
void RolloutClient::RunEdit(const Request& request,
                            std::function<RequestHandle(ResultCallback<CommandPlan>)> create_plan,
                            ResultCallback<Reply> done) {
  Command command{CommandId::FromRequest(request), std::move(create_plan), {}};
  if (environment_.requester) command.guards = {RequireUnfenced(*environment_.requester)};
  RequestHandle& call = AddCall(done);
  call = RunCommand(
      environment_.store, std::move(command), timeout_,
      [done](const absl::StatusOr<CommandOutcome>& outcome) {
        done(DecodeCommandResult<Reply>(outcome.ok() ? outcome->result : outcome.status()));
      });
}

absl::StatusOr<CommandPlan> RolloutClient::ApplyEdit(RolloutSnapshot& snapshot,
                                                     Revision issue_revision,
                                                     const Edit& edit) const {
  const std::string stored = snapshot.rollout.SerializeAsString();
  const uint64_t version = snapshot.rollout.version();
  CommandPlan plan{.result = edit(snapshot)};
  if (absl::IsUnavailable(plan.result.status())) return plan.result.status();
  if (!plan.result.ok() || snapshot.rollout.SerializeAsString() == stored) return plan;
  // A client that has given up on a command may have sent others since, which it must not undo.
  if (issue_revision != 0 && snapshot.rollout_revision > issue_revision) {
    return CommandPlan{absl::OutOfRangeError(
        fmt::format("the rollout changed at revision {}, after issue_revision {}",
                    snapshot.rollout_revision, issue_revision))};
  }
  // The time makes a pause of a backup's record newer than the record that hosts write back.
  snapshot.rollout.set_version(std::max<uint64_t>(version + 1, environment_.get_unix_ms()));
  plan.writes = {
      {StoreOperation::Put(std::string(kRolloutKey), snapshot.rollout.SerializeAsString()),
       snapshot.rollout_revision}};
  return plan;
}

void RolloutClient::PlanRollout(const v1::StartRolloutRequest& request,
                                ResultCallback<v1::RolloutPlan> done) {
  RequestHandle& call = AddCall(done);
  call = RunRolloutDryRun(environment_, request, timeout_, std::move(done));
}

RequestHandle RolloutClient::PlanStart(const v1::StartRolloutRequest& request,
                                       ResultCallback<CommandPlan> done) {
  const auto apply = [this, request](RolloutSnapshot snapshot, const std::vector<VmView>& vms) {
    return ApplyEdit(snapshot, request.issue_revision(), [&](RolloutSnapshot& edited) {
      return EncodeCommandResult(
          StartOrJoinRollout(edited, request, ListLostVms(vms), environment_.get_unix_ms()));
    });
  };
  const auto step = std::make_shared<RequestHandle>();
  *step = ReadRolloutSnapshot(environment_.store, timeout_,
                              [this, request, apply, &next = *step, done = std::move(done)](
                                  const absl::StatusOr<RolloutSnapshot>& snapshot) {
                                if (!snapshot.ok()) return done(snapshot.status());
                                if (IsJoinable(*snapshot, request, environment_.get_unix_ms()))
                                  return done(apply(*snapshot, {}));
                                next = directory_.ListVms([apply, done, snapshot](const auto& vms) {
                                  done(vms.ok() ? apply(*snapshot, *vms) : vms.status());
                                });
                              });
  return step;
}

void RolloutClient::StartRollout(const v1::StartRolloutRequest& request,
                                 ResultCallback<v1::StartRolloutResponse> done) {
  RunEdit(request, std::bind_front(&RolloutClient::PlanStart, this, request), std::move(done));
}

void RolloutClient::GetRollout(const v1::GetRolloutRequest& /*request*/,
                               ResultCallback<v1::RolloutStatus> done) {
  RequestHandle& call = AddCall(done);
  call = ReadRolloutSnapshot(environment_.store, timeout_, [this, done](const auto& snapshot) {
    done(snapshot.ok() ? DeriveRolloutStatus(*snapshot, environment_.get_unix_ms())
                       : snapshot.status());
  });
}

void RolloutClient::UpdateRollout(const v1::UpdateRolloutRequest& request,
                                  ResultCallback<v1::UpdateRolloutResponse> done) {
  const auto create_plan = [this, request](ResultCallback<CommandPlan> on_plan) {
    return ReadRolloutSnapshot(
        environment_.store, timeout_,
        [this, request, on_plan = std::move(on_plan)](absl::StatusOr<RolloutSnapshot> snapshot) {
          if (!snapshot.ok()) return on_plan(snapshot.status());
          on_plan(ApplyEdit(*snapshot, request.issue_revision(), [&](RolloutSnapshot& edited) {
            return EncodeCommandResult(
                ApplyRolloutUpdate(edited, request, environment_.get_unix_ms()));
          }));
        });
  };
  RunEdit(request, create_plan, std::move(done));
}

void RolloutClient::GetRolloutReport(const v1::GetRolloutReportRequest& /*request*/,
                                     ResultCallback<v1::RolloutReport> done) {
  GetRollout({}, [this, done = std::move(done)](absl::StatusOr<v1::RolloutStatus> status) mutable {
    if (!status.ok()) return done(status.status());
    RequestHandle& call = AddCall(done);
    call = ReadRolloutCosts(environment_.store, *std::move(status), timeout_, std::move(done));
  });
}

}  // namespace cutover

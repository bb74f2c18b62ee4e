#include "drain/commands/drain_client.h"

#include <fmt/format.h>

#include <map>
#include <set>
#include <utility>

#include "base/check.h"
#include "drain/commands/drain_edits.h"
#include "drain/commands/drain_operation.h"
#include "drain/commands/drain_reader.h"
#include "drain/commands/drain_report.h"
#include "drain/commands/drain_status.h"
#include "drain/commands/drain_waiter.h"
#include "drain/drain_settings.h"
#include "drain/scheduler/candidate_fleet.h"
#include "drain/scheduler/destination_survey.h"
#include "drain/scheduler/drain_estimate.h"
#include "drain/scheduler/drain_planner.h"

namespace cutover {
namespace {

SnapshotQuery QueryAllHosts(const DrainSnapshot& /*snapshot*/) {
  SnapshotQuery query;
  query.AddAllHosts();
  return query;
}

SnapshotQuery QueryDrainsAndInterruption(const DrainSnapshot& snapshot) {
  SnapshotQuery query = QueryDrains(snapshot);
  query.gets.push_back(StoreOperation::Get(std::string(kInterruptionKey)));
  return query;
}

bool IsInterruption(const v1::UpdateDrainsRequest& request) {
  return request.action() == v1::UpdateDrainsRequest::ACTION_PAUSE ||
         request.action() == v1::UpdateDrainsRequest::ACTION_CANCEL;
}

bool InterruptsAllDrains(const v1::UpdateDrainsRequest& request) {
  return request.id() == 0 && IsInterruption(request);
}

DrainQuery ReadUpdatedDrains(const v1::UpdateDrainsRequest& request) {
  DrainQuery query = ReadDrains(request.id());
  if (InterruptsAllDrains(request)) query.front() = QueryDrainsAndInterruption;
  return query;
}

absl::StatusOr<v1::DrainPlan> CreatePlan(const DrainSnapshot& snapshot,
                                         const v1::StartDrainRequest& request,
                                         const HostLoads& loads, int64_t now_unix_ms) {
  CUTOVER_RETURN_IF_ERROR(ValidateSettings(request.settings()));
  const auto names = ResolveHosts(snapshot, request);
  if (!names.ok()) return names.status();
  const DrainPlanner planner(snapshot, *names, *names, request);
  v1::DrainPlan plan = planner.DescribePlan();
  if (!plan.fits()) CUTOVER_RETURN_IF_ERROR(snapshot.CheckNoRecordIsDelayed());
  const std::map<std::string, int64_t> source_ms =
      EstimateDrain(snapshot, request, loads, planner.GetPlacement().candidates, plan);
  CheckPlanDeadline(request.settings(), now_unix_ms + static_cast<int64_t>(plan.estimated_ms()),
                    plan);
  for (const std::string& name : *names) {
    CheckPlanDeadline(PredictSettings(snapshot, name, request.settings(), now_unix_ms),
                      now_unix_ms + source_ms.at(name), plan);
  }
  return plan;
}

// Reads every drain, then every host, then the reports that DrainPlanner needs. A drain that starts
// after the first read takes this one's id, so no plan that is written has missed its hosts.
DrainQuery ReadFleet(const v1::StartDrainRequest& request) {
  const auto query_reports = [request](const DrainSnapshot& snapshot) {
    const auto names = ResolveHosts(snapshot, request).value_or(std::set<std::string>());
    SnapshotQuery query;
    for (const auto& [name, host] : snapshot.hosts) {
      if (host.IsDraining() || names.contains(name)) query.AddReportWithVms(name);
    }
    return query;
  };
  const auto query_residents = [request](const DrainSnapshot& snapshot) {
    const auto names = ResolveHosts(snapshot, request).value_or(std::set<std::string>());
    const DrainPlanner planner(snapshot, names, names, request);
    SnapshotQuery query;
    for (const std::string& name : ListHostsToMakeRoomOn(snapshot, planner.GetPlacement()))
      query.AddReportWithVms(name);
    return query;
  };
  return {QueryDrainsAndInterruption, QueryAllHosts, query_reports, query_residents};
}

std::set<std::string> ListHostsBehind(const DrainSnapshot& snapshot) {
  std::set<std::string> names;
  for (const auto& [name, host] : snapshot.hosts) {
    if (host.IsBehind(host.directive.generation())) names.insert(name);
  }
  return names;
}

// A drained host has nothing to pause or cancel, and may be rebooting. A cancel also waits for an
// earlier cancel of its drains.
std::set<std::string> ListHostsBehindUpdate(const DrainSnapshot& snapshot,
                                            const v1::UpdateDrainsRequest& request) {
  const bool is_cancel = request.action() == v1::UpdateDrainsRequest::ACTION_CANCEL;
  std::set<std::string> names;
  for (const auto& [id, drain] : snapshot.drains) {
    if (request.id() != 0 && request.id() != id) continue;
    if (!is_cancel && HasValidResult(snapshot, drain)) continue;
    for (const auto& member : drain.record.members()) {
      const HostEntry& host = snapshot.GetHost(member.host());
      const bool is_behind = host.IsInDrain(id) && host.IsDraining() &&
                             !(host.IsAwaited() && HasFinished(host, member)) &&
                             host.IsBehind(host.directive.generation());
      if (is_cancel ? IsCancellationPending(snapshot, member) : is_behind)
        names.insert(member.host());
    }
  }
  return names;
}

// Refuses a pause or cancel that only stopping hosts would have to enforce.
absl::Status ListStoppingHosts(const DrainSnapshot& snapshot,
                               const v1::UpdateDrainsRequest& request,
                               v1::UpdateDrainsResponse& response) {
  std::set<std::string> names;
  bool has_other_work = false;
  for (const uint64_t id : response.ids()) {
    for (const auto& member : snapshot.drains.at(id).record.members()) {
      const HostEntry& host = snapshot.GetHost(member.host());
      if (member.final_state() != v1::HOST_DRAIN_STATE_UNSPECIFIED || host.IsSafeToReboot())
        continue;
      if (host.IsStopping()) names.insert(member.host());
      has_other_work |= !host.IsStopping();
    }
  }
  response.mutable_stopping_hosts()->Add(names.begin(), names.end());
  if (names.empty() || has_other_work || !IsInterruption(request)) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "host {} was asked to stop, so its drain cannot be paused or cancelled", *names.begin()));
}

absl::StatusOr<v1::UpdateDrainsResponse> ApplyUpdate(DrainSnapshot& snapshot,
                                                     const v1::UpdateDrainsRequest& request,
                                                     int64_t now_unix_ms) {
  CUTOVER_RETURN_IF_ERROR(ValidateSettings(request.settings()));
  if (!v1::UpdateDrainsRequest::Action_IsValid(request.action())) {
    return absl::InvalidArgumentError(
        fmt::format("action {} is unknown", static_cast<int>(request.action())));
  }
  if (request.action() == v1::UpdateDrainsRequest::ACTION_CANCEL &&
      request.settings().ByteSizeLong() > 0) {
    return absl::InvalidArgumentError(
        fmt::format("settings is {{{}}}; expected none with ACTION_CANCEL",
                    request.settings().ShortDebugString()));
  }
  const auto ids = SelectDrains(snapshot, request.id(), now_unix_ms);
  if (!ids.ok()) return ids.status();
  v1::UpdateDrainsResponse response;
  for (const uint64_t id : *ids) {
    if (!IsActive(snapshot, snapshot.drains.at(id), now_unix_ms)) continue;
    if (request.action() != v1::UpdateDrainsRequest::ACTION_CANCEL)
      CUTOVER_RETURN_IF_ERROR(CheckMembersAreInDrain(snapshot, snapshot.drains.at(id)));
    response.add_ids(id);
  }
  CUTOVER_RETURN_IF_ERROR(ListStoppingHosts(snapshot, request, response));
  for (const uint64_t id : response.ids()) UpdateDrain(snapshot, id, request, now_unix_ms);
  snapshot.is_interruption_written = InterruptsAllDrains(request);
  return response;
}

// A host that the directory awaits may overwrite its directive with the one that it enforces. It
// keeps a cancel, which is in the drain's record too, and after which no member is left to check.
absl::Status CheckUpdateIsDurable(const DrainSnapshot& snapshot,
                                  const v1::UpdateDrainsRequest& request) {
  for (const auto& [id, drain] : snapshot.drains) {
    if ((request.id() == 0 || request.id() == id) && !HasValidResult(snapshot, drain))
      CUTOVER_RETURN_IF_ERROR(CheckMembersHaveReported(snapshot, drain));
  }
  return absl::OkStatus();
}

std::vector<HostMaintenanceStatus> DescribeHosts(const DrainSnapshot& snapshot) {
  std::vector<HostMaintenanceStatus> hosts;
  hosts.reserve(snapshot.hosts.size());
  for (const auto& [name, host] : snapshot.hosts) {
    const bool has_usage =
        host.HasReported() || (host.IsRecordDelayed() && host.IsRecordOutdated());
    hosts.push_back({.name = name,
                     .is_removed = host.IsRemoved(),
                     .directive_generation = host.directive.generation(),
                     .is_cordoned = host.IsCordoned(),
                     .is_draining = host.IsDraining(),
                     .is_safe_to_reboot = host.IsSafeToReboot(),
                     .vm_count = has_usage ? host.usage.vm_count() : 0,
                     .used_bytes = has_usage ? host.usage.used_bytes() : 0});
  }
  return hosts;
}

class DrainClientImpl final : public DrainClient {
 public:
  DrainClientImpl(DrainEnvironment environment, Duration retry_timeout)
      : environment_(std::move(environment)), timeout_(retry_timeout) {}

  void PlanDrain(const v1::StartDrainRequest& request, Callback<v1::DrainPlan> done) override {
    const auto loads = std::make_shared<HostLoads>();
    RunQuery<v1::DrainPlan>(
        ReadFleet(request),
        [this, request, loads](const DrainSnapshot& snapshot) {
          return CreatePlan(snapshot, request, *loads, environment_.get_unix_ms());
        },
        std::move(done),
        CreateLoadSurvey(environment_, request, loads,
                         CreateDestinationSurvey(environment_, request, /*is_dry_run=*/true)));
  }

  void StartDrain(const v1::StartDrainRequest& request,
                  Callback<v1::StartDrainResponse> done) override {
    RunEdit<v1::StartDrainResponse>(
        {.id = CommandId::FromRequest(request),
         .issue_revision = request.issue_revision(),
         .query = ReadFleet(request),
         .survey = CreateDestinationSurvey(environment_, request, /*is_dry_run=*/false),
         .needs_lease = true},
        [this, request](DrainSnapshot& snapshot) -> absl::StatusOr<v1::StartDrainResponse> {
          CUTOVER_RETURN_IF_ERROR(ValidateSettings(request.settings()));
          return StartOrJoinDrain(snapshot, request, environment_.get_unix_ms());
        },
        std::move(done));
  }

  void GetDrains(const v1::GetDrainsRequest& request, Callback<v1::DrainList> done) override {
    ReadList({request.id(), request.include_vms(), request.defer_loss_check()}, std::move(done));
  }

  void ReportDrain(const v1::GetDrainsRequest& request, Callback<v1::DrainList> done) override {
    ReadList({.id = request.id(),
              .includes_vms = request.include_vms(),
              .defers_loss_check = request.defer_loss_check(),
              .marks_losses_as_read = true},
             std::move(done));
  }

  void ListDrains(const v1::ListDrainsRequest& /*request*/, Callback<v1::DrainList> done) override {
    ReadList({.includes_ended = true}, std::move(done));
  }

  void GetDrainReport(const v1::GetDrainReportRequest& request,
                      Callback<v1::DrainReport> done) override {
    const uint64_t call_id = next_call_id_++;
    calls_[call_id] = ReadDrainReport(environment_, request, timeout_,
                                      EndCallBefore<v1::DrainReport>(call_id, std::move(done)));
  }

  void UpdateDrains(const v1::UpdateDrainsRequest& request,
                    Callback<v1::UpdateDrainsResponse> done) override {
    RunEdit<v1::UpdateDrainsResponse>(
        {.id = CommandId::FromRequest(request),
         .issue_revision = request.issue_revision(),
         .query = ReadUpdatedDrains(request),
         .depends_on_unchanged_hosts = true,
         .list_pending_hosts =
             [request](const DrainSnapshot& snapshot) {
               return ListHostsBehindUpdate(snapshot, request);
             },
         .check_is_durable =
             [request](const DrainSnapshot& snapshot) {
               return CheckUpdateIsDurable(snapshot, request);
             }},
        [this, request](DrainSnapshot& snapshot) {
          return ApplyUpdate(snapshot, request, environment_.get_unix_ms());
        },
        std::move(done));
  }

  void WaitForDrain(uint64_t id, std::function<void(const v1::DrainStatus&)> on_progress,
                    Callback<v1::DrainStatus> done) override {
    CUTOVER_CHECK(id != 0);
    const auto derive = [this, id](const DrainSnapshot& snapshot) {
      return DeriveDrainList(snapshot, {.id = id}, environment_.get_unix_ms());
    };
    const auto read_status = [this, id, derive](Callback<v1::DrainList> on_status) {
      return BeginQuery<v1::DrainList>(ReadDrains(id), derive, std::move(on_status));
    };
    const uint64_t call_id = next_call_id_++;
    calls_[call_id] =
        std::make_shared<DrainWaiter>(environment_.store, read_status, std::move(on_progress),
                                      EndCallBefore<v1::DrainStatus>(call_id, std::move(done)));
  }

  void SetCordon(const v1::SetCordonRequest& request, Callback<v1::SetCordonReply> done) override {
    const auto edit = [this, is_cordoned = request.is_cordoned()](DrainSnapshot& snapshot,
                                                                  const std::string& name) {
      return SetHostCordon(snapshot, name, is_cordoned, environment_.get_unix_ms());
    };
    EditHosts<v1::SetCordonReply>(request, edit, std::move(done));
  }

  void RemoveHosts(const v1::RemoveHostsRequest& request,
                   Callback<v1::RemoveHostsReply> done) override {
    const auto edit = [this](DrainSnapshot& snapshot, const std::string& name) {
      return RemoveHost(snapshot, name, environment_.get_unix_ms());
    };
    EditHosts<v1::RemoveHostsReply>(request, edit, std::move(done));
  }

  void RecordResults(const std::string& host_name, std::function<void()> done) override {
    const uint64_t call_id = next_call_id_++;
    calls_[call_id] = RecordDrainResults(environment_, host_name, timeout_,
                                         [this, call_id, done = std::move(done)] {
                                           const std::function<void()> callback = done;
                                           calls_.erase(call_id);
                                           callback();
                                         });
  }

  void ListHosts(Callback<std::vector<HostMaintenanceStatus>> done) override {
    RunQuery<std::vector<HostMaintenanceStatus>>({QueryAllHosts}, DescribeHosts, std::move(done));
  }

 private:
  template <typename Result>
  using Function = std::function<absl::StatusOr<Result>(DrainSnapshot&)>;

  void ReadList(const DrainSelection& selection, Callback<v1::DrainList> done) {
    const uint64_t call_id = next_call_id_++;
    calls_[call_id] = ReadDrainList(environment_, selection, timeout_,
                                    EndCallBefore<v1::DrainList>(call_id, std::move(done)));
  }

  template <typename Result>
  RequestHandle BeginQuery(const DrainQuery& query, Function<Result> compute, Callback<Result> done,
                           const SnapshotSurvey& survey = nullptr) {
    return RunDrainQuery(
        environment_.store, query, timeout_,
        [compute = std::move(compute),
         done = std::move(done)](absl::StatusOr<DrainSnapshot> snapshot) {
          done(snapshot.ok() ? compute(*snapshot) : snapshot.status());
        },
        survey);
  }

  template <typename Result>
  Callback<Result> EndCallBefore(uint64_t call_id, Callback<Result> done) {
    return [this, call_id, done = std::move(done)](const absl::StatusOr<Result>& result) {
      calls_.erase(call_id);
      done(result);
    };
  }

  template <typename Result>
  void RunQuery(const DrainQuery& query, Function<Result> compute, Callback<Result> done,
                const SnapshotSurvey& survey = nullptr) {
    const uint64_t call_id = next_call_id_++;
    calls_[call_id] = BeginQuery<Result>(query, std::move(compute),
                                         EndCallBefore<Result>(call_id, std::move(done)), survey);
  }

  template <typename Reply>
  void RunEdit(DrainCommand command, Function<Reply> edit, Callback<Reply> done) {
    if (IsMutated(environment_.mutation, Mutation::kAnswerBeforeHostsConfirm))
      command.list_pending_hosts = nullptr;
    if (environment_.requester) command.guards = {RequireUnfenced(*environment_.requester)};
    command.apply = [this, edit = std::move(edit)](DrainSnapshot& snapshot) {
      const int64_t now_unix_ms = environment_.get_unix_ms();
      for (auto& [name, host] : snapshot.hosts) host.command_unix_ms = now_unix_ms;
      return EncodeCommandResult(edit(snapshot));
    };
    const uint64_t call_id = next_call_id_++;
    calls_[call_id] = RunDrainCommand(
        environment_.store, std::move(command), timeout_,
        [done = EndCallBefore<Reply>(call_id, std::move(done))](const CommandResult& result) {
          absl::StatusOr<Reply> reply = DecodeCommandResult<Reply>(result);
          // Clients of version 0.6.0 read it.
          if constexpr (requires { reply->is_confirmed(); }) {
            if (reply.ok()) reply->set_is_confirmed(true);
          }
          done(reply);
        });
  }

  template <typename Reply, typename Request, typename Edit>
  void EditHosts(const Request& request, const Edit& edit, Callback<Reply> done) {
    const std::set<std::string> names(request.hosts().begin(), request.hosts().end());
    const absl::Status validity = ValidateHostNames({names.begin(), names.end()});
    RunEdit<Reply>(
        {.id = CommandId::FromRequest(request),
         .issue_revision = request.issue_revision(),
         .query = validity.ok() ? ReadHosts(names) : DrainQuery(),
         .depends_on_unchanged_hosts = true,
         .list_pending_hosts = ListHostsBehind},
        [names, validity, edit](DrainSnapshot& snapshot) -> absl::StatusOr<Reply> {
          CUTOVER_RETURN_IF_ERROR(validity);
          for (const std::string& name : names) CUTOVER_RETURN_IF_ERROR(edit(snapshot, name));
          return Reply();
        },
        std::move(done));
  }

  DrainEnvironment environment_;
  Duration timeout_;
  std::map<uint64_t, RequestHandle> calls_;
  uint64_t next_call_id_ = 0;
};

}  // namespace

v1::SetCordonRequest CreateCordonRequest(const std::vector<std::string>& hosts, bool is_cordoned) {
  v1::SetCordonRequest request;
  request.mutable_hosts()->Add(hosts.begin(), hosts.end());
  request.set_is_cordoned(is_cordoned);
  return request;
}

std::unique_ptr<DrainClient> DrainClient::Create(const DrainEnvironment& environment,
                                                 Duration retry_timeout) {
  return std::make_unique<DrainClientImpl>(environment, retry_timeout);
}

}  // namespace cutover

#include "drain/drain_client.h"

#include <fmt/format.h>

#include <map>
#include <set>
#include <utility>

#include "base/check.h"
#include "drain/destination_survey.h"
#include "drain/drain_edits.h"
#include "drain/drain_operation.h"
#include "drain/drain_planner.h"
#include "drain/drain_settings.h"
#include "drain/drain_status.h"
#include "drain/drain_waiter.h"

namespace cutover {
namespace {

SnapshotQuery QueryDrains(const DrainSnapshot& /*snapshot*/) {
  SnapshotQuery query;
  query.AddDrains();
  return query;
}

SnapshotQuery QueryAllHosts(const DrainSnapshot& /*snapshot*/) {
  SnapshotQuery query;
  query.AddAllHosts();
  return query;
}

// Reads every drain, then every host, then the reports that DrainPlanner needs. A drain that starts
// after the first read takes this one's id, so no plan that is written has missed its hosts.
DrainQuery ReadFleet(const v1::StartDrainRequest& request) {
  const auto query_reports = [request](const DrainSnapshot& snapshot) {
    const auto names = ResolveHosts(snapshot, request).value_or(std::set<std::string>());
    SnapshotQuery query;
    for (const auto& [name, host] : snapshot.hosts) {
      if (host.IsDraining() || names.contains(name)) query.AddReport(name);
    }
    return query;
  };
  return {QueryDrains, QueryAllHosts, query_reports};
}

SnapshotQuery QueryHosts(const std::set<std::string>& names) {
  SnapshotQuery query;
  for (const std::string& name : names) {
    query.AddHost(name);
    query.AddReport(name);
  }
  return query;
}

// Reads the drains, then the hosts of the drain `id`, or for 0 of the open drains and the newest.
DrainQuery ReadDrains(uint64_t id) {
  const auto query_members = [id](const DrainSnapshot& snapshot) {
    std::set<std::string> names;
    for (const auto& [drain_id, drain] : snapshot.drains) {
      const bool is_newest = drain_id == snapshot.drains.rbegin()->first;
      if (id != 0 ? drain_id != id : !drain.IsOpen() && !is_newest) continue;
      for (const auto& member : drain.record.members()) names.insert(member.host());
    }
    return QueryHosts(names);
  };
  return {QueryDrains, query_members};
}

// Reads the hosts, then the drains. Those therefore include each drain that a directive names.
DrainQuery ReadHosts(const std::set<std::string>& names) {
  return {[names](const DrainSnapshot& /*snapshot*/) { return QueryHosts(names); }, QueryDrains};
}

absl::StatusOr<v1::DrainList> ListDrains(const DrainSnapshot& snapshot,
                                         const v1::GetDrainsRequest& request, int64_t now_unix_ms) {
  absl::StatusOr<std::vector<uint64_t>> ids = SelectDrains(snapshot, request.id(), now_unix_ms);
  if (!ids.ok()) return ids.status();
  if (ids->empty() && !snapshot.drains.empty()) ids->push_back(snapshot.drains.rbegin()->first);
  v1::DrainList list;
  for (const uint64_t id : *ids) {
    *list.add_drains() =
        DeriveDrainStatus(snapshot, snapshot.drains.at(id), now_unix_ms, request.include_vms());
  }
  return list;
}

absl::StatusOr<v1::UpdateDrainsResponse> ApplyUpdate(DrainSnapshot& snapshot,
                                                     const v1::UpdateDrainsRequest& request,
                                                     int64_t now_unix_ms) {
  CUTOVER_RETURN_IF_ERROR(ValidateSettings(request.settings()));
  if (!v1::UpdateDrainsRequest::Action_IsValid(request.action())) {
    return absl::InvalidArgumentError(
        fmt::format("action {} is unknown", static_cast<int>(request.action())));
  }
  const auto ids = SelectDrains(snapshot, request.id(), now_unix_ms);
  if (!ids.ok()) return ids.status();
  v1::UpdateDrainsResponse response;
  for (const uint64_t id : *ids) {
    if (IsFinal(DeriveDrainStatus(snapshot, snapshot.drains.at(id), now_unix_ms, false).state())) {
      continue;
    }
    response.add_ids(id);
    UpdateDrain(snapshot, id, request, now_unix_ms);
  }
  return response;
}

std::vector<HostMaintenanceStatus> DescribeHosts(const DrainSnapshot& snapshot) {
  std::vector<HostMaintenanceStatus> hosts;
  hosts.reserve(snapshot.hosts.size());
  for (const auto& [name, host] : snapshot.hosts) {
    hosts.push_back({.name = name,
                     .is_cordoned = host.IsCordoned(),
                     .is_draining = host.IsDraining(),
                     .is_safe_to_reboot = host.IsSafeToReboot(),
                     .vm_count = host.HasReported() ? host.usage.vm_count() : 0,
                     .used_bytes = host.HasReported() ? host.usage.used_bytes() : 0});
  }
  return hosts;
}

class DrainClientImpl final : public DrainClient {
 public:
  DrainClientImpl(DrainEnvironment environment, Duration retry_timeout)
      : environment_(std::move(environment)), timeout_(retry_timeout) {}

  void PlanDrain(const v1::StartDrainRequest& request, Callback<v1::DrainPlan> done) override {
    RunQuery<v1::DrainPlan>(
        ReadFleet(request),
        [request](DrainSnapshot& snapshot) -> absl::StatusOr<v1::DrainPlan> {
          CUTOVER_RETURN_IF_ERROR(ValidateSettings(request.settings()));
          const auto names = ResolveHosts(snapshot, request);
          if (!names.ok()) return names.status();
          return DrainPlanner(snapshot, *names, *names, request).DescribePlan();
        },
        std::move(done), CreateDestinationSurvey(environment_, request, /*is_dry_run=*/true));
  }

  void StartDrain(const v1::StartDrainRequest& request,
                  Callback<v1::StartDrainResponse> done) override {
    RunEdit<v1::StartDrainResponse>(
        {.id = CommandId::FromRequest(request),
         .query = ReadFleet(request),
         .survey = CreateDestinationSurvey(environment_, request, /*is_dry_run=*/false)},
        [this, request](DrainSnapshot& snapshot) -> absl::StatusOr<v1::StartDrainResponse> {
          CUTOVER_RETURN_IF_ERROR(ValidateSettings(request.settings()));
          return StartOrJoinDrain(snapshot, request, environment_.get_unix_ms());
        },
        std::move(done));
  }

  void GetDrains(const v1::GetDrainsRequest& request, Callback<v1::DrainList> done) override {
    RunQuery<v1::DrainList>(ReadDrains(request.id()), GetLister(request), std::move(done));
  }

  void UpdateDrains(const v1::UpdateDrainsRequest& request,
                    Callback<v1::UpdateDrainsResponse> done) override {
    RunEdit<v1::UpdateDrainsResponse>(
        {.id = CommandId::FromRequest(request),
         .query = ReadDrains(request.id()),
         .depends_on_unchanged_hosts = true,
         .waits_for_hosts = true},
        [this, request](DrainSnapshot& snapshot) {
          return ApplyUpdate(snapshot, request, environment_.get_unix_ms());
        },
        std::move(done));
  }

  void WaitForDrain(uint64_t id, std::function<void(const v1::DrainStatus&)> on_progress,
                    Callback<v1::DrainStatus> done) override {
    CUTOVER_CHECK(id != 0);
    v1::GetDrainsRequest request;
    request.set_id(id);
    const auto read_status = [this, request](Callback<v1::DrainList> on_status) {
      return BeginQuery<v1::DrainList>(ReadDrains(request.id()), GetLister(request),
                                       std::move(on_status));
    };
    const uint64_t call_id = next_call_id_++;
    calls_[call_id] =
        std::make_shared<DrainWaiter>(environment_.store, read_status, std::move(on_progress),
                                      EndCallBefore<v1::DrainStatus>(call_id, std::move(done)));
  }

  void SetCordon(const v1::SetCordonRequest& request, Callback<v1::SetCordonReply> done) override {
    const std::set<std::string> unique_names(request.hosts().begin(), request.hosts().end());
    const std::vector<std::string> names(unique_names.begin(), unique_names.end());
    const absl::Status validity = ValidateHostNames(names);
    RunEdit<v1::SetCordonReply>(
        {.id = CommandId::FromRequest(request),
         .query = validity.ok() ? ReadHosts(unique_names) : DrainQuery(),
         .depends_on_unchanged_hosts = true,
         .waits_for_hosts = true},
        [names, validity, is_cordoned = request.is_cordoned()](
            DrainSnapshot& snapshot) -> absl::StatusOr<v1::SetCordonReply> {
          CUTOVER_RETURN_IF_ERROR(validity);
          for (const std::string& name : names) {
            CUTOVER_RETURN_IF_ERROR(SetHostCordon(snapshot, name, is_cordoned));
          }
          return v1::SetCordonReply();
        },
        std::move(done));
  }

  void ListHosts(Callback<std::vector<HostMaintenanceStatus>> done) override {
    RunQuery<std::vector<HostMaintenanceStatus>>({QueryAllHosts}, DescribeHosts, std::move(done));
  }

 private:
  template <typename Result>
  using Function = std::function<absl::StatusOr<Result>(DrainSnapshot&)>;

  Function<v1::DrainList> GetLister(const v1::GetDrainsRequest& request) {
    return [this, request](const DrainSnapshot& snapshot) {
      return ListDrains(snapshot, request, environment_.get_unix_ms());
    };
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
    command.apply = [edit = std::move(edit)](DrainSnapshot& snapshot) {
      return EncodeCommandResult(edit(snapshot));
    };
    const uint64_t call_id = next_call_id_++;
    calls_[call_id] = RunDrainCommand(
        environment_.store, std::move(command), timeout_,
        [done = EndCallBefore<Reply>(call_id, std::move(done))](const CommandResult& result) {
          done(DecodeCommandResult<Reply>(result));
        });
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

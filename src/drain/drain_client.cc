#include "drain/drain_client.h"

#include <fmt/format.h>

#include <map>
#include <set>
#include <utility>

#include "base/check.h"
#include "drain/drain_edits.h"
#include "drain/drain_operation.h"
#include "drain/drain_planner.h"
#include "drain/drain_settings.h"
#include "drain/drain_status.h"
#include "drain/drain_waiter.h"

namespace cutover {
namespace {

// Reads every host and drain, then the reports that DrainPlanner needs.
DrainOperation ReadFleet(const v1::StartDrainRequest& request) {
  DrainOperation operation;
  operation.first_query.AddAllHosts();
  operation.first_query.AddDrains();
  operation.get_second_query = [request](const DrainSnapshot& snapshot) {
    const auto names = ResolveHosts(snapshot, request).value_or(std::set<std::string>());
    SnapshotQuery query;
    for (const auto& [name, host] : snapshot.hosts) {
      if (host.IsDraining() || names.contains(name)) query.AddReport(name);
    }
    return query;
  };
  return operation;
}

// Reads the drains, then the hosts of the drain `id`, or for 0 of the open drains and the newest.
DrainOperation ReadDrains(uint64_t id) {
  DrainOperation operation;
  operation.first_query.AddDrains();
  operation.get_second_query = [id](const DrainSnapshot& snapshot) {
    std::set<std::string> names;
    for (const auto& [drain_id, drain] : snapshot.drains) {
      const bool is_newest = drain_id == snapshot.drains.rbegin()->first;
      if (id != 0 ? drain_id != id : !drain.IsOpen() && !is_newest) continue;
      for (const auto& member : drain.record.members()) names.insert(member.host());
    }
    SnapshotQuery query;
    for (const std::string& name : names) {
      query.AddHost(name);
      query.AddReport(name);
    }
    return query;
  };
  return operation;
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

// Adds the drains that an earlier copy of the request has updated, and returns whether there is
// one.
bool FindUpdatedDrains(const DrainSnapshot& snapshot, uint64_t request_id,
                       std::set<uint64_t>& ids) {
  bool has_updated = false;
  for (const auto& [id, drain] : snapshot.drains) {
    if (std::ranges::count(drain.record.request_ids(), request_id) == 0) continue;
    ids.insert(id);
    has_updated = true;
  }
  return has_updated;
}

// `selected_ids` lasts across conflicts, since a repeated cancel no longer selects its drains.
absl::StatusOr<v1::UpdateDrainsResponse> ApplyUpdate(DrainSnapshot& snapshot,
                                                     const v1::UpdateDrainsRequest& request,
                                                     int64_t now_unix_ms,
                                                     std::set<uint64_t>& selected_ids) {
  CUTOVER_RETURN_IF_ERROR(ValidateSettings(request.settings()));
  if (!v1::UpdateDrainsRequest::Action_IsValid(request.action())) {
    return absl::InvalidArgumentError(
        fmt::format("action {} is unknown", static_cast<int>(request.action())));
  }
  auto ids = SelectDrains(snapshot, request.id(), now_unix_ms);
  if (!ids.ok()) return ids.status();
  if (FindUpdatedDrains(snapshot, request.request_id(), selected_ids)) ids->clear();
  for (const uint64_t id : *ids) {
    if (IsFinal(DeriveDrainStatus(snapshot, snapshot.drains.at(id), now_unix_ms, false).state())) {
      continue;
    }
    selected_ids.insert(id);
    UpdateDrain(snapshot, id, request, now_unix_ms);
  }
  v1::UpdateDrainsResponse response;
  response.mutable_ids()->Add(selected_ids.begin(), selected_ids.end());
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
    Run<v1::DrainPlan>(
        ReadFleet(request),
        [request](DrainSnapshot& snapshot) -> absl::StatusOr<v1::DrainPlan> {
          CUTOVER_RETURN_IF_ERROR(ValidateSettings(request.settings()));
          const auto names = ResolveHosts(snapshot, request);
          if (!names.ok()) return names.status();
          return DrainPlanner(snapshot, *names, *names, request.settings()).DescribePlan();
        },
        std::move(done));
  }

  void StartDrain(const v1::StartDrainRequest& request,
                  Callback<v1::StartDrainResponse> done) override {
    Run<v1::StartDrainResponse>(
        ReadFleet(request),
        [this, request](DrainSnapshot& snapshot) -> absl::StatusOr<v1::StartDrainResponse> {
          CUTOVER_RETURN_IF_ERROR(ValidateSettings(request.settings()));
          return StartOrJoinDrain(snapshot, request, environment_.get_unix_ms());
        },
        std::move(done));
  }

  void GetDrains(const v1::GetDrainsRequest& request, Callback<v1::DrainList> done) override {
    Run<v1::DrainList>(ReadDrains(request.id()), GetLister(request), std::move(done));
  }

  void UpdateDrains(const v1::UpdateDrainsRequest& request,
                    Callback<v1::UpdateDrainsResponse> done) override {
    DrainOperation operation = ReadDrains(request.id());
    operation.waits_for_hosts = true;
    Run<v1::UpdateDrainsResponse>(
        std::move(operation),
        [this, request, selected_ids = std::set<uint64_t>()](DrainSnapshot& snapshot) mutable {
          return ApplyUpdate(snapshot, request, environment_.get_unix_ms(), selected_ids);
        },
        std::move(done));
  }

  void WaitForDrain(uint64_t id, std::function<void(const v1::DrainStatus&)> on_progress,
                    Callback<v1::DrainStatus> done) override {
    CUTOVER_CHECK(id != 0);
    v1::GetDrainsRequest request;
    request.set_id(id);
    const auto read_status = [this, request](Callback<v1::DrainList> on_status) {
      return Begin<v1::DrainList>(ReadDrains(request.id()), GetLister(request),
                                  std::move(on_status));
    };
    const uint64_t call_id = next_call_id_++;
    calls_[call_id] =
        std::make_shared<DrainWaiter>(environment_.store, read_status, std::move(on_progress),
                                      EndCallBefore<v1::DrainStatus>(call_id, std::move(done)));
  }

  void SetCordon(const std::vector<std::string>& hosts, bool is_cordoned,
                 StatusCallback done) override {
    const absl::Status validity = ValidateHostNames(hosts);
    DrainOperation operation{.waits_for_hosts = true};
    if (validity.ok()) {
      operation.first_query.AddDrains();
      for (const std::string& name : hosts) {
        operation.first_query.AddHost(name);
        operation.first_query.AddReport(name);
      }
    }
    Run<bool>(
        std::move(operation),
        [=](DrainSnapshot& snapshot) -> absl::StatusOr<bool> {
          CUTOVER_RETURN_IF_ERROR(validity);
          for (const std::string& name : hosts) {
            CUTOVER_RETURN_IF_ERROR(SetHostCordon(snapshot, name, is_cordoned));
          }
          return true;
        },
        [done = std::move(done)](const absl::StatusOr<bool>& result) { done(result.status()); });
  }

  void ListHosts(Callback<std::vector<HostMaintenanceStatus>> done) override {
    DrainOperation operation;
    operation.first_query.AddAllHosts();
    Run<std::vector<HostMaintenanceStatus>>(std::move(operation), DescribeHosts, std::move(done));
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
  RequestHandle Begin(DrainOperation operation, Function<Result> compute, Callback<Result> done) {
    auto result = std::make_shared<absl::StatusOr<Result>>();
    operation.apply = [result, compute = std::move(compute)](DrainSnapshot& snapshot) {
      *result = compute(snapshot);
      return result->status();
    };
    return RunDrainOperation(environment_.store, std::move(operation), timeout_,
                             [result, done = std::move(done)](const absl::Status& status) {
                               if (!status.ok()) *result = status;
                               done(*result);
                             });
  }

  template <typename Result>
  Callback<Result> EndCallBefore(uint64_t call_id, Callback<Result> done) {
    return [this, call_id, done = std::move(done)](const absl::StatusOr<Result>& result) {
      calls_.erase(call_id);
      done(result);
    };
  }

  template <typename Result>
  void Run(DrainOperation operation, Function<Result> compute, Callback<Result> done) {
    const uint64_t call_id = next_call_id_++;
    calls_[call_id] = Begin<Result>(std::move(operation), std::move(compute),
                                    EndCallBefore<Result>(call_id, std::move(done)));
  }

  DrainEnvironment environment_;
  Duration timeout_;
  std::map<uint64_t, RequestHandle> calls_;
  uint64_t next_call_id_ = 0;
};

}  // namespace

std::unique_ptr<DrainClient> DrainClient::Create(const DrainEnvironment& environment,
                                                 Duration retry_timeout) {
  return std::make_unique<DrainClientImpl>(environment, retry_timeout);
}

}  // namespace cutover

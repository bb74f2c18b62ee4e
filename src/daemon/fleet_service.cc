#include "daemon/fleet_service.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <map>

#include "base/check.h"
#include "daemon/api_conversions.h"
#include "daemon/drain_service.h"
#include "daemon/fence_guard.h"
#include "daemon/wall_clock.h"
#include "directory/records/names.h"
#include "directory/records/vm_snapshot.h"
#include "directory/recovery/generation.h"
#include "directory/recovery/host_ring.h"
#include "directory/recovery/recovery.h"
#include "drain/commands/drain_client.h"

namespace cutover {
namespace {

constexpr Duration kDirectoryTimeout = 3s;

// Runs `start(drain_client, done)` to its end.
template <typename Result, typename Start>
Result AwaitDrainClient(const BlockingDirectory& directory, const Start& start) {
  return directory.Await<Result>([&](StoreClient& client, FleetDirectory& /*fleet*/, auto done) {
    std::shared_ptr<DrainClient> drain_client =
        DrainClient::Create({.timers = client.GetTimers(),
                             .store = client,
                             .get_unix_ms = GetUnixMilliseconds,
                             .requester = directory.GetRequester()},
                            kDirectoryTimeout);
    start(*drain_client, done);
    return drain_client;
  });
}

FenceCommand DecideFence(const HostView& host, uint64_t incarnation, const Generation& generation,
                         FenceGuard& guard) {
  const v1::HostRef& latest = host.record.ref();
  if (incarnation > latest.incarnation()) {
    return {.result = absl::NotFoundError(
                fmt::format("host '{}' has no incarnation {}", latest.name(), incarnation))};
  }
  v1::FenceHostReply reply;
  reply.set_incarnation(incarnation != 0 ? incarnation : latest.incarnation());
  if (reply.incarnation() < latest.incarnation() || host.is_fenced) {
    if (absl::Status status = CheckRedundantFence(host, generation); !status.ok())
      return {.result = status};
    return {.result = reply.SerializeAsString()};
  }
  const absl::StatusOr<Challenge> challenge = guard.CheckHostIsSilent(host, generation);
  if (!challenge.ok()) return {.result = challenge.status()};
  return {.result = reply.SerializeAsString(), .challenge = *challenge, .check_write = [&guard] {
            return guard.CheckNoOutage();
          }};
}

absl::StatusOr<VmView> RefuseDestroyedVm(absl::StatusOr<VmView> view) {
  if (!view.ok() || view->record.state() != records::VmRecord::DESTROYED) return view;
  return absl::NotFoundError(fmt::format("VM {} was destroyed", view->record.spec().name()));
}

}  // namespace

FleetService::FleetService(EtcdClient& etcd, const HostRef& self,
                           const CredentialStore* credentials, ViewSink offer_view,
                           ProbeFunction probe)
    : etcd_(etcd),
      directory_(etcd, self, kDirectoryTimeout),
      credentials_(credentials),
      offer_view_(std::move(offer_view)),
      probe_(std::move(probe)) {}

template <typename Request, typename Reply>
void FleetService::AddMethod(RpcServer& server,
                             absl::StatusOr<Reply> (FleetService::*method)(const Request&) const) {
  server.AddMethod<Request, Reply>([this, method](const Request& request, const auto& responder) {
    // Each copy of a fence probes from another host.
    const BlockingDirectory::ProgressObserver observer([&] {
      if (!std::is_same_v<Request, v1::FenceHostRequest>) responder.GetCall().Acknowledge();
    });
    responder.Send((this->*method)(request));
  });
}

void FleetService::AddMethods(RpcServer& server) {
  AddMethod(server, &FleetService::ListHosts);
  AddMethod(server, &FleetService::GetHost);
  AddMethod(server, &FleetService::GetLogSegment);
  AddMethod(server, &FleetService::SetCordon);
  AddMethod(server, &FleetService::FenceHost);
  AddMethod(server, &FleetService::ListVms);
  server.AddMethod<v1::GetVmRequest, v1::GetVmReply>(
      [this](const auto& request, const auto& responder) {
        responder.Send(GetVm(request, responder.GetCall().GetInfo()));
      });
  AddMethod(server, &FleetService::GetVmHistory);
}

template <typename Read>
std::invoke_result_t<Read> FleetService::ReadWhileOpen(const Read& read) const {
  const absl::StatusOr<GenerationId> before = ReadOpenGeneration();
  if (!before.ok()) return before.status();
  std::invoke_result_t<Read> result = read();
  if (!result.ok()) return result;
  const absl::StatusOr<GenerationId> after = ReadOpenGeneration();
  if (!after.ok()) return after.status();
  if (*after != *before) return CreateGenerationChangeError();
  return result;
}

absl::StatusOr<v1::ListHostsReply> FleetService::ListHosts(
    const v1::ListHostsRequest& request) const {
  if (!request.requires_all_hosts()) {
    absl::StatusOr<v1::ListHostsReply> reply = ReadHostList();
    if (!reply.ok()) return reply;
    std::set<std::string> missing_names(request.required_hosts().begin(),
                                        request.required_hosts().end());
    for (const v1::HostStatus& host : reply->hosts()) missing_names.erase(host.info().name());
    if (missing_names.empty()) return reply;
  }
  return ReadWhileOpen([this] { return ReadHostList(); });
}

absl::StatusOr<v1::ListHostsReply> FleetService::ReadHostList() const {
  const absl::StatusOr<std::vector<HostView>> hosts = directory_.ListHosts();
  if (!hosts.ok()) return hosts.status();
  const auto maintenance = AwaitDrainClient<absl::StatusOr<std::vector<HostMaintenanceStatus>>>(
      directory_, [](DrainClient& client, auto done) { client.ListHosts(done); });
  if (!maintenance.ok()) return maintenance.status();
  std::map<std::string_view, const HostMaintenanceStatus*> reports;
  for (const HostMaintenanceStatus& report : *maintenance) reports[report.name] = &report;

  v1::ListHostsReply reply;
  for (const HostView& host : *hosts) {
    const auto report = reports.find(host.record.ref().name());
    if (report == reports.end() || report->second->is_removed) continue;
    v1::HostStatus& status = *reply.add_hosts();
    *status.mutable_info() = ConvertHost(host);
    status.set_directive_generation(report->second->directive_generation);
    status.set_is_cordoned(report->second->is_cordoned);
    if (host.is_fenced) continue;
    status.set_is_draining(report->second->is_draining);
    status.set_vm_count(report->second->vm_count);
    status.set_reserved_bytes(report->second->used_bytes);
  }
  return reply;
}

absl::StatusOr<v1::HostInfo> FleetService::GetHost(const v1::GetHostRequest& request) const {
  const absl::StatusOr<HostView> host = directory_.GetHost(request.name());
  if (!host.ok()) return host.status();
  return ConvertHost(*host);
}

absl::StatusOr<v1::GetLogSegmentReply> FleetService::GetLogSegment(
    const v1::GetLogSegmentRequest& /*request*/) const {
  const auto head = directory_.Await<absl::StatusOr<CommandLogView>>(
      [](StoreClient& client, FleetDirectory& /*fleet*/, auto done) {
        return ReadLogHead(client, kDirectoryTimeout, done);
      });
  if (!head.ok()) return head.status();
  v1::GetLogSegmentReply reply;
  reply.set_log_segment(head->segment);
  reply.set_revision(head->store_revision);
  reply.set_generation(head->generation);
  return reply;
}

absl::StatusOr<v1::SetCordonReply> FleetService::SetCordon(
    const v1::SetCordonRequest& request) const {
  auto reply = AwaitDrainClient<absl::StatusOr<v1::SetCordonReply>>(
      directory_, [&](DrainClient& client, auto done) {
        // An uncordon takes its hosts out of their drains.
        client.SetCordon(request, request.is_cordoned()
                                      ? done
                                      : RecordResultsBefore<v1::SetCordonReply>(client, done));
      });
  if (reply.ok()) {
    spdlog::info("{} {}", request.is_cordoned() ? "cordoned" : "uncordoned",
                 JoinNames({request.hosts().begin(), request.hosts().end()}));
  }
  return reply;
}

// A refusal is recorded too, since a slower copy's probe may find the same host silent.
absl::StatusOr<v1::FenceHostReply> FleetService::FenceHost(
    const v1::FenceHostRequest& request) const {
  const absl::StatusOr<Generation> generation = ReadGeneration();
  if (!generation.ok()) return generation.status();
  const absl::StatusOr<HostView> host = directory_.GetHost(request.host());
  if (!host.ok() && !absl::IsNotFound(host.status())) return host.status();
  FenceGuard guard(etcd_, directory_, probe_, credentials_);
  FenceCommand command = host.ok() ? DecideFence(*host, request.incarnation(), *generation, guard)
                                   : FenceCommand{.result = host.status()};
  if (absl::IsUnavailable(command.result.status())) return command.result.status();
  if (command.challenge && request.incarnation() == 0 && request.request_id() == 0) {
    return absl::InvalidArgumentError(
        "incarnation and request_id are both 0, so a late copy of this request could fence the "
        "host's next incarnation: set incarnation to that of GetHost");
  }
  command.id = CommandId::FromRequest(request);
  auto reply = DecodeCommandResult<v1::FenceHostReply>(directory_.Await<CommandResult>(
      [&](StoreClient& /*client*/, FleetDirectory& fleet, auto done) {
        return fleet.RunFenceCommand(command, done);
      }));
  if (reply.ok()) {
    spdlog::warn("fenced incarnation {} of host {}", reply->incarnation(), request.host());
    // They restore the fence after a restore, in place of a stub that would delay the opening.
    directory_
        .Await<absl::Status>([&](StoreClient& client, FleetDirectory& /*fleet*/, auto done) {
          return SignalPredecessors(client, request.host(), 1s, [done] { done(absl::OkStatus()); });
        })
        .IgnoreError();
    AwaitDrainClient<absl::Status>(directory_, [&](DrainClient& client, auto done) {
      client.RecordResults(request.host(), [done] { done(absl::OkStatus()); });
    }).IgnoreError();
  }
  return reply;
}

void FleetService::OfferIfOrphaned(const VmView& view) const {
  if (view.IsOrphaned()) offer_view_(view);
}

absl::StatusOr<Generation> FleetService::ReadGeneration() const {
  const auto read = directory_.Await<absl::StatusOr<TransactionResult>>(
      [](StoreClient& client, FleetDirectory& /*fleet*/, auto done) {
        return client.Commit({.on_success = {StoreOperation::Get(std::string(kGenerationKey))}},
                             kDirectoryTimeout, done);
      });
  if (!read.ok()) return read.status();
  return read->generation;
}

absl::StatusOr<GenerationId> FleetService::ReadOpenGeneration() const {
  const absl::StatusOr<Generation> generation = ReadGeneration();
  if (!generation.ok()) return generation.status();
  if (generation->is_open) return generation->id;
  const absl::StatusOr<std::vector<HostView>> hosts = directory_.ListHosts();
  if (!hosts.ok()) return hosts.status();
  std::set<std::string> awaited_names;
  for (const HostView& host : *hosts) {
    if (!IsAwaited(host, *generation)) continue;
    const std::string& name = host.record.ref().name();
    awaited_names.insert(HasUnsupportedVersion(host) ? name + " (upgrade it through 0.6.0)" : name);
  }
  return CreateMissingReportsError(awaited_names);
}

absl::StatusOr<v1::ListVmsReply> FleetService::ListVms(const v1::ListVmsRequest& request) const {
  const std::set<std::string> hosts(request.hosts().begin(), request.hosts().end());
  const absl::StatusOr<std::vector<VmView>> views =
      request.accepts_unknown_state() ? directory_.ListVms()
                                      : ReadWhileOpen([this] { return directory_.ListVms(); });
  if (!views.ok()) return views.status();
  v1::ListVmsReply reply;
  for (const VmView& view : *views) {
    OfferIfOrphaned(view);
    v1::VmInfo vm = ConvertVm(view);
    if (!hosts.empty() && !hosts.contains(vm.host())) continue;
    if (view.IsUnknown() && !request.accepts_unknown_state()) return CreateUnknownVmError(view);
    *reply.add_vms() = std::move(vm);
  }
  return reply;
}

absl::StatusOr<VmView> FleetService::FindVm(const v1::GetVmRequest& request) const {
  if (request.id() != 0) return RefuseDestroyedVm(ReadVm(VmId{request.id()}));
  if (!request.require_unique_name()) return RefuseDestroyedVm(directory_.FindVm(request.name()));
  const absl::StatusOr<VmId> vm = ResolveUniqueName(request.name());
  if (!vm.ok()) return vm.status();
  absl::StatusOr<VmView> view = RefuseDestroyedVm(ReadVm(*vm));
  // The name may be a backup's, and belong to a VM that its host has yet to report.
  if (view.ok() && view->IsUnknown()) return CreateUnknownVmError(*view);
  return view;
}

absl::StatusOr<VmId> FleetService::ResolveUniqueName(const std::string& name) const {
  const auto ids = directory_.Await<absl::StatusOr<std::set<VmId>>>(
      [&](StoreClient& /*client*/, FleetDirectory& fleet, auto done) {
        return fleet.ListVmIdsByName(name, done);
      });
  if (!ids.ok()) return ids.status();
  if (ids->size() == 1) return *ids->begin();
  std::vector<std::string> descriptions;
  for (const VmId id : *ids) {
    const absl::StatusOr<VmView> view = RefuseDestroyedVm(ReadVm(id));
    if (!view.ok()) return absl::UnavailableError(view.status().message());
    descriptions.push_back(fmt::format("id {:016x} {}on host {}", static_cast<uint64_t>(id),
                                       view->IsLost() ? "lost " : "", ConvertVm(*view).host()));
  }
  return absl::FailedPreconditionError(fmt::format(
      "{} VMs are named '{}' since a restore of the directory ({}): select one by its id",
      ids->size(), name, fmt::join(descriptions, "; ")));
}

absl::StatusOr<VmView> FleetService::ReadVm(VmId vm) const {
  const auto snapshot = directory_.Await<absl::StatusOr<VmSnapshot>>(
      [&](StoreClient& client, FleetDirectory& /*fleet*/, auto done) {
        return ReadVmSnapshot(client, vm, nullptr, kDirectoryTimeout, done);
      });
  if (!snapshot.ok()) return snapshot.status();
  return snapshot->view;
}

absl::StatusOr<v1::GetVmReply> FleetService::GetVm(const v1::GetVmRequest& request,
                                                   const CallInfo& call) const {
  if (request.id() == 0) CUTOVER_RETURN_IF_ERROR(call.CheckVmAccess(request.name()));
  const absl::StatusOr<VmView> view = FindVm(request);
  if (!view.ok()) return view.status();
  CUTOVER_RETURN_IF_ERROR(call.CheckVmAccess(view->record.spec().name()));
  CUTOVER_RETURN_IF_ERROR(CheckVmName(view->record.spec(), request.name()));
  OfferIfOrphaned(*view);
  v1::GetVmReply reply;
  *reply.mutable_vm() = ConvertVm(*view);
  if (view->IsUnknown() && !request.accepts_unknown_state())
    reply.mutable_vm()->set_state(v1::VmInfo::SUSPENDED);
  std::vector<std::string> names;
  if (!view->is_owner_fenced) names.push_back(view->record.owner().name());
  if (view->IsInHandoff() && !view->is_destination_fenced) {
    names.push_back(view->record.destination().name());
  }
  for (const std::string& name : names) {
    const absl::StatusOr<HostView> host = directory_.GetHost(name);
    // A restore may have erased the host's record, and NotFound would mean that the VM is gone.
    if (absl::IsNotFound(host.status()) || IsRecoveryError(host.status())) continue;
    if (!host.ok()) return host.status();
    if (!host->record.api_address().empty()) reply.add_api_addresses(host->record.api_address());
  }
  return reply;
}

absl::StatusOr<v1::GetVmHistoryReply> FleetService::GetVmHistory(
    const v1::GetVmHistoryRequest& request) const {
  const absl::StatusOr<VmId> vm = directory_.ResolveVmName(request.name());
  if (!vm.ok()) return vm.status();
  const absl::StatusOr<std::vector<v1::AttemptSummary>> attempts = directory_.GetHistory(*vm);
  if (!attempts.ok()) return attempts.status();
  v1::GetVmHistoryReply reply;
  reply.mutable_attempts()->Add(attempts->begin(), attempts->end());
  return reply;
}

absl::Status FleetService::DestroyLostVm(VmId vm) const {
  absl::Status status = directory_.DestroyLostVm(vm);
  if (absl::IsFailedPrecondition(status)) return absl::UnavailableError(status.message());
  return status;
}

}  // namespace cutover

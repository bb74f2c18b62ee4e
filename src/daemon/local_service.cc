#include "daemon/local_service.h"

#include <fmt/format.h>

#include "base/check.h"
#include "daemon/api_conversions.h"
#include "daemon/logging.h"
#include "daemon/wall_clock.h"
#include "directory/records/names.h"
#include "native_guest/console.h"
#include "native_guest/linux_platform.h"
#include "vm/domain.h"
#include "vm/reply_memory.h"

namespace cutover {
namespace {

constexpr size_t kMaxDepartedVms = 4096;
constexpr size_t kMaxKnownHosts = 1024;
constexpr Duration kAdmissionPollInterval = 5ms;
// An entry of HostStatus.vms, and its encodings.
constexpr uint64_t kStatusBytesPerVm = 96;

// The request has only the VM's id, and the audit log needs its name.
bool HasImage(const v1::CreateVmRequest& request) {
  return request.uses_upload() || !request.image().empty();
}

void NameVmOfCall(const Host& host, VmId id, ServerCall& call) {
  if (const std::optional<LocalVm> vm = host.FindVm(id)) call.SetVmName(vm->spec->name());
}

absl::StatusOr<v1::ListChannelsReply> ListChannels(const Host& host, VmId vm) {
  const Domain* domain = host.FindOpenDomain(vm);
  if (domain == nullptr) {
    return absl::UnavailableError(fmt::format("host {} does not run the VM with id {:016x}",
                                              host.GetSelf().name, static_cast<uint64_t>(vm)));
  }
  CUTOVER_RETURN_IF_ERROR(CheckChannelListMemory(*domain));
  std::map<PortNumber, uint32_t> backlog_sizes;
  for (const Connection& connection : domain->GetPorts().GetBacklog().List()) {
    ++backlog_sizes[connection.listener];
  }
  v1::ListChannelsReply reply;
  for (PortNumber port = 0; port < domain->GetPorts().GetSize(); ++port) {
    const PortStatus status = domain->GetPorts().GetStatus(port);
    if (status.state == PortState::kFree) continue;
    v1::Channel& channel = *reply.add_channels();
    channel.set_port(port);
    channel.set_is_bound(status.state == PortState::kBound);
    channel.set_remote_id(static_cast<uint64_t>(status.remote));
    channel.set_remote_port(status.remote_port);
    channel.set_is_pending(status.is_pending);
    channel.set_is_masked(status.is_masked);
    if (status.state == PortState::kListening) channel.set_backlog_size(backlog_sizes[port]);
  }
  return reply;
}

}  // namespace

LocalService::LocalService(const DaemonContext& context, DestroyFallback destroy_elsewhere,
                           std::function<void(VmId)> on_destroyed, UploadSource take_upload)
    : context_(context),
      destroy_elsewhere_(std::move(destroy_elsewhere)),
      on_destroyed_(std::move(on_destroyed)),
      take_upload_(std::move(take_upload)) {}

void LocalService::AddMethods(RpcServer& server) {
  server.AddMethod<v1::GetHostStatusRequest, v1::HostStatus>(
      [this](const auto& request, const auto& responder) { SendHostStatus(request, responder); });
  server.AddMethod<v1::FindLocalVmRequest, v1::FindLocalVmReply>(
      [this](const auto& request, const auto& responder) {
        responder.Send(FindPermittedVm(request, responder.GetCall().GetInfo()));
      });
  server.AddMethod<v1::ListChannelsRequest, v1::ListChannelsReply>(
      [this](const auto& request, const auto& responder) {
        responder.Send(ListChannels(context_.host, VmId{request.id()}));
      });
  server.AddMethod<v1::CreateVmRequest, v1::CreateVmReply>(
      [this](const auto& request, const auto& responder) { CreateVm(request, responder); });
  server.AddMethod<v1::ReadConsoleRequest, v1::ReadConsoleReply>(
      [this](const auto& request, const auto& responder) {
        responder.Send(ReadGuestConsole(request));
      });
  server.AddMethod<v1::DestroyVmRequest, v1::DestroyVmReply>(
      [this](const auto& request, const auto& responder) {
        NameVmOfCall(context_.host, VmId{request.id()}, responder.GetCall());
        if (request.needs_decision()) return destroy_elsewhere_(VmId{request.id()}, responder);
        DestroyVm(VmId{request.id()}, responder);
      });
  server.AddMethod<v1::MigrateVmRequest, v1::MigrateVmReply>(
      [this](const auto& request, const auto& responder) {
        NameVmOfCall(context_.host, VmId{request.id()}, responder.GetCall());
        MigrateVm(request, responder);
      });
}

void LocalService::OnMigrationStarted(const MigrationEvent& event) {
  if (event.spec.has_program()) return;
  if (departed_vm_names_.size() == kMaxDepartedVms) departed_vm_names_.clear();
  departed_vm_names_[event.spec.id()] = event.spec.name();
  const HostRef& destination = event.destination;
  const auto known = known_hosts_.find(destination.name);
  if (known != known_hosts_.end() && known->second.incarnation == destination.incarnation) return;
  requests_.Run(
      [&](auto done) {
        return context_.session.GetFleetDirectory().GetHost(destination.name, done);
      },
      [this](const absl::StatusOr<HostView>& host) {
        if (!host.ok()) return;
        if (known_hosts_.size() == kMaxKnownHosts) known_hosts_.clear();
        const records::HostRecord& record = host->record;
        known_hosts_[record.ref().name()] = {record.ref().incarnation(), record.api_address()};
      });
}

void LocalService::SendHostStatus(const v1::GetHostStatusRequest& request,
                                  const Responder<v1::HostStatus>& responder) {
  if (!context_.drain_agent.IsSafeToReboot()) return responder.Send(GetHostStatus(request));
  requests_.Run([&](const auto& done) { return context_.drain_agent.ConfirmSafeToReboot(done); },
                [this, request, responder](bool is_safe) {
                  absl::StatusOr<v1::HostStatus> status = GetHostStatus(request);
                  if (status.ok()) status->set_safe_to_reboot(is_safe);
                  responder.Send(status);
                });
}

absl::StatusOr<v1::HostStatus> LocalService::GetHostStatus(
    const v1::GetHostStatusRequest& request) const {
  const std::vector<LocalVm> vms = context_.host.ListVms();
  if (request.include_vms()) {
    CUTOVER_RETURN_IF_ERROR(CheckReplyMemory(context_.memory, vms.size() * kStatusBytesPerVm));
  }
  v1::HostStatus status;
  *status.mutable_info() = ConvertHost(context_.session.GetView());
  status.set_is_cordoned(context_.drain_agent.IsCordoned());
  status.set_is_draining(context_.drain_agent.IsDraining());
  status.set_directive_generation(context_.drain_agent.GetDirectiveGeneration());
  status.set_machine_uptime_ms(GetMachineUptime() / 1ms);
  for (const LocalVm& vm : vms) {
    if (vm.residency != Residency::kIncoming) status.set_vm_count(status.vm_count() + 1);
    status.set_reserved_bytes(status.reserved_bytes() + vm.spec->memory_bytes());
    if (request.include_vms()) {
      (*status.mutable_vms())[vm.spec->id()] = ConvertResidency(vm.residency);
      if (const auto exit = context_.host.GetGuestExit(VmId{vm.spec->id()})) {
        (*status.mutable_exits())[vm.spec->id()] = *exit;
      }
    }
  }
  return status;
}

v1::FindLocalVmReply LocalService::FindLocalVm(const v1::FindLocalVmRequest& request) const {
  v1::FindLocalVmReply reply;
  const std::optional<VmId> vm =
      request.id() != 0 ? VmId{request.id()} : context_.host.FindVmByName(request.name());
  if (!vm.has_value()) return reply;
  reply.set_id(static_cast<uint64_t>(*vm));
  const std::optional<LocalVm> local = context_.host.FindVm(*vm);
  if (local.has_value()) {
    reply.set_presence(ConvertResidency(local->residency));
    reply.set_epoch(local->epoch);
  }
  const std::string next_host =
      local.has_value() ? local->destination : context_.host.FindOwner(*vm).value_or("");
  if (const auto known = known_hosts_.find(next_host); known != known_hosts_.end()) {
    reply.set_next_api_address(known->second.api_address);
  }
  return reply;
}

absl::StatusOr<v1::FindLocalVmReply> LocalService::FindPermittedVm(
    const v1::FindLocalVmRequest& request, const CallInfo& call) const {
  v1::FindLocalVmReply reply = FindLocalVm(request);
  v1::VmSpec spec;
  spec.set_id(reply.id());
  if (const std::optional<LocalVm> vm = context_.host.FindVm(VmId{reply.id()})) {
    spec.set_name(vm->spec->name());
  } else if (const auto name = departed_vm_names_.find(reply.id());
             name != departed_vm_names_.end()) {
    spec.set_name(name->second);
  } else {
    spec.set_name(request.name());
    // Nothing shows that the VM with this id has that name.
    if (request.id() != 0 && call.IsFromGuest()) reply.clear_next_api_address();
  }
  CUTOVER_RETURN_IF_ERROR(call.CheckVmAccess(spec.name()));
  CUTOVER_RETURN_IF_ERROR(CheckVmName(spec, request.name()));
  return reply;
}

absl::Status LocalService::ValidateCreation(const v1::CreateVmRequest& request) const {
  const std::string& self = context_.host.GetSelf().name;
  if (request.host() != self) {
    return absl::UnavailableError(fmt::format("this address now belongs to host {}", self));
  }
  // A spec is stored and sent whole, so each of its fields needs a bound.
  if (const auto& fields = v1::VmSpec::GetReflection()->GetUnknownFields(request.spec());
      !fields.empty()) {
    return absl::InvalidArgumentError(fmt::format(
        "spec has field number {}, which this host does not know", fields.field(0).number()));
  }
  if (request.spec().has_native()) {
    return absl::InvalidArgumentError("spec.native must be absent; send `image` instead");
  }
  if (request.uses_upload() && !request.image().empty()) {
    return absl::InvalidArgumentError("image must be empty if uses_upload is set");
  }
  if (!HasImage(request) && !request.arguments().empty()) {
    return absl::InvalidArgumentError("arguments must be empty unless there is an image");
  }
  if (request.spec().revision() != 0) return absl::InvalidArgumentError("spec.revision must be 0");
  if (request.spec().has_program()) {
    return absl::InvalidArgumentError("spec.has_program must be false");
  }
  return absl::OkStatus();
}

void LocalService::CreateVm(const v1::CreateVmRequest& request,
                            const Responder<v1::CreateVmReply>& responder) {
  if (const absl::Status status = ValidateCreation(request); !status.ok()) {
    return responder.Send(status);
  }
  const uint64_t max_bytes =
      request.has_max_reserved_bytes() ? request.max_reserved_bytes() : UINT64_MAX;
  if (!HasImage(request)) return StartVm(request.spec(), nullptr, max_bytes, responder);
  std::vector<std::string> arguments = {request.spec().name()};
  arguments.insert(arguments.end(), request.arguments().begin(), request.arguments().end());
  const auto load = [=, this, spec = request.spec()](absl::StatusOr<std::string> file) {
    if (!file.ok()) return responder.Send(file.status());
    context_.native_platform.StartLoading(
        spec, *std::move(file), arguments,
        [this, max_bytes, responder](const absl::StatusOr<LoadedImage>& image) {
          if (!image.ok()) return responder.Send(image.status());
          StartVm(image->spec, image->memory, max_bytes, responder);
        });
  };
  request.uses_upload() ? take_upload_(VmId{request.spec().id()}, load) : load(request.image());
}

void LocalService::StartVm(const v1::VmSpec& spec, const std::shared_ptr<GuestMemory>& memory,
                           uint64_t max_reserved_bytes,
                           const Responder<v1::CreateVmReply>& responder) {
  v1::CreateVmReply reply;
  v1::VmInfo& info = *reply.mutable_vm();
  *info.mutable_spec() = spec;
  info.set_host(context_.host.GetSelf().name);
  info.set_epoch(1);
  info.set_state(v1::VmInfo::RUNNING);

  const std::optional<LocalVm> earlier = context_.host.FindVm(VmId{spec.id()});
  if (earlier.has_value() && earlier->spec->name() == spec.name()) {
    if (earlier->spec->SerializeAsString() != spec.SerializeAsString()) {
      return responder.Send(
          absl::AlreadyExistsError(fmt::format("VM {} exists with another spec: {{{}}}",
                                               spec.name(), earlier->spec->ShortDebugString())));
    }
    if (earlier->residency == Residency::kResident) return responder.Send(reply);
    return responder.Send(
        absl::UnavailableError(fmt::format("VM {} is still being recorded", spec.name())));
  }
  if (const uint64_t size_bytes = context_.host.GetUsedBytes(); size_bytes > max_reserved_bytes) {
    return responder.Send(
        absl::AbortedError(fmt::format("host {} has reserved {} bytes, above max_reserved_bytes {}",
                                       info.host(), size_bytes, max_reserved_bytes)));
  }
  refusal_reporter_.AddCall(responder);
  context_.host.CreateVm(spec, memory, [=, this](const absl::Status& status) {
    if (absl::IsAborted(status) && !responder.IsCancelled()) {
      return requests_.Run(
          [&](const auto& done) {
            return context_.store_client.Schedule(kAdmissionPollInterval, [done] { done(true); });
          },
          [=, this](bool) { StartVm(reply.vm().spec(), memory, max_reserved_bytes, responder); });
    }
    context_.drain_agent.NotifyVmsChanged();
    if (!status.ok()) return responder.Send(status);
    const v1::VmSpec& created = reply.vm().spec();
    LogEvent(spdlog::level::info, "VM created",
             {{"vm", created.name()}, {"memory_bytes", created.memory_bytes()}});
    responder.Send(reply);
  });
}

absl::StatusOr<v1::ReadConsoleReply> LocalService::ReadGuestConsole(
    const v1::ReadConsoleRequest& request) const {
  const VmId id{request.id()};
  const Domain* domain = context_.host.FindOpenDomain(id);
  if (domain == nullptr) return absl::UnavailableError("the VM does not run on this host");
  if (const v1::VmSpec& spec = *context_.host.FindVm(id)->spec; !spec.has_native()) {
    return absl::FailedPreconditionError(
        fmt::format("VM {} has no console, because it was created without an image", spec.name()));
  }
  const GuestMemory& memory = *domain->GetMemory().GetMemory();
  CUTOVER_RETURN_IF_ERROR(CheckReplyMemory(
      context_.memory, kReplyCopyCount * CountConsoleBytes(memory, request.offset())));
  v1::ReadConsoleReply reply;
  if (const auto exit = context_.host.GetGuestExit(id)) *reply.mutable_exit() = *exit;
  ConsoleOutput output = ReadConsole(memory, request.offset());
  reply.set_offset(output.offset);
  reply.set_data(std::move(output.bytes));
  return reply;
}

void LocalService::DestroyVm(VmId vm, const Responder<v1::DestroyVmReply>& responder) {
  const std::optional<LocalVm> local = context_.host.FindVm(vm);
  if (!local.has_value()) return destroy_elsewhere_(vm, responder);
  if (local->residency == Residency::kSettling) {
    return responder.Send(absl::UnavailableError(
        fmt::format("VM {} waits for the directory: {}", local->spec->name(), local->wait_reason)));
  }
  refusal_reporter_.AddCall(responder);
  context_.host.DestroyVm(
      vm, [this, vm, name = local->spec->name(), responder](const absl::Status& status) {
        // The VM is still being copied to this host, and NotFound would mean that it is destroyed.
        if (absl::IsNotFound(status))
          return responder.Send(absl::UnavailableError(status.message()));
        if (!status.ok()) return responder.Send(status);
        context_.drain_agent.NotifyVmsChanged();
        LogEvent(spdlog::level::info, "VM destroyed", {{"vm", name}});
        on_destroyed_(vm);
        responder.Send(v1::DestroyVmReply());
      });
}

void LocalService::MigrateVm(const v1::MigrateVmRequest& request,
                             const Responder<v1::MigrateVmReply>& responder) {
  if (!request.destination().empty()) {
    const absl::Status status = ValidateName("host", request.destination());
    if (!status.ok()) return responder.Send(status);
  }
  if (const absl::Status& refusal = context_.store_client.GetRefusal(); !refusal.ok()) {
    return responder.Send(absl::FailedPreconditionError(refusal.message()));
  }
  refusal_reporter_.AddCall(responder);
  context_.drain_agent.MigrateVm(
      {.vm = VmId{request.id()},
       .destination = request.destination(),
       .migration = {.require_peers = request.require_peers(), .waits_for_record = true},
       .max_epoch = request.max_epoch()},
      [responder](const absl::StatusOr<v1::AttemptSummary>& attempt) {
        if (!attempt.ok()) return responder.Send(attempt.status());
        v1::MigrateVmReply reply;
        *reply.mutable_attempt() = *attempt;
        reply.set_is_recorded(true);
        reply.mutable_attempt()->set_end_unix_ms(GetUnixMilliseconds());
        responder.Send(reply);
      });
}

}  // namespace cutover

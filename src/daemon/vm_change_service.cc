#include "daemon/vm_change_service.h"

#include <fmt/format.h>

#include <optional>
#include <string>

#include "base/check.h"
#include "directory/records/vm_attributes.h"

namespace cutover {
namespace {

// With the next revision, if the request changes anything.
absl::StatusOr<v1::VmSpec> ApplyUpdate(const v1::VmSpec& current,
                                       const v1::UpdateVmRequest& request) {
  if (request.labels_size() > kMaxLabelCount ||
      request.removed_label_keys_size() > kMaxLabelCount) {
    return absl::InvalidArgumentError(
        fmt::format("the request sets {} labels and removes {}; the limit of each is {}",
                    request.labels_size(), request.removed_label_keys_size(), kMaxLabelCount));
  }
  v1::VmSpec spec = current;
  if (request.has_priority()) spec.set_priority(request.priority());
  if (request.has_affinity_group()) spec.set_affinity_group(request.affinity_group());
  if (request.has_anti_affinity_group())
    spec.set_anti_affinity_group(request.anti_affinity_group());
  if (request.has_anti_affinity_scope())
    spec.set_anti_affinity_scope(request.anti_affinity_scope());
  for (const std::string& key : request.removed_label_keys()) {
    CUTOVER_RETURN_IF_ERROR(ValidateLabelKey(key));
    RemoveLabel(spec, key);
  }
  for (const v1::Label& label : request.labels()) SetLabel(spec, label.key(), label.value());
  CUTOVER_RETURN_IF_ERROR(ValidateAttributes(spec));
  if (spec.SerializeAsString() != current.SerializeAsString())
    spec.set_revision(current.revision() + 1);
  return spec;
}

v1::UpdateVmReply CreateUpdateReply(const LocalVm& vm, const v1::VmSpec& spec,
                                    const std::string& host_name) {
  v1::UpdateVmReply reply;
  v1::VmInfo& info = *reply.mutable_vm();
  *info.mutable_spec() = spec;
  info.set_host(host_name);
  info.set_epoch(vm.epoch);
  info.set_state(vm.destination.empty() ? v1::VmInfo::RUNNING : v1::VmInfo::MIGRATING);
  if (!vm.destination.empty()) info.set_source(host_name);
  info.set_destination(vm.destination);
  return reply;
}

}  // namespace

void VmChangeService::AddMethods(RpcServer& server) {
  server.AddMethod<v1::UpdateVmRequest, v1::UpdateVmReply>(
      [this](const auto& request, const auto& responder) { UpdateVm(request, responder); });
  server.AddMethod<v1::CancelMigrationRequest, v1::CancelMigrationReply>(
      [this](const auto& request, const auto& responder) {
        responder.Send(CancelMigration(request, responder.GetCall()));
      });
}

absl::StatusOr<LocalVm> VmChangeService::FindVm(uint64_t id, ServerCall& call) const {
  const std::optional<LocalVm> vm = context_.host.FindVm(VmId{id});
  if (vm) call.SetVmName(vm->spec->name());
  if (vm && vm->residency != Residency::kIncoming) return *vm;
  return absl::UnavailableError(
      fmt::format("host {} does not run the VM with id {:016x}", context_.host.GetSelf().name, id));
}

// The destination of an attempt has admitted the VM with its earlier group and scope.
absl::Status VmChangeService::CheckGroupChange(const LocalVm& vm, const v1::VmSpec& spec) const {
  const std::string& group = spec.anti_affinity_group();
  const bool joins_group = !group.empty() && group != vm.spec->anti_affinity_group();
  const bool widens_scope = HasRackScope(spec) && !HasRackScope(*vm.spec);
  if ((joins_group || widens_scope) && !vm.destination.empty()) {
    return absl::FailedPreconditionError(fmt::format(
        "VM {} is migrating to {}, and can {} once that has ended", spec.name(), vm.destination,
        joins_group ? "join an anti-affinity group" : "get the anti-affinity scope rack"));
  }
  if (!joins_group) return absl::OkStatus();
  for (const LocalVm& other : context_.host.ListVms()) {
    if (other.spec->anti_affinity_group() != group) continue;
    return absl::FailedPreconditionError(
        fmt::format("VM {} of anti-affinity group '{}' is also on host {}; move one of them first",
                    other.spec->name(), group, context_.host.GetSelf().name));
  }
  return absl::OkStatus();
}

void VmChangeService::UpdateVm(const v1::UpdateVmRequest& request,
                               const Responder<v1::UpdateVmReply>& responder) {
  const absl::StatusOr<LocalVm> vm = FindVm(request.id(), responder.GetCall());
  if (!vm.ok()) return responder.Send(vm.status());
  absl::StatusOr<v1::VmSpec> spec = ApplyUpdate(*vm->spec, request);
  if (spec.ok()) {
    if (absl::Status status = CheckGroupChange(*vm, *spec); !status.ok()) spec = status;
  }
  if (!spec.ok()) return responder.Send(spec.status());
  if (!context_.store_client.IsAvailable())
    return responder.Send(absl::UnavailableError("the directory (etcd) is unavailable"));

  absl::StatusOr<v1::UpdateVmReply> reply =
      CreateUpdateReply(*vm, *spec, context_.host.GetSelf().name);
  const uint64_t revision = vm->spec->revision();
  if (request.has_expected_revision() && request.expected_revision() != revision &&
      spec->revision() != revision) {
    // The spec is still recorded, since the client reads the revision from the record.
    reply = absl::OutOfRangeError(fmt::format("VM {} has revision {}, and expected_revision is {}",
                                              spec->name(), revision, request.expected_revision()));
    spec = *vm->spec;
  }
  refusal_reporter_.AddCall(responder);
  requests_.Run([&](const auto& done) { return context_.host.UpdateVm(*spec, done); },
                [reply, responder](const absl::Status& status) {
                  responder.Send(status.ok() ? reply : status);
                });
  context_.drain_agent.NotifyVmsChanged();
}

absl::StatusOr<v1::CancelMigrationReply> VmChangeService::CancelMigration(
    const v1::CancelMigrationRequest& request, ServerCall& call) {
  const absl::StatusOr<LocalVm> vm = FindVm(request.id(), call);
  if (!vm.ok()) return vm.status();
  if (request.max_epoch() != 0 && vm->epoch > request.max_epoch()) {
    return absl::UnavailableError(fmt::format("VM {} is at epoch {}, above max_epoch {}",
                                              vm->spec->name(), vm->epoch, request.max_epoch()));
  }
  if (vm->residency == Residency::kSealed) {
    return absl::FailedPreconditionError(
        fmt::format("the attempt to move VM {} to {} has sealed, and runs to its end",
                    vm->spec->name(), vm->destination));
  }
  v1::CancelMigrationReply reply;
  reply.set_destination(vm->destination);
  reply.set_was_cancelled(context_.drain_agent.CancelMigration(VmId{request.id()}));
  return reply;
}

}  // namespace cutover

#include "daemon/api_conversions.h"

#include <fmt/format.h>

namespace cutover {
namespace {

v1::VmInfo::State GetVmState(const VmView& view) {
  if (view.IsLost()) return v1::VmInfo::LOST;
  if (view.IsUnknown()) return v1::VmInfo::UNKNOWN;
  if (!view.IsInHandoff()) return v1::VmInfo::RUNNING;
  return view.MayOwnerHoldCopy() && view.MayDestinationHoldCopy() ? v1::VmInfo::MIGRATING
                                                                  : v1::VmInfo::SUSPENDED;
}

}  // namespace

v1::HostInfo ConvertHost(const HostView& host) {
  const records::HostRecord& record = host.record;
  v1::HostInfo info;
  info.set_name(record.ref().name());
  if (record.has_rack()) info.set_rack(record.rack());
  info.set_pool(record.pool());
  info.set_incarnation(record.ref().incarnation());
  info.set_api_address(record.api_address());
  info.set_metrics_url(record.metrics_url());
  info.set_pid(record.process().pid());
  info.set_version(record.version());
  info.set_memory_bytes(record.memory_bytes());
  info.set_is_fenced(host.is_fenced && !host.has_unconfirmed_fence);
  return info;
}

v1::VmInfo ConvertVm(const VmView& view) {
  const records::VmRecord& record = view.record;
  const bool is_committed = record.state() == records::VmRecord::COMMITTED;
  v1::VmInfo info;
  *info.mutable_spec() = record.spec();
  info.set_host(is_committed ? record.destination().name() : record.owner().name());
  info.set_epoch(is_committed ? record.attempt_epoch() : record.epoch());
  info.set_state(GetVmState(view));
  info.set_needs_decision(view.NeedsDecision());
  if (view.IsInHandoff()) {
    info.set_source(record.owner().name());
    info.set_destination(record.destination().name());
  }
  return info;
}

v1::VmPresence ConvertResidency(Residency residency) {
  switch (residency) {
    case Residency::kResident:
    case Residency::kSettling:
      return v1::VM_PRESENCE_OWNED;
    case Residency::kOutgoing:
      return v1::VM_PRESENCE_OUTGOING;
    case Residency::kSealed:
      return v1::VM_PRESENCE_SEALED;
    case Residency::kIncoming:
      return v1::VM_PRESENCE_INCOMING;
  }
  return v1::VM_PRESENCE_ABSENT;
}

absl::Status CheckVmName(const v1::VmSpec& vm, const std::string& name) {
  if (name.empty() || name == vm.name()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("the VM with id {:016x} is named '{}', not '{}'", vm.id(), vm.name(), name));
}

}  // namespace cutover

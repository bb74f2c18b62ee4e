#include "drain/scheduler/host_capacity.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/units.h"
#include "directory/records/vm_attributes.h"

namespace cutover {

bool HasOtherMember(const RackGroups& groups, const v1::VmSpec& vm) {
  const auto [begin, end] = groups.equal_range(vm.anti_affinity_group());
  return std::any_of(begin, end, [&](const auto& member) { return member.second != vm.id(); });
}

Fit HostCapacity::CheckFit(const v1::VmSpec& vm) const {
  if (!pool.empty() && pool != vm.pool()) return Fit::kWrongPool;
  if (vm.has_native() && ((vm.native().processor_features() & ~processor_features) != 0 ||
                          native_guest_slots <= 0 || vm.memory_bytes() > max_native_guest_bytes)) {
    return Fit::kUnsupportedGuest;
  }
  if (!enforces_rack_scope && HasRackScope(vm)) return Fit::kUnsupportedScope;
  if (vm.memory_bytes() > GetFreeBytes()) return Fit::kInsufficientMemory;
  if (anti_affinity_groups.contains(vm.anti_affinity_group())) return Fit::kAntiAffinityConflict;
  if (rack_groups != nullptr && HasRackScope(vm) && HasOtherMember(*rack_groups, vm))
    return Fit::kRackConflict;
  if (vm_slots && *vm_slots <= 0) return Fit::kTooManyVms;
  return is_reachable && !unreachable_vm_ids.contains(vm.id()) ? Fit::kFits : Fit::kUnreachable;
}

absl::Status HostCapacity::Admit(const v1::VmSpec& vm, const std::string& host_name) const {
  switch (CheckFit(vm)) {
    case Fit::kWrongPool:
      return absl::FailedPreconditionError(
          fmt::format("host {} takes only VMs of pool '{}', and VM {} has pool '{}'", host_name,
                      pool, vm.name(), vm.pool()));
    case Fit::kUnsupportedGuest:
      return absl::FailedPreconditionError(
          fmt::format("host {} cannot run the native guest {}", host_name, vm.name()));
    case Fit::kAntiAffinityConflict:
      return absl::FailedPreconditionError(
          fmt::format("host {} already holds a VM of anti-affinity group '{}', the group of VM {}",
                      host_name, vm.anti_affinity_group(), vm.name()));
    case Fit::kRackConflict:
      return absl::FailedPreconditionError(
          fmt::format("the rack of host {} already holds a VM of anti-affinity group '{}', and VM "
                      "{} has that group with the scope rack",
                      host_name, vm.anti_affinity_group(), vm.name()));
    case Fit::kUnsupportedScope:
      return absl::FailedPreconditionError(DescribeUnsupportedScope(vm, host_name));
    case Fit::kInsufficientMemory:
      return absl::ResourceExhaustedError(
          fmt::format("host {} has {} of {} memory free, and VM {} needs {}", host_name,
                      FormatSize(GetFreeBytes()), FormatSize(capacity_bytes), vm.name(),
                      FormatSize(vm.memory_bytes())));
    case Fit::kTooManyVms:
      return absl::ResourceExhaustedError(fmt::format("host {} is at its limit of VMs", host_name));
    case Fit::kUnreachable:
      return absl::UnavailableError(fmt::format("host {} is unreachable", host_name));
    case Fit::kFits:
      break;
  }
  return absl::OkStatus();
}

void HostCapacity::Add(const v1::VmSpec& vm) {
  used_bytes += vm.memory_bytes();
  if (vm.has_native()) --native_guest_slots;
  if (vm_slots) --*vm_slots;
  if (!vm.anti_affinity_group().empty()) anti_affinity_groups.insert(vm.anti_affinity_group());
}

void HostCapacity::Remove(const v1::VmSpec& vm) {
  used_bytes -= vm.memory_bytes();
  if (vm.has_native()) ++native_guest_slots;
  if (vm_slots) ++*vm_slots;
  anti_affinity_groups.erase(vm.anti_affinity_group());
}

}  // namespace cutover

#include "client/vm_changes.h"

#include <fmt/format.h>

#include <thread>

#include "base/check.h"
#include "client/vm_locator.h"
#include "directory/records/names.h"

namespace cutover {
namespace {

constexpr Duration kRetryDelay = 20ms;

absl::Status DescribeOldHost(const absl::Status& status, const v1::VmInfo& vm) {
  if (!absl::IsUnimplemented(status)) return status;
  return absl::FailedPreconditionError(
      fmt::format("VM {} is on host {}, which runs a version before 0.7.0; upgrade the host or "
                  "move the VM first",
                  vm.spec().name(), vm.host()));
}

// The record first, so that the owner is at least as recent.
absl::StatusOr<v1::VmInfo> FindOwner(VmLocator& locator, TimePoint deadline) {
  const absl::StatusOr<v1::GetVmReply> record = locator.ReadRecord(kDefaultCallTimeout);
  if (!record.ok()) return record.status();
  CUTOVER_RETURN_IF_ERROR(locator.WaitForOwner(deadline - GetSteadyTime()));
  return record->vm();
}

// So that the operator's next command finds the VM at rest. The abort is final without that.
void WaitForRecordedAbort(VmLocator& locator, uint64_t epoch) {
  const TimePoint deadline = GetSteadyTime() + kDefaultCallTimeout;
  for (; GetSteadyTime() < deadline; std::this_thread::sleep_for(kRetryDelay)) {
    const absl::StatusOr<v1::GetVmReply> record = locator.ReadRecord(kDefaultCallTimeout);
    if (!record.ok() || record->vm().source().empty() || record->vm().epoch() > epoch) return;
  }
}

}  // namespace

absl::StatusOr<v1::VmInfo> UpdateVm(ClusterClient& client, const std::string& name,
                                    v1::UpdateVmRequest request) {
  CUTOVER_RETURN_IF_ERROR(ValidateName("VM", name));
  VmLocator locator(client, name);
  const TimePoint deadline = GetSteadyTime() + kDefaultCallTimeout;
  bool may_have_applied = false;
  absl::Status status;
  while (true) {
    const absl::StatusOr<v1::VmInfo> vm = FindOwner(locator, deadline);
    status = vm.status();
    if (vm.ok()) {
      request.set_id(locator.GetId());
      request.set_expected_revision(vm->spec().revision());
      const auto reply = client.GetRpc().Call<v1::UpdateVmReply>(locator.GetAddress(), request,
                                                                 kDefaultCallTimeout);
      if (reply.ok()) return reply->vm();
      status = DescribeOldHost(reply.status(), *vm);
      may_have_applied |= IsRetryable(status) || absl::IsUnknown(status);
    }
    if (absl::IsOutOfRange(status)) status = absl::UnavailableError(status.message());
    if (!IsRetryable(status) || GetSteadyTime() >= deadline) break;
    std::this_thread::sleep_for(kRetryDelay);
  }
  if (!may_have_applied || absl::IsInvalidArgument(status)) return status;
  return CreateUnknownResultError(
      name, fmt::format("the update may still apply ({})", std::string(status.message())));
}

absl::StatusOr<v1::CancelMigrationReply> CancelMigration(ClusterClient& client,
                                                         const std::string& name) {
  CUTOVER_RETURN_IF_ERROR(ValidateName("VM", name));
  VmLocator locator(client, name);
  const absl::StatusOr<v1::GetVmReply> record = locator.ReadRecord(kDefaultCallTimeout);
  if (!record.ok()) return record.status();
  const v1::VmInfo& vm = record->vm();
  if (vm.state() == v1::VmInfo::LOST) return absl::DataLossError(DescribeLoss(vm));
  if (vm.state() == v1::VmInfo::SUSPENDED || record->api_addresses().empty() ||
      (!vm.source().empty() && vm.source() != vm.host())) {
    return absl::FailedPreconditionError(
        fmt::format("the attempt to move VM {} has sealed, and runs to its end", name));
  }
  const std::string& address = record->api_addresses(0);
  const absl::StatusOr<v1::FindLocalVmReply> local = locator.AskHost(address, kDefaultCallTimeout);
  if (!local.ok()) {
    return absl::UnavailableError(fmt::format("host {} of VM {} is unreachable: {}", vm.host(),
                                              name, std::string(local.status().message())));
  }
  v1::CancelMigrationRequest request;
  request.set_id(locator.GetId());
  request.set_max_epoch(local->epoch());
  auto reply =
      client.GetRpc().Call<v1::CancelMigrationReply>(address, request, kDefaultCallTimeout);
  if (IsConnectionError(reply.status())) {
    return CreateUnknownResultError(name, fmt::format("host {} did not answer ({})", vm.host(),
                                                      std::string(reply.status().message())));
  }
  if (absl::IsUnavailable(reply.status())) {
    return absl::FailedPreconditionError(
        fmt::format("the attempt to move VM {} has ended already", name));
  }
  if (!reply.ok()) return DescribeOldHost(reply.status(), vm);
  if (reply->was_cancelled()) WaitForRecordedAbort(locator, local->epoch());
  return reply;
}

}  // namespace cutover

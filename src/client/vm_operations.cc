#include "client/vm_operations.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <thread>

#include "base/check.h"
#include "client/host_operations.h"
#include "client/image_file.h"
#include "client/random_id.h"
#include "client/vm_locator.h"
#include "directory/records/names.h"
#include "directory/recovery/generation.h"
#include "native_guest/image_limits.h"

namespace cutover {
namespace {

constexpr Duration kRetryDelay = 20ms;
// Outlasts a recovery of the directory in which every host reports.
constexpr Duration kRecoveryTimeout = 20s;
constexpr Duration kRecoveryPollInterval = 250ms;
constexpr Duration kListTimeout = 60s;
// By then the slack of PlaceVm exceeds any host's memory.
constexpr uint32_t kMaxConflictCount = 128;
constexpr int kMaxRefusalCount = 64;
constexpr Duration kProbeInterval = 500ms;
constexpr Duration kFirstProbeTimeout = 1s;
// A handoff that lasts longer than the bound on a peer's delay counts as interrupted.
constexpr Duration kSuspensionDelay = 200ms;

// What a host holds of a VM, or nothing if the host does not answer.
std::optional<v1::VmPresence> FindPresence(const std::vector<HostReport>& hosts,
                                           const std::string& host_name, uint64_t vm_id) {
  const auto host = std::ranges::find(hosts, host_name, [](const HostReport& report) -> auto& {
    return report.status.info().name();
  });
  if (host == hosts.end() || !host->is_reachable) return std::nullopt;
  const auto vm = host->status.vms().find(vm_id);
  return vm == host->status.vms().end() ? v1::VM_PRESENCE_ABSENT : vm->second;
}

bool IsStopped(const v1::VmInfo& vm, const std::vector<HostReport>& hosts) {
  const auto source = FindPresence(hosts, vm.source(), vm.spec().id());
  const auto destination = FindPresence(hosts, vm.destination(), vm.spec().id());
  if (destination.has_value() && IsOwned(*destination)) return false;
  return !source.has_value() || source == v1::VM_PRESENCE_SEALED;
}

HostFilter CreateVmFilter(const std::set<std::string>& host_names) {
  HostFilter filter = {.names = {host_names.begin(), host_names.end()},
                       .silence_timeout = kShortHostSilenceTimeout};
  filter.request.set_include_vms(true);
  return filter;
}

// Marks as suspended each migrating VM that runs on neither side at two checks.
absl::Status MarkSuspendedVms(ClusterClient& client, std::vector<v1::VmInfo>& vms) {
  std::vector<v1::VmInfo*> candidates;
  std::set<std::string> host_names;
  for (v1::VmInfo& vm : vms) {
    if (vm.state() != v1::VmInfo::MIGRATING) continue;
    candidates.push_back(&vm);
    host_names.insert({vm.source(), vm.destination()});
  }
  if (candidates.empty()) return absl::OkStatus();
  const HostFilter filter = CreateVmFilter(host_names);
  absl::StatusOr<std::vector<HostReport>> hosts = ListHosts(client, filter);
  if (!hosts.ok()) return hosts.status();
  const auto is_running = [&hosts](const v1::VmInfo* vm) { return !IsStopped(*vm, *hosts); };
  std::erase_if(candidates, is_running);
  if (candidates.empty()) return absl::OkStatus();
  std::this_thread::sleep_for(kSuspensionDelay);
  QueryHosts(client, filter.request, *hosts, filter.silence_timeout);
  std::erase_if(candidates, is_running);
  for (v1::VmInfo* vm : candidates) vm->set_state(v1::VmInfo::SUSPENDED);
  return absl::OkStatus();
}

absl::Status UploadImage(ClusterClient& client, const std::string& address, uint64_t vm_id,
                         const std::string& file) {
  v1::UploadImageRequest request;
  request.set_vm_id(vm_id);
  request.set_size_bytes(file.size());
  for (size_t offset = 0; offset < file.size(); offset += kMaxImagePartBytes) {
    request.set_offset(offset);
    request.set_data(file.substr(offset, kMaxImagePartBytes));
    const absl::Status status =
        client.GetRpc().Call<v1::UploadImageReply>(address, request, kDefaultCallTimeout).status();
    if (status.ok()) continue;
    // A new status is no connection error, which would leave the creation's result unknown.
    return {status.code(),
            fmt::format("cannot upload the image of {} bytes to {}: {}", file.size(), address,
                        absl::IsUnimplemented(status) ? "its version takes at most 4,000 KiB"
                                                      : std::string(status.message()))};
  }
  return absl::OkStatus();
}

// Each try has a new id: a recovery error is final for its id, and may have retired it.
absl::StatusOr<v1::CreateVmReply> RequestCreation(ClusterClient& client, const std::string& address,
                                                  v1::CreateVmRequest request,
                                                  const std::string& file) {
  request.set_uses_upload(file.size() > kMaxImagePartBytes);
  if (!request.uses_upload()) request.set_image(file);
  const TimePoint deadline = GetSteadyTime() + kRecoveryTimeout;
  while (true) {
    request.mutable_spec()->set_id(DrawRandomId());
    if (request.uses_upload()) {
      CUTOVER_RETURN_IF_ERROR(UploadImage(client, address, request.spec().id(), file));
    }
    auto reply = client.GetRpc().Call<v1::CreateVmReply>(address, request, kDefaultCallTimeout);
    if (!IsRecoveryError(reply.status()) || GetSteadyTime() >= deadline) return reply;
    std::this_thread::sleep_for(kRecoveryPollInterval);
  }
}

absl::StatusOr<v1::VmInfo> CreateOnHost(ClusterClient& client, const v1::VmSpec& spec,
                                        const v1::PlaceVmReply& host, const GuestImage& image) {
  v1::CreateVmRequest request;
  *request.mutable_spec() = spec;
  request.set_host(host.host());
  if (host.has_max_reserved_bytes()) request.set_max_reserved_bytes(host.max_reserved_bytes());
  request.mutable_arguments()->Assign(image.arguments.begin(), image.arguments.end());
  const auto reply = RequestCreation(client, host.api_address(), std::move(request), image.file);
  if (reply.ok()) return reply->vm();
  if (!IsConnectionError(reply.status())) return reply.status();
  return CreateUnknownResultError(
      spec.name(), fmt::format("host {} did not confirm VM {} ({})", host.host(), spec.name(),
                               std::string(reply.status().message())));
}

// Only a refusal leads to another host, so at most one creates the VM.
absl::StatusOr<v1::VmInfo> PlaceAndCreate(ClusterClient& client, const v1::VmSpec& spec,
                                          const GuestImage& image) {
  v1::PlaceVmRequest request;
  *request.mutable_spec() = spec;
  request.set_has_image(!image.file.empty());
  request.set_has_recent_image(request.has_image() && IsRecentImage(image.file));
  absl::Status refusal;
  while (true) {
    const auto host = client.CallAnyHost<v1::PlaceVmReply>(request, kRecoveryTimeout);
    if (!host.ok()) return refusal.ok() || IsRetryable(host.status()) ? host.status() : refusal;
    absl::StatusOr<v1::VmInfo> vm = CreateOnHost(client, spec, *host, image);
    if (absl::IsAborted(vm.status()) && request.conflict_count() < kMaxConflictCount) {
      request.set_conflict_count(request.conflict_count() + 1);
      std::this_thread::sleep_for(kRetryDelay);
    } else if ((absl::IsResourceExhausted(vm.status()) ||
                absl::IsFailedPrecondition(vm.status())) &&
               request.excluded_hosts_size() < kMaxRefusalCount) {
      request.add_excluded_hosts(host->host());
      refusal = vm.status();
    } else {
      return vm;
    }
  }
}

absl::Status RequestDestruction(ClusterClient& client, VmLocator& locator, bool needs_decision) {
  v1::DestroyVmRequest request;
  request.set_id(locator.GetId());
  request.set_needs_decision(needs_decision);
  const TimePoint deadline = GetSteadyTime() + kDefaultCallTimeout;
  bool has_unanswered_copy = false;
  absl::Status status;
  while (true) {
    if (!needs_decision) status = locator.WaitForOwner(deadline - GetSteadyTime());
    if (absl::IsNotFound(status) && has_unanswered_copy) return absl::OkStatus();
    if (needs_decision || absl::IsDataLoss(status)) {
      status = client.CallAnyHost<v1::DestroyVmReply>(request).status();
      has_unanswered_copy |= IsRetryable(status) || ConvertRefusalToUnknown(status) != status;
    } else if (status.ok()) {
      status = client.GetRpc()
                   .Call<v1::DestroyVmReply>(locator.GetAddress(), request, kDefaultCallTimeout)
                   .status();
      has_unanswered_copy |= IsConnectionError(status);
      // The VM may have left that host. The directory decides.
      if (absl::IsNotFound(status)) status = absl::UnavailableError(status.message());
    }
    if (!IsRetryable(status) || GetSteadyTime() >= deadline) break;
    std::this_thread::sleep_for(kRetryDelay);
  }
  if (status.ok() || !has_unanswered_copy) return status;
  return CreateUnknownResultError(
      locator.GetName(), fmt::format("a request had no answer and may still destroy the VM ({})",
                                     std::string(status.message())));
}

// Listing a large fleet takes long enough that CallAnyHost would have several hosts do it. So one
// host does, for as long as it answers probes.
absl::StatusOr<v1::ListVmsReply> FetchVmList(ClusterClient& client,
                                             const v1::ListVmsRequest& request) {
  const TimePoint deadline = GetSteadyTime() + kDefaultCallTimeout;
  const v1::GetHostStatusRequest probe;
  Duration probe_timeout = kFirstProbeTimeout;
  for (bool is_first_try = true;; is_first_try = false) {
    CUTOVER_RETURN_IF_ERROR(client.CallAnyHost<v1::HostStatus>(probe).status());
    const std::string address = client.GetEndpoints().front();
    const auto is_silent = [&] {
      return IsConnectionError(
          client.GetRpc().Call<v1::HostStatus>(address, probe, probe_timeout).status());
    };
    auto reply = client.GetRpc().Call<v1::ListVmsReply>(address, request, kListTimeout, is_silent,
                                                        kProbeInterval);
    if (!IsRetryable(reply.status()) && !IsOverload(reply.status())) return reply;
    // This host is overloaded or cut off from the directory, and would win the next probe too.
    if (!IsConnectionError(reply.status())) {
      return client.CallAnyHost<v1::ListVmsReply>(request);
    }
    if (!is_first_try && GetSteadyTime() >= deadline) return reply;
    probe_timeout = std::min(2 * probe_timeout, kDefaultCallTimeout);
    std::this_thread::sleep_for(kRetryDelay);
  }
}

// Only its owner knows whether a native guest's program has ended.
absl::Status MarkEndedVms(ClusterClient& client, std::vector<v1::VmInfo>& vms) {
  std::map<uint64_t, v1::VmInfo*> candidates;
  std::set<std::string> host_names;
  for (v1::VmInfo& vm : vms) {
    if (vm.state() != v1::VmInfo::RUNNING || !vm.spec().has_native()) continue;
    candidates[vm.spec().id()] = &vm;
    host_names.insert(vm.host());
  }
  if (candidates.empty()) return absl::OkStatus();
  const auto hosts = ListHosts(client, CreateVmFilter(host_names));
  if (!hosts.ok()) return hosts.status();
  for (const HostReport& host : *hosts) {
    for (const auto& [id, exit] : host.status.exits()) {
      const auto vm = candidates.find(id);
      if (vm == candidates.end()) continue;
      *vm->second->mutable_exit() = exit;
      vm->second->set_state(exit.crash_reason().empty() ? v1::VmInfo::EXITED : v1::VmInfo::CRASHED);
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<v1::VmInfo> CreateVm(ClusterClient& client, v1::VmSpec spec,
                                    const std::string& host_name, const GuestImage& image) {
  CUTOVER_RETURN_IF_ERROR(ValidateName("VM", spec.name()));
  if (host_name.empty()) return PlaceAndCreate(client, spec, image);
  const absl::StatusOr<v1::HostInfo> host = GetHost(client, host_name);
  if (!host.ok()) return host.status();
  return CreateVm(client, std::move(spec), *host, image);
}

absl::StatusOr<v1::VmInfo> CreateVm(ClusterClient& client, v1::VmSpec spec,
                                    const v1::HostInfo& host, const GuestImage& image) {
  const std::string& host_name = host.name();
  if (host.is_fenced()) {
    return absl::FailedPreconditionError(fmt::format("host {} is fenced", host_name));
  }
  if (spec.pool().empty()) spec.set_pool(host.pool());
  v1::PlaceVmReply target;
  target.set_host(host_name);
  target.set_api_address(host.api_address());
  return CreateOnHost(client, spec, target, image);
}

absl::Status DestroyVm(ClusterClient& client, const std::string& name, uint64_t id) {
  CUTOVER_RETURN_IF_ERROR(ValidateName("VM", name));
  v1::GetVmRequest request;
  request.set_name(name);
  request.set_id(id);
  request.set_require_unique_name(true);
  const auto record = client.CallAnyHost<v1::GetVmReply>(request);
  if (!record.ok()) return record.status();
  const v1::VmSpec& spec = record->vm().spec();
  if (spec.name() != name) {
    return absl::InvalidArgumentError(
        fmt::format("the VM with id {:016x} is named '{}', not '{}'", id, spec.name(), name));
  }
  VmLocator locator(client, name, spec.id());
  return RequestDestruction(client, locator, record->vm().needs_decision());
}

absl::StatusOr<v1::VmInfo> GetVm(ClusterClient& client, const std::string& name) {
  CUTOVER_RETURN_IF_ERROR(ValidateName("VM", name));
  v1::GetVmRequest request;
  request.set_name(name);
  request.set_accepts_unknown_state(true);
  const auto reply = client.CallAnyHost<v1::GetVmReply>(request);
  if (!reply.ok()) return reply.status();
  std::vector<v1::VmInfo> vms = {reply->vm()};
  absl::Status status = MarkSuspendedVms(client, vms);
  if (status.ok()) status = MarkEndedVms(client, vms);
  // A guest certificate may read its VM's record, and nothing about hosts.
  if (!status.ok() && !absl::IsPermissionDenied(status)) return status;
  return vms.front();
}

absl::StatusOr<std::vector<v1::VmInfo>> ListVms(ClusterClient& client,
                                                const std::set<std::string>& host_names,
                                                bool accepts_unknown_state) {
  v1::ListVmsRequest request;
  request.set_accepts_unknown_state(accepts_unknown_state);
  request.mutable_hosts()->Assign(host_names.begin(), host_names.end());
  absl::StatusOr<v1::ListVmsReply> reply = FetchVmList(client, request);
  if (IsRecoveryError(reply.status()))
    reply = client.CallAnyHost<v1::ListVmsReply>(request, kRecoveryTimeout - kDefaultCallTimeout);
  if (!reply.ok()) return reply.status();
  auto& unsorted = *reply->mutable_vms();
  std::sort(unsorted.pointer_begin(), unsorted.pointer_end(),
            [](const v1::VmInfo* left, const v1::VmInfo* right) {
              return left->spec().name() < right->spec().name();
            });
  std::vector<v1::VmInfo> vms(std::make_move_iterator(unsorted.begin()),
                              std::make_move_iterator(unsorted.end()));
  CUTOVER_RETURN_IF_ERROR(MarkSuspendedVms(client, vms));
  CUTOVER_RETURN_IF_ERROR(MarkEndedVms(client, vms));
  return vms;
}

}  // namespace cutover

#include "client/vm_locator.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <thread>

#include "directory/recovery/generation.h"

namespace cutover {
namespace {

constexpr int kMaxHintCount = 8;
constexpr Duration kHandoffPollInterval = 500us;
// The first search of a known VM is short, since a handoff may have passed over a silent source.
constexpr Duration kFirstTimeout = 40ms;
constexpr Duration kFirstConnectTimeout = 400ms;
constexpr Duration kMaxSearchTimeout = 4s;
constexpr Duration kFirstRetryDelay = 2ms;
constexpr Duration kMaxRetryDelay = 200ms;

}  // namespace

bool IsOwned(v1::VmPresence presence) {
  return presence == v1::VM_PRESENCE_OWNED || presence == v1::VM_PRESENCE_OUTGOING;
}

std::string DescribeLoss(const v1::VmInfo& vm) {
  return fmt::format(
      "VM {} is lost: its only copy was on host {}, which is fenced or no longer has it",
      vm.spec().name(), vm.host());
}

absl::Status CreateUnknownResultError(const std::string& vm_name, const std::string& cause) {
  return absl::UnavailableError(fmt::format(
      "the result is not yet known, since {}; `cutover vm show {}` will give it", cause, vm_name));
}

VmLocator::VmLocator(ClusterClient& client, std::string name, uint64_t id)
    : client_(client), name_(std::move(name)), id_(id) {}

v1::FindLocalVmRequest VmLocator::CreateRequest() const {
  v1::FindLocalVmRequest request;
  request.set_name(name_);
  request.set_id(id_);
  return request;
}

absl::StatusOr<v1::FindLocalVmReply> VmLocator::AskHost(const std::string& address,
                                                        Duration timeout) {
  return client_.GetRpc().Call<v1::FindLocalVmReply>(address, CreateRequest(), timeout);
}

absl::StatusOr<v1::GetVmReply> VmLocator::ReadRecord(Duration timeout) {
  v1::GetVmRequest request;
  request.set_name(name_);
  request.set_id(id_);
  request.set_accepts_unknown_state(true);
  absl::StatusOr<v1::GetVmReply> reply = client_.CallAnyHost<v1::GetVmReply>(request, timeout);
  if (!IsConnectionError(reply.status())) has_reached_host_ = true;
  if (!reply.ok()) return reply;
  // Such a record may be a backup's, of another VM that had the name.
  if (reply->vm().state() == v1::VmInfo::UNKNOWN) {
    unconfirmed_addresses_.assign(reply->api_addresses().begin(), reply->api_addresses().end());
    return CreateRecoveryError(fmt::format("the state of VM {} is unknown", name_));
  }
  id_ = reply->vm().spec().id();
  return reply;
}

absl::StatusOr<v1::GetVmReply> VmLocator::ReadDirectory(Duration timeout) {
  absl::StatusOr<v1::GetVmReply> reply = ReadRecord(timeout);
  if (!reply.ok() || reply->vm().state() != v1::VmInfo::LOST) return reply;
  return absl::DataLossError(DescribeLoss(reply->vm()));
}

bool VmLocator::FollowHints(Duration timeout) {
  std::string address = address_;
  for (int hint_count = 0; hint_count < kMaxHintCount && !address.empty(); ++hint_count) {
    const absl::StatusOr<v1::FindLocalVmReply> reply = AskHost(address, timeout);
    if (!reply.ok()) return false;
    if (IsOwned(reply->presence())) {
      address_ = address;
      return true;
    }
    if (reply->presence() == v1::VM_PRESENCE_INCOMING) {
      std::this_thread::sleep_for(kHandoffPollInterval);
    } else {
      address = reply->next_api_address();
    }
  }
  return false;
}

bool VmLocator::AskHosts(const std::vector<std::string>& addresses, Duration timeout) {
  const auto is_owner = [](const absl::StatusOr<v1::FindLocalVmReply>& reply) {
    return reply.ok() && IsOwned(reply->presence());
  };
  const auto replies = client_.GetRpc().CallEach<v1::FindLocalVmReply>(addresses, CreateRequest(),
                                                                       timeout, is_owner);
  for (size_t index = 0; index < replies.size(); ++index) {
    if (replies[index].ok()) has_reached_host_ = true;
    if (!is_owner(replies[index])) continue;
    id_ = replies[index]->id();
    address_ = addresses[index];
    return true;
  }
  return false;
}

absl::Status VmLocator::Search(Duration timeout) {
  return FollowHints(timeout) ? absl::OkStatus() : SearchFleet(timeout);
}

absl::Status VmLocator::SearchFleet(Duration timeout) {
  absl::StatusOr<v1::GetVmReply> record = ReadDirectory(timeout);
  // A limit refuses new work, and a client that has found its VM waits.
  if (IsOverload(record.status()) && id_ != 0)
    record = absl::UnavailableError(record.status().message());
  if (!record.ok()) {
    std::set addresses(client_.GetEndpoints().begin(), client_.GetEndpoints().end());
    addresses.insert(unconfirmed_addresses_.begin(), unconfirmed_addresses_.end());
    const bool is_found =
        IsRetryable(record.status()) && AskHosts({addresses.begin(), addresses.end()}, timeout);
    return is_found ? absl::OkStatus() : record.status();
  }
  if (AskHosts({record->api_addresses().begin(), record->api_addresses().end()}, timeout)) {
    return absl::OkStatus();
  }
  const v1::VmInfo& vm = record->vm();
  if (vm.destination().empty()) {
    return absl::UnavailableError(
        fmt::format("host {}, which owns VM {}, does not answer for it", vm.host(), name_));
  }
  return absl::UnavailableError(
      fmt::format("VM {} is between hosts {} and {}, and neither answers as its owner", name_,
                  vm.source(), vm.destination()));
}

absl::Status VmLocator::RepeatOnOwner(const std::function<absl::Status(Duration)>& call) {
  const TimePoint deadline = GetSteadyTime() + kDefaultCallTimeout;
  if (address_.empty()) CUTOVER_RETURN_IF_ERROR(WaitForOwner(kDefaultCallTimeout));
  for (Duration timeout = kDefaultCallTimeout / 4;;) {
    absl::Status status = call(timeout);
    if (IsOverload(status)) status = absl::UnavailableError(status.message());
    if (!IsRetryable(status) || GetSteadyTime() >= deadline) return status;
    if (absl::IsDeadlineExceeded(status)) timeout = kDefaultCallTimeout;
    std::this_thread::sleep_for(kFirstRetryDelay);
    CUTOVER_RETURN_IF_ERROR(WaitForOwner(deadline - GetSteadyTime()));
  }
}

absl::Status VmLocator::WaitForOwner(Duration timeout) {
  const TimePoint start = GetSteadyTime();
  Duration search_timeout = address_.empty() ? kFirstConnectTimeout : kFirstTimeout;
  Duration retry_delay = kFirstRetryDelay;
  while (true) {
    const TimePoint search_start = GetSteadyTime();
    absl::Status status = Search(search_timeout);
    const TimePoint now = GetSteadyTime();
    if (!IsRetryable(status) || now - start >= timeout) return status;
    const bool has_timed_out = now - search_start >= search_timeout;
    if (!has_reached_host_ && !has_timed_out) return status;
    if (has_timed_out) search_timeout = std::min(2 * search_timeout, kMaxSearchTimeout);
    std::this_thread::sleep_for(retry_delay);
    retry_delay = std::min(retry_delay + retry_delay / 4, kMaxRetryDelay);
  }
}

}  // namespace cutover

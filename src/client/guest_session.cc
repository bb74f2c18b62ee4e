#include "client/guest_session.h"

#include <algorithm>
#include <thread>

#include "client/random_id.h"

namespace cutover {
namespace {

// A call has no useful deadline. While it is unanswered the session checks that it is at the owner,
// first after kPollInterval and then less and less often.
constexpr Duration kCallTimeout = std::chrono::hours(24);
constexpr Duration kPollInterval = 40ms;
constexpr Duration kMaxCheckInterval = 1s;
// A source ends its calls when the handoff ends, unless it is cut off from the directory too.
constexpr Duration kHandoffTimeout = 500ms;
constexpr Duration kEndSessionTimeout = 200ms;
constexpr Duration kMaxRetryDelay = 100ms;

uint32_t GetRemainingMilliseconds(TimePoint deadline) {
  const Duration remaining = std::max(deadline - GetSteadyTime(), Duration::zero());
  return std::chrono::ceil<std::chrono::milliseconds>(remaining).count();
}

// The refusal of one copy of a call says nothing about an earlier copy that went unanswered.
absl::StatusOr<v1::GuestReply> ConvertFailure(const absl::Status& status, bool may_have_run) {
  if (!may_have_run || absl::IsDataLoss(status) || absl::IsNotFound(status)) return status;
  v1::GuestReply reply;
  reply.set_error("outcome_unknown");
  reply.set_message("the call may have run, and cannot be repeated: " +
                    std::string(status.message()));
  return reply;
}

}  // namespace

GuestSession::GuestSession(ClusterClient& client, std::string vm_name)
    : client_(client), locator_(client, std::move(vm_name)), client_id_(DrawRandomId()) {}

GuestSession::~GuestSession() {
  if (sequence_ == 0 || !is_owner_known_) return;
  v1::GuestCall call;
  call.set_operation(v1::GuestCall::END_SESSION);
  const v1::CallGuestRequest request = CreateRequest(call);
  const auto end_session = [&] {
    return client_.GetRpc().Call<v1::GuestReply>(locator_.GetAddress(), request,
                                                 kEndSessionTimeout);
  };
  if (!end_session().ok() && locator_.Search(kEndSessionTimeout).ok()) end_session().IgnoreError();
}

absl::Status GuestSession::Open() {
  absl::Status status = locator_.WaitForOwner(Duration::zero());
  if (IsRetryable(status) && !locator_.HasReachedHost()) {
    status = locator_.WaitForOwner(kDefaultCallTimeout);
  }
  is_owner_known_ = status.ok();
  return IsRetryable(status) && locator_.HasReachedHost() ? absl::OkStatus() : status;
}

v1::CallGuestRequest GuestSession::CreateRequest(v1::GuestCall call) {
  call.set_client_id(client_id_);
  call.set_sequence(++sequence_);
  v1::CallGuestRequest request;
  request.set_id(locator_.GetId());
  *request.mutable_call() = std::move(call);
  return request;
}

absl::StatusOr<v1::GuestReply> GuestSession::Call(v1::GuestCall call) {
  if (sequence_ == 0) {
    // A VM cannot tell call 1 of a forgotten client from that of a new one, so it has no effect.
    v1::GuestCall first_call;
    first_call.set_operation(v1::GuestCall::GET_PORT);
    first_call.set_port(1);
    if (const auto reply = RepeatUntilAnswered(first_call); !reply.ok()) {
      sequence_ = 0;
      return reply.status();
    }
  }
  return RepeatUntilAnswered(std::move(call));
}

absl::StatusOr<v1::GuestReply> GuestSession::RepeatUntilAnswered(v1::GuestCall call) {
  const TimePoint take_deadline = GetSteadyTime() + std::chrono::milliseconds(call.timeout_ms());
  v1::CallGuestRequest request = CreateRequest(std::move(call));
  bool may_have_run = false;
  for (Duration retry_delay{};; retry_delay = std::min(2 * retry_delay + 100us, kMaxRetryDelay)) {
    if (!is_owner_known_) {
      const absl::Status status = locator_.WaitForOwner(Duration::max());
      if (!status.ok()) return ConvertFailure(status, may_have_run);
      request.set_id(locator_.GetId());
      request.mutable_call()->set_timeout_ms(GetRemainingMilliseconds(take_deadline));
    }
    absl::StatusOr<v1::GuestReply> reply = CallOwner(request);
    is_owner_known_ = reply.ok();
    if (reply.ok()) {
      if (!reply->is_session_forgotten() || may_have_run) return reply;
      request.mutable_call()->set_sequence(++sequence_);
    } else if (IsRetryable(reply.status()) || absl::IsAborted(reply.status()) ||
               (may_have_run && absl::IsResourceExhausted(reply.status()))) {
      may_have_run = true;
      std::this_thread::sleep_for(retry_delay);
    } else {
      return ConvertFailure(reply.status(), may_have_run);
    }
  }
}

absl::StatusOr<v1::GuestReply> GuestSession::CallOwner(const v1::CallGuestRequest& request) {
  const std::string address = locator_.GetAddress();
  const TimePoint start = GetSteadyTime();
  TimePoint next_check = start;
  const auto should_cancel = [&] {
    if (GetSteadyTime() < next_check) return false;
    const Duration age = GetSteadyTime() - start;
    const Duration interval = std::clamp(age / 4, kPollInterval, kMaxCheckInterval);
    const bool has_left = HasVmLeft(address, age, interval);
    next_check = GetSteadyTime() + interval;
    return has_left;
  };
  return client_.GetRpc().Call<v1::GuestReply>(address, request, kCallTimeout, should_cancel,
                                               kPollInterval);
}

bool GuestSession::HasVmLeft(const std::string& address, Duration call_age, Duration timeout) {
  if (const auto reply = locator_.AskHost(address, timeout); reply.ok()) {
    const bool is_in_handoff =
        reply->presence() == v1::VM_PRESENCE_SEALED && call_age < kHandoffTimeout;
    if (IsOwned(reply->presence()) || is_in_handoff) return false;
  }
  const absl::Status status = locator_.SearchFleet(timeout);
  return status.ok() ? locator_.GetAddress() != address : !IsRetryable(status);
}

}  // namespace cutover

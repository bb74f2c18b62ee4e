#include "client/guest_session.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/check.h"
#include "base/guest_api_limits.h"
#include "client/random_id.h"

namespace cutover {
namespace {

// A call without a stream is repeated after this time, in case its connection has died.
constexpr Duration kCallTimeout = 60s;
// While a call is unanswered the session checks that it is at the owner, first after kPollInterval
// and then less and less often.
constexpr Duration kPollInterval = 40ms;
constexpr Duration kMaxCheckInterval = 1s;
// A source ends its calls when the handoff ends, unless it is cut off from the directory too.
constexpr Duration kHandoffTimeout = 500ms;
constexpr Duration kEndSessionTimeout = 200ms;
// If the VM misses the end of a session, another client may get its last ports again.
constexpr Duration kEndSessionWithPortsTimeout = 5s;
// Well below the 5 minutes after which a VM may forget a client.
constexpr Duration kMaxIdleTime = 30s;
constexpr Duration kWaitReportInterval = 5s;
// Probes queue behind a call's data, so their silence does not prove that its connection has died.
// A call gets time to transfer its data at 16 KB/s, and more after each attempt without a reply.
constexpr Duration kMinConnectionWait = 5s;
constexpr Duration kConnectionWaitPerByte = 64us;
constexpr int kMaxConnectionWaitFactor = 16;
constexpr Duration kMaxRetryDelay = 100ms;

uint32_t GetRemainingMilliseconds(TimePoint deadline) {
  const Duration remaining = std::max(deadline - GetSteadyTime(), Duration::zero());
  return std::chrono::ceil<std::chrono::milliseconds>(remaining).count();
}

size_t GetDataBytes(const v1::GuestCall& call) { return call.data().size() + call.remote().size(); }

// The refusal of one copy of a call says nothing about an earlier copy that went unanswered.
absl::StatusOr<v1::GuestReply> ConvertFailure(const absl::Status& status, bool may_have_run) {
  if (!may_have_run || IsVmGone(status)) return status;
  v1::GuestReply reply;
  reply.set_error("outcome_unknown");
  reply.set_message("the call may have run, and cannot be repeated: " +
                    std::string(status.message()));
  return reply;
}

}  // namespace

GuestSession::GuestSession(ClusterClient& client, std::string vm_name, GuestSessionOptions options)
    : client_(client),
      locator_(client, std::move(vm_name)),
      options_(std::move(options)),
      client_id_(DrawRandomId()) {}

GuestSession::~GuestSession() {
  if (sent_sequence_ == 0 || !is_owner_known_) return;
  v1::CallGuestRequest request;
  request.set_id(locator_.GetId());
  request.mutable_call()->set_operation(v1::GuestCall::END_SESSION);
  request.mutable_call()->set_client_id(client_id_);
  request.mutable_call()->set_sequence(first_missed_sequence_ != 0 ? first_missed_sequence_
                                                                   : delivered_sequence_ + 1);
  const Duration timeout = has_requested_ports_ ? kEndSessionWithPortsTimeout : kEndSessionTimeout;
  const auto end_session = [&] {
    return client_.GetRpc().Call<v1::GuestReply>(locator_.GetAddress(), request, timeout);
  };
  if (IsRetryable(end_session().status()) &&
      locator_.WaitForOwner(timeout - kEndSessionTimeout).ok())
    end_session().IgnoreError();
}

absl::Status GuestSession::Open() {
  absl::Status status = locator_.WaitForOwner(Duration::zero());
  if (IsRetryable(status) && !locator_.HasReachedHost()) {
    status = locator_.WaitForOwner(kDefaultCallTimeout);
  }
  is_owner_known_ = status.ok();
  return IsRetryable(status) && locator_.HasReachedHost() ? absl::OkStatus() : status;
}

bool GuestSession::HasCapacity() const {
  return calls_.size() < kMaxStreamCalls && data_bytes_ + kMaxGuestDataBytes <= kMaxStreamDataBytes;
}

void GuestSession::AddCall(v1::GuestCall call) {
  CUTOVER_CHECK(HasCapacity());
  if (calls_.empty()) {
    oldest_call_start_ = GetSteadyTime();
    first_call_time_ = std::chrono::system_clock::now();
    is_resuming_ |= std::chrono::abs(first_call_time_ - last_contact_time_) >= kMaxIdleTime;
  }
  has_requested_ports_ |= call.operation() == v1::GuestCall::TAKE_PENDING;
  data_bytes_ += GetDataBytes(call);
  calls_.push_back(std::move(call));
}

void GuestSession::RemoveOldestCall() {
  data_bytes_ -= GetDataBytes(calls_.front());
  calls_.pop_front();
  if (confirmed_sequence_ > 0) ++confirmed_sequence_;
}

absl::StatusOr<v1::GuestReply> GuestSession::Call(v1::GuestCall call) {
  CUTOVER_CHECK(!HasCalls());
  AddCall(std::move(call));
  absl::StatusOr<v1::GuestReply> result;
  WaitForReplies([&](const v1::GuestCall& /*call*/, const auto& reply) { result = reply; });
  ConfirmReplies();
  return result;
}

void GuestSession::WaitForReplies(const ReplyCallback& on_reply) {
  CUTOVER_CHECK(HasCalls());
  delivered_sequence_ = confirmed_sequence_;
  absl::Status status = RepeatUntilAnswered();
  if (status.ok() && std::exchange(is_resuming_, false)) {
    ++confirmed_sequence_;
    status = RepeatUntilAnswered();
  }
  oldest_call_start_ = GetSteadyTime();
  connection_wait_factor_ = 1;
  if (!status.ok()) {
    do {
      const bool may_have_run = !is_resuming_ && sent_sequence_ > confirmed_sequence_;
      if (may_have_run && first_missed_sequence_ == 0)
        first_missed_sequence_ = confirmed_sequence_ + 1;
      on_reply(calls_.front(), ConvertFailure(status, may_have_run));
      RemoveOldestCall();
    } while (HasCalls() && IsVmGone(status));
    return;
  }
  last_contact_time_ = first_call_time_;
  for (v1::GuestReply& reply : *replies_.mutable_replies()) {
    on_reply(calls_.front(), std::move(reply));
    RemoveOldestCall();
  }
}

void GuestSession::ConfirmReplies() {
  if (std::exchange(delivered_sequence_, confirmed_sequence_) == confirmed_sequence_) return;
  // The next call confirms them too. An idle session leaves at most one reply, without ports.
  if (stream_ != nullptr && calls_.empty() &&
      (replies_.replies_size() > 1 || !replies_.replies(0).ports().empty())) {
    WriteBatch();
  }
}

absl::Status GuestSession::WaitForOwner() {
  while (true) {
    absl::Status status = locator_.WaitForOwner(kWaitReportInterval);
    if (!IsRetryable(status) || !locator_.HasReachedHost()) return status;
    if (options_.on_wait) options_.on_wait(status);
  }
}

absl::Status GuestSession::RepeatUntilAnswered() {
  for (Duration retry_delay{};; retry_delay = std::min(2 * retry_delay + 100us, kMaxRetryDelay)) {
    if (!is_owner_known_) {
      CUTOVER_RETURN_IF_ERROR(WaitForOwner());
      does_owner_stream_ = true;
    }
    absl::Status status = does_owner_stream_ ? ExchangeOnStream() : CallWithoutStream();
    if (does_owner_stream_ && absl::IsUnimplemented(status)) {
      stream_.reset();
      does_owner_stream_ = false;
      status = CallWithoutStream();
    }
    is_owner_known_ = status.ok();
    if (status.ok()) {
      resend_backoff_.OnSuccess();
      max_sent_call_count_ =
          std::min<size_t>(max_sent_call_count_ + (max_sent_call_count_ / 16) + 1, kMaxStreamCalls);
      return status;
    }
    stream_.reset();
    const bool may_have_run = sent_sequence_ > confirmed_sequence_;
    const size_t call_count = does_owner_stream_ ? CountSendableCalls() : 1;
    if (absl::IsResourceExhausted(status)) {
      if (!may_have_run && call_count == 1) return status;
      max_sent_call_count_ = (call_count + 3) / 4;
    } else if (!IsRetryable(status) && !absl::IsAborted(status)) {
      return status;
    } else if (call_count > 1 && ResendBackoff::MayBeTooLarge(status, data_bytes_)) {
      max_sent_call_count_ = (call_count + 1) / 2;
    }
    std::this_thread::sleep_for(retry_delay + resend_backoff_.DrawDelay(status, data_bytes_));
  }
}

void GuestSession::CopyCall(size_t index, v1::GuestCall& copy) const {
  if (is_resuming_) {
    // A VM cannot tell call 1 of a forgotten client from that of a new one, and runs no repeat of a
    // forgotten client. So a call without effect comes first, after which the VM knows the client.
    copy.set_operation(v1::GuestCall::GET_PORT);
    copy.set_port(1);
    return;
  }
  copy = calls_[index];
  if (index == 0 && copy.timeout_ms() > 0) {
    copy.set_timeout_ms(GetRemainingMilliseconds(oldest_call_start_ + copy.timeout_ms() * 1ms));
  }
}

void GuestSession::WriteBatch() {
  batch_.Clear();
  if (progress_.message_count == 0) {
    batch_.set_vm_id(locator_.GetId());
    batch_.set_client_id(client_id_);
    batch_.set_first_new_sequence(std::max(sent_sequence_, confirmed_sequence_) + 1);
    batch_.set_first_missed_sequence(first_missed_sequence_);
    batch_.set_supports_challenge(true);
    batch_.set_allow_reordering(options_.allows_reordering);
  }
  batch_.set_confirmed_sequence(confirmed_sequence_);
  for (size_t index = progress_.written_sequence - confirmed_sequence_;
       index < CountSendableCalls(); ++index) {
    CopyCall(index, *batch_.add_calls());
  }
  if (batch_.calls().empty() && progress_.written_confirmation == confirmed_sequence_) return;
  stream_->Write(batch_);
  ++progress_.message_count;
  progress_.written_confirmation = confirmed_sequence_;
  progress_.written_sequence += batch_.calls_size();
  sent_sequence_ = std::max(sent_sequence_, progress_.written_sequence);
}

absl::Status GuestSession::ExchangeOnStream() {
  if (stream_ != nullptr && !stream_->CheckConnection().ok()) stream_.reset();
  if (stream_ == nullptr) {
    auto stream =
        client_.GetRpc().OpenStream<v1::GuestCallBatch, v1::GuestReplyBatch>(locator_.GetAddress());
    if (!stream.ok()) return stream.status();
    stream_ = *std::move(stream);
    progress_ = {sent_sequence_, confirmed_sequence_, confirmed_sequence_};
  }
  WriteBatch();
  absl::Status status = ReadBatch();
  if (status.ok() && replies_.is_challenge()) {
    batch_.Clear();
    batch_.set_answers_challenge(true);
    stream_->Write(batch_);
    status = ReadBatch();
  }
  if (status.ok()) {
    ++progress_.message_count;
    first_missed_sequence_ = 0;
    const uint64_t count = replies_.replies_size();
    if (count > 0 && count <= progress_.written_sequence - confirmed_sequence_) return status;
    return absl::InternalError(fmt::format("{} sent {} replies to {} calls", locator_.GetAddress(),
                                           count,
                                           progress_.written_sequence - confirmed_sequence_));
  }
  if (progress_.message_count == 1 && !IsConnectionError(status) && !IsRetryable(status) &&
      !absl::IsAborted(status)) {
    sent_sequence_ = progress_.initial_sent_sequence;
  }
  return status;
}

absl::Status GuestSession::ReadBatch() {
  const std::function<bool()> has_vm_left = CreateDepartureCheck();
  while (true) {
    if (std::optional<absl::Status> status = stream_->Read(replies_, kPollInterval)) return *status;
    if (has_vm_left()) return absl::UnavailableError("the VM has left its host");
  }
}

absl::Status GuestSession::CallWithoutStream() {
  const uint64_t sequence = confirmed_sequence_ + 1;
  v1::CallGuestRequest request;
  request.set_id(locator_.GetId());
  CopyCall(0, *request.mutable_call());
  request.mutable_call()->set_client_id(client_id_);
  request.mutable_call()->set_sequence(sequence);
  const std::string address = locator_.GetAddress();
  absl::StatusOr<v1::GuestReply> reply = client_.GetRpc().Call<v1::GuestReply>(
      address, request, kCallTimeout + GetConnectionWait(), CreateDepartureCheck(), kPollInterval);
  if (absl::IsAborted(reply.status()) && sequence < sent_sequence_) {
    reply = ConvertFailure(absl::AbortedError("the VM's host keeps only the last call's reply"),
                           /*may_have_run=*/true);
  }
  if (reply.ok() || IsRetryable(reply.status()) || absl::IsAborted(reply.status())) {
    sent_sequence_ = std::max(sent_sequence_, sequence);
  }
  if (!reply.ok()) return reply.status();
  replies_.Clear();
  *replies_.add_replies() = *std::move(reply);
  return absl::OkStatus();
}

Duration GuestSession::GetConnectionWait() const {
  size_t size_bytes = data_bytes_;
  for (const v1::GuestCall& call : calls_) size_bytes += call.length();
  return connection_wait_factor_ *
         (kMinConnectionWait + std::min(size_bytes, kMaxStreamDataBytes) * kConnectionWaitPerByte);
}

std::function<bool()> GuestSession::CreateDepartureCheck() {
  const TimePoint start = GetSteadyTime();
  return [this, address = locator_.GetAddress(), start, next_check = start]() mutable {
    if (GetSteadyTime() < next_check) return false;
    const Duration age = GetSteadyTime() - start;
    // The probes would use another connection, and say nothing about the stream's.
    if (age >= kMinConnectionWait && stream_ != nullptr && age >= GetConnectionWait() &&
        !stream_->CheckConnection().ok()) {
      connection_wait_factor_ = std::min(2 * connection_wait_factor_, kMaxConnectionWaitFactor);
      return true;
    }
    const Duration interval = std::clamp(age / 4, kPollInterval, kMaxCheckInterval);
    const bool has_left = HasVmLeft(address, age, interval);
    next_check = GetSteadyTime() + interval;
    return has_left;
  };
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

#include "vm/guest_stream.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/guest_api_limits.h"
#include "vm/reply_memory.h"

namespace cutover {
namespace {

using Call = v1::GuestCall;
using Progress = GuestCallResult::Progress;

// Bounds how long one stream delays the other VMs of the host loop.
constexpr size_t kMaxCallsPerSlice = 256;
// A call whose reply has data waits while the session stores more, since a migration carries it.
constexpr size_t kMaxUnconfirmedReplyBytes = size_t{256} << 10;
// Leaves room to count on without overflow.
constexpr uint64_t kMaxSequence = uint64_t{1} << 62;

size_t CountDataBytes(const v1::GuestCallBatch& batch) {
  size_t size_bytes = 0;
  for (const Call& call : batch.calls()) size_bytes += call.data().size() + call.remote().size();
  return size_bytes;
}

size_t CountUnknownFieldBytes(const google::protobuf::Message& message) {
  return message.GetReflection()->GetUnknownFields(message).SpaceUsedExcludingSelfLong();
}

// A string keeps the capacity of a longer value that the same field had earlier in the message.
size_t CountExcessCapacity(const std::string& value) {
  return value.capacity() - std::min(value.capacity(), (2 * value.size()) + sizeof(std::string));
}

size_t CountHiddenBytes(const v1::GuestCallBatch& batch) {
  size_t size_bytes = CountUnknownFieldBytes(batch);
  for (const Call& call : batch.calls()) {
    size_bytes += CountUnknownFieldBytes(call) + CountExcessCapacity(call.data()) +
                  CountExcessCapacity(call.remote());
  }
  return size_bytes;
}

// The VM that `call` goes to, if it is one that changes nothing in the calling VM.
std::optional<VmId> FindOverlapPeer(const Domain& domain, const Call& call) {
  if (call.operation() == Call::NOTIFY) {
    if (const Port* port = domain.GetPorts().Find(call.port())) return port->remote;
  } else if (call.operation() == Call::WRITE_GRANT || call.operation() == Call::READ_GRANT) {
    if (const Mapping* mapping = domain.GetMappings().Find(call.handle())) return mapping->remote;
  }
  return std::nullopt;
}

}  // namespace

absl::Status GuestStream::CheckBatch(const v1::GuestCallBatch& batch) const {
  if (client_id_ == 0) {
    const uint64_t confirmed = batch.confirmed_sequence();
    if (batch.client_id() == 0) return absl::InvalidArgumentError("client_id must not be 0");
    if (confirmed > kMaxSequence || batch.first_new_sequence() <= confirmed ||
        batch.first_new_sequence() - confirmed > kMaxStreamCalls + 1) {
      return absl::InvalidArgumentError(fmt::format(
          "first_new_sequence is {}, and must be 1 to {} above confirmed_sequence, which is {}",
          batch.first_new_sequence(), kMaxStreamCalls + 1, confirmed));
    }
  } else if (batch.confirmed_sequence() > answered_sequence_) {
    return absl::InvalidArgumentError(
        fmt::format("confirmed_sequence is {}, but the last reply was that of call {}",
                    batch.confirmed_sequence(), answered_sequence_));
  }
  return absl::OkStatus();
}

void GuestStream::AddBatch(std::shared_ptr<const v1::GuestCallBatch> batch) {
  if (HasEnded()) return;
  if (const absl::Status status = CheckBatch(*batch); !status.ok()) return End(status);
  if (client_id_ == 0) {
    client_id_ = batch->client_id();
    allows_reordering_ = batch->allow_reordering();
    answered_sequence_ = started_sequence_ = received_sequence_ = batch->confirmed_sequence();
    repeated_sequence_ = batch->first_new_sequence() - 1;
    first_missed_sequence_ = batch->first_missed_sequence();
    if (batch->confirmed_sequence() > 0)
      freshness_ = batch->supports_challenge() ? Freshness::kChallengeable : Freshness::kUnknown;
  }
  if (freshness_ == Freshness::kChallenged && batch->answers_challenge())
    freshness_ = Freshness::kFresh;
  confirmed_sequence_ = std::max(confirmed_sequence_, batch->confirmed_sequence());
  received_sequence_ += batch->calls_size();
  const size_t hidden_bytes = batch->calls().empty() ? 0 : CountHiddenBytes(*batch);
  queued_data_bytes_ += CountDataBytes(*batch) + hidden_bytes;
  const uint64_t call_count = received_sequence_ - confirmed_sequence_;
  if (call_count > kMaxStreamCalls || queued_data_bytes_ > kMaxStreamDataBytes) {
    return End(absl::ResourceExhaustedError(fmt::format(
        "the stream has {} unconfirmed calls and {} bytes of data, and the limits are {} and {}",
        call_count, queued_data_bytes_, kMaxStreamCalls, kMaxStreamDataBytes)));
  }
  if (!batch->calls().empty()) batches_.push_back({std::move(batch), hidden_bytes});
  has_new_input_ = true;
  Wake();
}

void GuestStream::CloseInput() {
  is_input_closed_ = has_new_input_ = true;
  Wake();
}

void GuestStream::End(const absl::Status& status) {
  if (HasEnded()) return;
  SendReplies();
  is_abandoned_ = absl::IsCancelled(status);
  std::exchange(client_, nullptr)->Finish(status);
  batches_.clear();
  // The VM removes an ended stream in its next slice.
  if (wake_) std::exchange(wake_, nullptr)();
}

void GuestStream::EndIfCancelled() {
  if (!HasEnded() && client_->IsCancelled()) End(absl::CancelledError("the client has gone"));
}

void GuestStream::SendReplies() {
  if (output_.replies().empty()) return;
  client_->SendReplies(output_);
  // Clear would keep the capacity of each reply's data and ports.
  const bool has_data = std::ranges::any_of(output_.replies(), [](const v1::GuestReply& reply) {
    return !reply.data().empty() || !reply.ports().empty() || !reply.message().empty();
  });
  if (has_data || output_.replies().size() > int{kMaxCallsPerSlice}) {
    v1::GuestReplyBatch().Swap(&output_);
  } else {
    output_.Clear();
  }
}

void GuestStream::Wake() const {
  if (wake_) wake_();
}

TimePoint GuestStream::Serve(const Context& context) {
  if (HasEnded()) return kNever;
  if (!std::exchange(has_new_input_, false) && answered_sequence_ == received_sequence_) {
    return kNever;
  }
  Session* const used = UseSession(context);
  if (used == nullptr) return kNever;
  Session& session = *used;
  if (first_missed_sequence_ != 0)
    context.table.GetUnconfirmedPorts().Restore(client_id_,
                                                std::exchange(first_missed_sequence_, 0));
  context.table.ConfirmReplies(session, confirmed_sequence_, context.now);

  size_t started_count = 0;
  while (started_count < kMaxCallsPerSlice && !batches_.empty() &&
         StartCall(context, session, batches_.front().message->calls(call_index_))) {
    RemoveNextCall();
    ++started_count;
  }
  if (HasEnded()) return kNever;
  if (next_call_.is_remote_inherited) next_call_ = {};
  CollectReplies(session);
  SendReplies();
  if (is_input_closed_ && answered_sequence_ == received_sequence_) End(absl::OkStatus());
  return started_count == kMaxCallsPerSlice ? context.now : GetWakeTime(context.now);
}

// Even a session that the table has may stem from another delayed stream, so each is challenged.
GuestStream::Session* GuestStream::UseSession(const Context& context) {
  if (freshness_ == Freshness::kChallengeable && context.table.MayHaveForgottenClients()) {
    freshness_ = Freshness::kChallenged;
    v1::GuestReplyBatch challenge;
    challenge.set_is_challenge(true);
    client_->SendReplies(challenge);
  }
  if (freshness_ == Freshness::kChallenged) {
    if (is_input_closed_)
      End(absl::AbortedError("the client has closed its side without answering the challenge"));
    return nullptr;
  }
  const bool is_fresh = std::exchange(freshness_, Freshness::kFresh) != Freshness::kUnknown;
  const absl::StatusOr<Session*> session = context.table.UseSession(
      client_id_, std::max(repeated_sequence_, is_fresh ? started_sequence_ : received_sequence_),
      context.now);
  if (!session.ok()) End(session.status());
  return session.value_or(nullptr);
}

TimePoint GuestStream::GetWakeTime(TimePoint now) const {
  if (next_call_.read_start_time > now) return *next_call_.read_start_time;
  return next_call_.deadline > now ? *next_call_.deadline : kNever;
}

void GuestStream::RemoveNextCall() {
  const v1::GuestCallBatch& batch = *batches_.front().message;
  const Call& call = batch.calls(call_index_);
  queued_data_bytes_ -= call.data().size() + call.remote().size();
  ++started_sequence_;
  NextCall previous = std::exchange(next_call_, {});
  if (++call_index_ < batch.calls_size()) {
    // A look-up that began after the batch arrived is as recent as the next call's own would be.
    if (previous.remote.has_value() && !previous.was_blocked &&
        batch.calls(call_index_).remote() == call.remote() &&
        HasRemoteField(batch.calls(call_index_).operation())) {
      next_call_ = {
          .is_resolving = true, .remote = std::move(previous.remote), .is_remote_inherited = true};
    }
    return;
  }
  queued_data_bytes_ -= batches_.front().hidden_bytes;
  batches_.pop_front();
  call_index_ = 0;
}

bool GuestStream::StartCall(const Context& context, Session& session, const Call& call) {
  const uint64_t sequence = started_sequence_ + 1;
  if (sequence <= session.results.GetLastSequence()) {
    context.counters.Add(Counter::kRepeatedGuestCalls);
    overlap_peer_.reset();
    return true;
  }
  const std::optional<VmId> peer = FindOverlapPeer(context.domain, call);
  if (!CanOverlap(session, peer) || MustWaitForConfirmation(context, session, call)) return false;
  if (context.read_throttle != nullptr &&
      !context.read_throttle->AdmitCall(call, next_call_.read_start_time, context.now)) {
    return false;
  }
  if (HasRemoteField(call.operation())) {
    if (!std::exchange(next_call_.is_resolving, true)) ResolveRemote(call.remote());
    if (HasEnded() || !next_call_.remote.has_value()) return false;
  }
  GuestCallResult result = ExecuteCall(context, call);
  if (result.progress == Progress::kBlocked) {
    next_call_.was_blocked = true;
    return false;
  }
  if (call.operation() == Call::READ_MEMORY) {
    CollectReplies(session);
    *output_.add_replies() = std::move(result.reply);
    unstored_sequence_ = answered_sequence_ = sequence;
  } else {
    context.table.AddResult(session, sequence, call, result, context.now);
    if (!result.reply.ports().empty()) ports_sequence_ = sequence;
    if (result.progress == Progress::kAwaitingCompletion) overlap_peer_ = peer;
  }
  return true;
}

bool GuestStream::CanOverlap(const Session& session, std::optional<VmId> peer) const {
  if (session.results.GetWaitingCount() == 0) return true;
  return peer.has_value() && overlap_peer_.has_value() &&
         (allows_reordering_ || peer == overlap_peer_);
}

bool GuestStream::MustWaitForConfirmation(const Context& context, const Session& session,
                                          const Call& call) {
  if (confirmed_sequence_ >= started_sequence_) return false;
  const GuestResultLog& results = session.results;
  // A client that has closed its side has a bounded number of calls left, and cannot confirm.
  const bool is_window_full =
      !is_input_closed_ &&
      (results.GetEncodedBytes() + results.GetDataBytes() >= context.max_result_bytes ||
       (call.operation() == Call::TAKE_PENDING && confirmed_sequence_ < ports_sequence_));
  const bool must_wait =
      confirmed_sequence_ < unstored_sequence_ || is_window_full ||
      (HasReplyData(call.operation()) && results.GetDataBytes() >= kMaxUnconfirmedReplyBytes) ||
      !context.table.HasRoomForPipelining();
  if (must_wait && is_input_closed_ && answered_sequence_ == started_sequence_) {
    End(absl::FailedPreconditionError(fmt::format(
        "call {} waits for earlier replies to be confirmed, but the client has closed its side",
        started_sequence_ + 1)));
  } else if (must_wait && is_input_closed_ && session.results.GetWaitingCount() == 0) {
    Wake();
  }
  return must_wait;
}

void GuestStream::ResolveRemote(const std::string& name) {
  client_->ResolveVmName(name, [weak_stream = weak_from_this(),
                                sequence = started_sequence_](const absl::StatusOr<VmId>& remote) {
    const std::shared_ptr<GuestStream> stream = weak_stream.lock();
    if (stream == nullptr || stream->started_sequence_ != sequence) return;
    stream->next_call_.remote = remote;
    stream->Wake();
  });
}

GuestCallResult GuestStream::ExecuteCall(const Context& context, const Call& call) {
  VmId remote{};
  if (next_call_.remote.has_value()) {
    const absl::Status status = next_call_.remote->status();
    if (absl::IsNotFound(status) || absl::IsInvalidArgument(status)) {
      return {Progress::kDone, MakeRefusalReply(status)};
    }
    if (!status.ok()) {
      End(status);
      return {Progress::kBlocked};
    }
    remote = **next_call_.remote;
    context.names[remote] = call.remote();
  }
  if (HasReplyData(call.operation())) {
    const absl::Status status = context.table.CheckReplyCapacity(call.operation());
    if (!status.ok()) return {Progress::kDone, MakeRefusalReply(status)};
  }
  if (call.timeout_ms() > 0 && !next_call_.deadline.has_value()) {
    next_call_.deadline = context.now + std::chrono::milliseconds(call.timeout_ms());
  }
  if (call.operation() == Call::TAKE_PENDING)
    context.table.GetUnconfirmedPorts().RestoreExpired(client_id_, context.now);
  if (const absl::Status status = CheckGuestReplyMemory(context.domain, call); !status.ok()) {
    End(status);
    return {Progress::kBlocked};
  }
  const Caller caller{{client_id_, started_sequence_ + 1}, Caller::Kind::kApi};
  return ExecuteGuestCall(context.domain, call, remote, caller, context.names,
                          next_call_.deadline > context.now);
}

void GuestStream::CollectReplies(const Session& session) {
  for (; answered_sequence_ < started_sequence_; ++answered_sequence_) {
    const uint64_t sequence = answered_sequence_ + 1;
    if (session.results.IsWaiting(sequence)) return;
    if (session.results.Contains(sequence)) {
      session.results.CopyReply(sequence, *output_.add_replies());
    } else {
      *output_.add_replies() =
          MakeUnknownOutcomeReply("the call may have run, but the VM no longer has its reply");
    }
  }
}

}  // namespace cutover

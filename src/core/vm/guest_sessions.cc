#include "vm/guest_sessions.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"

namespace cutover {
namespace {

constexpr size_t kMaxWaitingCalls = 4096;

}  // namespace

bool HasRemoteField(v1::GuestCall::Operation operation) {
  using Call = v1::GuestCall;
  return operation == Call::ALLOCATE_PORT || operation == Call::BIND || operation == Call::REBIND ||
         operation == Call::GRANT || operation == Call::MAP;
}

void GuestSessions::AddCall(const v1::GuestCall& call, VmId remote, TimePoint now, Callback done,
                            std::function<bool()> is_abandoned) {
  for (Call& earlier : calls_) {
    earlier.is_superseded |= earlier.request.client_id() == call.client_id() &&
                             earlier.request.sequence() <= call.sequence();
  }
  calls_.push_back({call, remote, now + std::chrono::milliseconds(call.timeout_ms()),
                    std::move(done), std::move(is_abandoned), IsFull()});
}

void GuestSessions::OnCompletion(const GuestEvent& event, ByteSpan data) {
  Session* const session = table_.FindSession(event.caller.cookie[0]);
  if (session == nullptr) return;
  if (GuestSessionTable::Result* const result = session->FindResult(event.caller.cookie[1])) {
    table_.SetReply(*result,
                    MakeGuestReply(result->operation,
                                   {static_cast<ResultCode>(event.code), event.value}, data));
  }
}

void GuestSessions::ServeCalls(TimePoint now) {
  // A callback may add a call, which waits for the next slice.
  auto call = calls_.begin();
  for (size_t remaining = calls_.size(); remaining > 0; --remaining) {
    const auto current = call++;
    if (const auto result = ServeCall(*current, now)) {
      const Callback done = std::move(current->done);
      calls_.erase(current);
      done(*result);
    }
  }
}

std::optional<absl::StatusOr<v1::GuestReply>> GuestSessions::ServeCall(Call& call, TimePoint now) {
  const v1::GuestCall& request = call.request;
  const Session* const known = table_.FindSession(request.client_id());
  if (call.is_superseded || (known != nullptr && request.sequence() < known->last_sequence)) {
    return absl::AbortedError("the client has repeated this call or made a later one");
  }
  // Otherwise a waiting TAKE_PENDING would clear bits that no client ever sees.
  if (call.is_abandoned && call.is_abandoned()) return absl::AbortedError("the client has gone");
  if (request.operation() == v1::GuestCall::END_SESSION) {
    table_.EndSession(request.client_id());
    return v1::GuestReply();
  }
  if (request.client_id() == 0 || request.sequence() == 0) {
    return absl::InvalidArgumentError("client_id and sequence must not be 0");
  }
  const absl::StatusOr<Session*> session =
      table_.UseSession(request.client_id(), request.sequence(), now);
  if (!session.ok()) return session.status();
  if (request.sequence() <= (*session)->last_sequence) {
    const GuestSessionTable::Result* const result = (*session)->FindResult(request.sequence());
    if (result == nullptr) {
      return MakeUnknownOutcomeReply(
          "the call ran, but its session has ended and its reply is gone");
    }
    if (!std::exchange(call.is_started, true)) counters_.Add(Counter::kRepeatedGuestCalls);
    if (!result->reply.has_value()) return std::nullopt;
    return *result->reply;
  }
  if (HasRemoteField(request.operation()) && call.remote == VmId{}) {
    return absl::NotFoundError(fmt::format("no VM is named {}", request.remote()));
  }
  if (call.is_over_limit) {
    return absl::ResourceExhaustedError(
        fmt::format("the VM has {} calls waiting, which is the limit", kMaxWaitingCalls));
  }
  return ExecuteCall(call, **session, now);
}

std::optional<absl::StatusOr<v1::GuestReply>> GuestSessions::ExecuteCall(Call& call,
                                                                         Session& session,
                                                                         TimePoint now) {
  const v1::GuestCall& request = call.request;
  table_.ReleaseResults(session, session.last_sequence);
  CUTOVER_RETURN_IF_ERROR(table_.CheckReplyCapacity(request.operation()));
  if (HasRemoteField(request.operation())) names_[call.remote] = request.remote();
  const Caller caller{{request.client_id(), request.sequence()}, Caller::Kind::kApi};
  GuestCallResult result =
      ExecuteGuestCall(domain_, request, call.remote, caller, names_, now < call.deadline);
  if (result.progress == GuestCallResult::Progress::kBlocked) return std::nullopt;
  // A read of memory has no effect, and its reply is too large to carry through a cut.
  if (request.operation() == v1::GuestCall::READ_MEMORY) return std::move(result.reply);

  call.is_started = true;
  if (result.progress == GuestCallResult::Progress::kAwaitingCompletion) {
    table_.AddResult(session, request.sequence(), {request.operation()});
    return std::nullopt;
  }
  table_.AddResult(session, request.sequence(), {request.operation(), result.reply});
  return std::move(result.reply);
}

bool GuestSessions::IsFull() const { return calls_.size() >= kMaxWaitingCalls; }

TimePoint GuestSessions::GetNextDeadline(TimePoint now) const {
  TimePoint deadline = kNever;
  for (const Call& call : calls_) {
    if (call.deadline > now) deadline = std::min(deadline, call.deadline);
  }
  return deadline;
}

void GuestSessions::FailCalls() {
  for (const Call& call : std::exchange(calls_, {})) {
    call.done(absl::UnavailableError("the VM has left this host"));
  }
}

std::optional<VmId> GuestSessions::FindPeer(const std::string& name) const {
  for (const auto& [vm, peer_name] : names_) {
    const Stream* stream = domain_.GetEndpoint().FindStream(vm);
    if (peer_name == name && stream != nullptr && !stream->GetRoute().is_gone) return vm;
  }
  return std::nullopt;
}

void GuestSessions::Export(wire::GuestSessions& output) const {
  table_.Export(output, GetTime());
  for (const auto& [vm, name] : names_) {
    wire::GuestSessions::Name& entry = *output.add_names();
    entry.set_vm(static_cast<uint64_t>(vm));
    entry.set_name(name);
  }
}

void GuestSessions::Import(const wire::GuestSessions& input) {
  table_.Import(input, GetTime());
  for (const auto& entry : input.names()) names_[VmId{entry.vm()}] = entry.name();
}

}  // namespace cutover

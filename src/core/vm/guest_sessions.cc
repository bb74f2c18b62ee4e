#include "vm/guest_sessions.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "vm/reply_memory.h"

namespace cutover {
namespace {

constexpr size_t kMaxWaitingCalls = 4096;
// While sessions are exported, the streams share this much for their unconfirmed results.
constexpr size_t kMaxMigratingResultBytes = size_t{32} << 10;

v1::GuestReply MakeForgottenReply() {
  v1::GuestReply reply = MakeUnknownOutcomeReply(
      "the VM has forgotten this client, so it cannot tell whether an earlier copy of the call "
      "ran");
  reply.set_is_session_forgotten(true);
  return reply;
}

}  // namespace

GuestSessions::~GuestSessions() {
  for (const auto& stream : streams_) stream->SetWakeCallback(nullptr);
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

void GuestSessions::EndStream(uint64_t client_id, const char* reason) {
  for (const auto& stream : streams_) {
    if (stream->GetClientId() == client_id) stream->End(absl::AbortedError(reason));
  }
  RemoveEndedStreams(GetTime());
}

void GuestSessions::RemoveEndedStreams(TimePoint now) {
  std::erase_if(streams_, [&](const auto& stream) {
    if (!stream->HasEnded()) return false;
    table_.TouchSession(stream->GetClientId(), now);
    if (stream->IsAbandoned()) table_.GetUnconfirmedPorts().Expire(stream->GetClientId(), now);
    return true;
  });
}

void GuestSessions::TouchConnectedSessions(TimePoint now) {
  next_touch_time_ = now + domain_.GetEndpoint().GetContext().options.guest_session_retention / 2;
  for (const Call& call : calls_) table_.TouchSession(call.request.client_id(), now);
  for (const auto& stream : streams_) table_.TouchSession(stream->GetClientId(), now);
}

void GuestSessions::AddStream(std::shared_ptr<GuestStream> stream) {
  EndStream(stream->GetClientId(), "the client has opened a later stream");
  if (streams_.size() == kMaxWaitingCalls) {
    return stream->End(absl::ResourceExhaustedError(
        fmt::format("the VM has {} streams, which is the limit", kMaxWaitingCalls)));
  }
  streams_.push_back(std::move(stream));
}

void GuestSessions::OnCompletion(const GuestEvent& event, ByteSpan data) {
  Session* const session = table_.FindSession(event.caller.cookie[0]);
  const uint64_t sequence = event.caller.cookie[1];
  if (session == nullptr || !session->results.IsWaiting(sequence)) return;
  table_.SetReply(*session, sequence,
                  MakeGuestReply(session->results.GetWaitingOperation(sequence),
                                 {static_cast<ResultCode>(event.code), event.value}, data));
}

TimePoint GuestSessions::ServeCalls(TimePoint now) {
  // Otherwise a waiting TAKE_PENDING would clear bits for a client that has gone.
  for (const auto& stream : streams_) stream->EndIfCancelled();
  RemoveEndedStreams(now);
  if (now >= next_touch_time_) TouchConnectedSessions(now);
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
  TimePoint deadline = kNever;
  for (const Call& waiting : calls_) {
    if (waiting.deadline > now) deadline = std::min(deadline, waiting.deadline);
    if (waiting.read_start_time > now) deadline = std::min(deadline, *waiting.read_start_time);
  }
  deadline = std::min(deadline, ServeStreams(now));
  UnconfirmedPorts& ports = table_.GetUnconfirmedPorts();
  return ports.TakeRestoredFlag() ? now : std::min(deadline, ports.GetNextDeadline(now));
}

TimePoint GuestSessions::ServeStreams(TimePoint now) {
  if (streams_.empty()) return kNever;
  GuestStream::Context context = {domain_, table_, names_, counters_, now};
  if (read_throttle_.has_value()) {
    context.max_result_bytes = kMaxMigratingResultBytes / streams_.size();
    context.read_throttle = &*read_throttle_;
  }
  TimePoint deadline = kNever;
  for (const auto& stream : streams_) deadline = std::min(deadline, stream->Serve(context));
  RemoveEndedStreams(now);
  return deadline;
}

void GuestSessions::EndSession(const v1::GuestCall& request, TimePoint now) {
  EndStream(request.client_id(), "the client has ended its session");
  if (Session* const session = table_.FindSession(request.client_id()))
    table_.ConfirmReplies(*session, std::max<uint64_t>(request.sequence(), 1) - 1, now);
  table_.EndSession(request.client_id());
}

std::optional<absl::StatusOr<v1::GuestReply>> GuestSessions::ServeCall(Call& call, TimePoint now) {
  const v1::GuestCall& request = call.request;
  if (request.operation() == v1::GuestCall::END_SESSION) {
    EndSession(request, now);
    return v1::GuestReply();
  }
  const Session* const known = table_.FindSession(request.client_id());
  if (call.is_superseded ||
      (known != nullptr && request.sequence() < known->results.GetLastSequence())) {
    return absl::AbortedError("the client has repeated this call or made a later one");
  }
  // Otherwise a waiting TAKE_PENDING would clear bits for a client that has gone.
  if (call.is_abandoned && call.is_abandoned()) return absl::AbortedError("the client has gone");
  if (request.client_id() == 0 || request.sequence() == 0) {
    return absl::InvalidArgumentError("client_id and sequence must not be 0");
  }
  const absl::StatusOr<Session*> session =
      table_.UseSession(request.client_id(), request.sequence(), now);
  if (!session.ok()) return session.status();
  const GuestResultLog& results = (*session)->results;
  if (request.sequence() <= results.GetLastSequence()) {
    if (request.sequence() <= (*session)->forgotten_sequence) return MakeForgottenReply();
    if (!results.Contains(request.sequence())) {
      return MakeUnknownOutcomeReply(
          "the call ran, but its session has ended and its reply is gone");
    }
    if (!std::exchange(call.is_started, true)) counters_.Add(Counter::kRepeatedGuestCalls);
    if (results.IsWaiting(request.sequence())) return std::nullopt;
    v1::GuestReply reply;
    results.CopyReply(request.sequence(), reply);
    return reply;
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
  table_.ConfirmReplies(session, session.results.GetLastSequence(), now);
  CUTOVER_RETURN_IF_ERROR(table_.CheckReplyCapacity(request.operation()));
  if (request.operation() != v1::GuestCall::GET_PORT &&
      request.operation() != v1::GuestCall::READ_MEMORY) {
    CUTOVER_RETURN_IF_ERROR(table_.PrepareUnaryCall(session));
  }
  if (HasRemoteField(request.operation()) && call.remote == VmId{}) {
    const absl::Status status =
        absl::NotFoundError(fmt::format("no VM is named {}", request.remote()));
    // Otherwise a delayed copy would run once a VM has the name.
    table_.AddResult(session, request.sequence(), request,
                     {GuestCallResult::Progress::kDone, MakeRefusalReply(status)}, now);
    return status;
  }
  if (read_throttle_.has_value() && !read_throttle_->AdmitCall(request, call.read_start_time, now))
    return std::nullopt;
  if (request.operation() == v1::GuestCall::TAKE_PENDING)
    table_.GetUnconfirmedPorts().RestoreExpired(request.client_id(), now);
  CUTOVER_RETURN_IF_ERROR(CheckGuestReplyMemory(domain_, request));
  if (HasRemoteField(request.operation())) names_[call.remote] = request.remote();
  const Caller caller{{request.client_id(), request.sequence()}, Caller::Kind::kApi};
  GuestCallResult result =
      ExecuteGuestCall(domain_, request, call.remote, caller, names_, now < call.deadline);
  if (result.progress == GuestCallResult::Progress::kBlocked) return std::nullopt;
  // A read of memory has no effect, and its reply is too large to carry through a cut.
  if (request.operation() == v1::GuestCall::READ_MEMORY) return std::move(result.reply);

  call.is_started = true;
  table_.AddResult(session, request.sequence(), request, result, now);
  if (result.progress == GuestCallResult::Progress::kAwaitingCompletion) return std::nullopt;
  return std::move(result.reply);
}

bool GuestSessions::IsFull() const { return calls_.size() >= kMaxWaitingCalls; }

void GuestSessions::FailCalls() {
  const absl::Status status = absl::UnavailableError("the VM has left this host");
  for (const Call& call : std::exchange(calls_, {})) call.done(status);
  for (const auto& stream : std::exchange(streams_, {})) {
    stream->SetWakeCallback(nullptr);
    stream->End(status);
  }
}

std::optional<VmId> GuestSessions::FindPeer(const std::string& name) const {
  for (const auto& [vm, peer_name] : names_) {
    const Stream* stream = domain_.GetEndpoint().FindStream(vm);
    if (peer_name == name && stream != nullptr && !stream->GetRoute().is_gone) return vm;
  }
  return std::nullopt;
}

void GuestSessions::PrepareExport() {
  if (!read_throttle_.has_value()) read_throttle_.emplace();
  TouchConnectedSessions(GetTime());
}

void GuestSessions::Export(wire::GuestSessions& output) const {
  table_.ExportEnded(output);
  for (const auto& [vm, name] : names_) {
    wire::GuestSessions::Name& entry = *output.add_names();
    entry.set_vm(static_cast<uint64_t>(vm));
    entry.set_name(name);
  }
}

void GuestSessions::Import(const wire::VmState& state) {
  table_.Import(state, GetTime());
  for (const auto& entry : state.sessions().names()) names_[VmId{entry.vm()}] = entry.name();
}

}  // namespace cutover

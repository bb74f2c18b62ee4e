#include "vm/guest_session_table.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "base/check.h"

namespace cutover {
namespace {

// Above this, expired sessions end early, since each migration carries their replies.
constexpr size_t kTargetReplyBytes = size_t{1} << 20;
// With its list node and its slot in the index.
constexpr size_t kSessionMemoryBytes = sizeof(GuestSessionTable::Session) + 64;
// The ids, counts and tags of an exported session.
constexpr size_t kEncodedSessionBytes = 35;

}  // namespace

template <typename Change>
void GuestSessionTable::ChangeResults(Session& session, const Change& change) {
  result_bytes_ -= session.results.GetMemoryBytes();
  encoded_bytes_ -= session.results.GetEncodedBytes();
  change(session.results);
  encoded_bytes_ += session.results.GetEncodedBytes();
  result_bytes_ += session.results.GetMemoryBytes();
  session.results_version = ++last_version_;
}

GuestSessionTable::Session* GuestSessionTable::FindSession(uint64_t client_id) {
  const auto found = sessions_by_client_.find(client_id);
  return found == sessions_by_client_.end() ? nullptr : &*found->second;
}

size_t GuestSessionTable::GetMemoryBytes() const {
  return (sessions_.size() * kSessionMemoryBytes) + result_bytes_ +
         unconfirmed_ports_.GetMemoryBytes() + ended_unary_sessions_.GetMemoryBytes();
}

void GuestSessionTable::TouchSession(uint64_t client_id, TimePoint now) {
  const auto found = sessions_by_client_.find(client_id);
  if (found == sessions_by_client_.end()) return;
  sessions_.splice(sessions_.end(), sessions_, found->second);
  sessions_.back().last_use_time = now;
}

absl::StatusOr<GuestSessionTable::Session*> GuestSessionTable::UseSession(uint64_t client_id,
                                                                          uint64_t sequence,
                                                                          TimePoint now) {
  if (HasSession(client_id)) {
    TouchSession(client_id, now);
    if (AreResultsAbove(kTargetReplyBytes)) EndExpiredSessions(now);
    return &sessions_.back();
  }
  EndExpiredSessions(now);
  if (sessions_.size() >= context_.options.max_guest_sessions) {
    return absl::ResourceExhaustedError(fmt::format(
        "the VM has {} client sessions, which is the limit; end unused ones with END_SESSION",
        context_.options.max_guest_sessions));
  }
  CUTOVER_RETURN_IF_ERROR(context_.memory.Charge(
      kSessionMemoryBytes + GuestResultLog::kMaxPlainResultBytes, MemoryUse::kEssential));
  Session& session = AddSession(client_id, now);
  const auto ended =
      std::find_if(ended_sessions_.rbegin(), ended_sessions_.rend(),
                   [&](const EndedSession& candidate) { return candidate.client_id == client_id; });
  const uint64_t last_unary_sequence = ended_unary_sessions_.GetLastSequence(client_id);
  session.has_unary_calls = last_unary_sequence > 0;
  if (ended != ended_sessions_.rend()) {
    session.results.SkipTo(ended->last_sequence);
  } else if (!IsMutated(context_.mutation, Mutation::kRunForgottenCalls)) {
    session.forgotten_sequence =
        std::max(last_unary_sequence, MayHaveForgotten(client_id, sequence) ? sequence : 0);
    session.results.SkipTo(session.forgotten_sequence);
  }
  return &session;
}

absl::Status GuestSessionTable::PrepareUnaryCall(Session& session) {
  if (session.has_unary_calls) return absl::OkStatus();
  CUTOVER_RETURN_IF_ERROR(
      context_.memory.Charge(EndedUnarySessions::kSessionMemoryBytes, MemoryUse::kEssential));
  session.has_unary_calls = true;
  return absl::OkStatus();
}

GuestSessionTable::Session& GuestSessionTable::AddSession(uint64_t client_id,
                                                          TimePoint last_use_time) {
  sessions_by_client_[client_id] = sessions_.insert(
      sessions_.end(),
      {.client_id = client_id, .last_use_time = last_use_time, .results_version = ++last_version_});
  return sessions_.back();
}

void GuestSessionTable::RemoveSession(uint64_t client_id) {
  const auto entry = sessions_by_client_.extract(client_id);
  if (entry.empty()) return;
  ChangeResults(*entry.mapped(), [](GuestResultLog& results) { results = {}; });
  unconfirmed_ports_.RemoveClient(client_id);
  sessions_.erase(entry.mapped());
}

bool GuestSessionTable::MayHaveForgottenClients() const {
  return ended_sessions_.size() >= context_.options.max_ended_guest_sessions;
}

// Call 1 of a forgotten client looks like that of a new one, so only the filter tells them apart.
bool GuestSessionTable::MayHaveForgotten(uint64_t client_id, uint64_t sequence) const {
  if (!MayHaveForgottenClients()) return false;
  return sequence > 1 || (sequence == 1 && expired_first_callers_.MayContain(client_id));
}

void GuestSessionTable::EndExpiredSessions(TimePoint now) {
  const ChannelOptions& options = context_.options;
  while ((sessions_.size() >= options.max_guest_sessions || AreResultsAbove(kTargetReplyBytes)) &&
         now - sessions_.front().last_use_time >= options.guest_session_retention) {
    const Session& session = sessions_.front();
    const bool is_repeatable = session.results.GetLastOperation() == v1::GuestCall::GET_PORT;
    if (session.results.GetLastSequence() == 1 && !is_repeatable)
      expired_first_callers_.Add(session.client_id);
    EndSession(session.client_id);
  }
}

void GuestSessionTable::EndSession(uint64_t client_id) {
  const Session* const session = FindSession(client_id);
  if (session == nullptr) return;
  const uint64_t last_sequence = session->results.GetLastSequence();
  if (session->has_unary_calls) ended_unary_sessions_.Add(client_id, last_sequence);
  ended_sessions_.push_back({client_id, last_sequence});
  if (ended_sessions_.size() > context_.options.max_ended_guest_sessions)
    ended_sessions_.pop_front();
  unconfirmed_ports_.Restore(client_id);
  RemoveSession(client_id);
}

absl::Status GuestSessionTable::CheckReplyCapacity(v1::GuestCall::Operation operation) const {
  if (!HasReplyData(operation)) return absl::OkStatus();
  if (result_bytes_ >= kMaxStoredReplyBytes) {
    return absl::ResourceExhaustedError(
        fmt::format("the VM stores {} bytes of replies for its clients, and the limit is {}",
                    result_bytes_, kMaxStoredReplyBytes));
  }
  return context_.memory.Charge(kPageSize, MemoryUse::kEssential);
}

bool GuestSessionTable::HasRoomForPipelining() const {
  return !AreResultsAbove(kMaxPipelinedReplyBytes) &&
         context_.memory.Charge(GuestResultLog::kMaxPlainResultBytes, MemoryUse::kState).ok();
}

void GuestSessionTable::AddResult(Session& session, uint64_t sequence, const v1::GuestCall& call,
                                  const GuestCallResult& result, TimePoint now) {
  const v1::GuestCall::Operation operation = call.operation();
  const bool is_waiting = result.progress == GuestCallResult::Progress::kAwaitingCompletion;
  ChangeResults(session, [&](GuestResultLog& results) {
    if (is_waiting) return results.AddWaitingCall(sequence, operation);
    results.AddReply(sequence, operation, result.reply);
  });
  unconfirmed_ports_.Add(session.client_id, sequence, result.reply, now);
  if (is_waiting && (operation == v1::GuestCall::CLOSE || operation == v1::GuestCall::REBIND))
    unconfirmed_ports_.Discard(call.port());
}

void GuestSessionTable::SetReply(Session& session, uint64_t sequence, const v1::GuestReply& reply) {
  ChangeResults(session, [&](GuestResultLog& results) { results.SetReply(sequence, reply); });
}

void GuestSessionTable::ConfirmReplies(Session& session, uint64_t sequence, TimePoint now) {
  unconfirmed_ports_.Confirm(session.client_id, sequence, now);
  if (!session.results.Contains(std::min(sequence, session.results.GetLastSequence()))) return;
  ChangeResults(session, [&](GuestResultLog& results) { results.Release(sequence); });
}

GuestSessionTable::Version GuestSessionTable::GetVersion(const Session& session) const {
  return {session.results_version, unconfirmed_ports_.GetVersion(session.client_id)};
}

size_t GuestSessionTable::GetEncodedBytes(const Session& session) const {
  return kEncodedSessionBytes + session.results.GetEncodedBytes() +
         unconfirmed_ports_.GetEncodedBytes(session.client_id);
}

wire::GuestSessions::Session GuestSessionTable::ExportSession(const Session& session,
                                                              TimePoint now) const {
  wire::GuestSessions::Session entry;
  entry.set_client_id(session.client_id);
  entry.set_idle_seconds((now - session.last_use_time) / 1s);
  entry.set_has_no_unary_calls(!session.has_unary_calls);
  session.results.Export(entry);
  unconfirmed_ports_.Export(entry, now);
  return entry;
}

void GuestSessionTable::ExportEnded(wire::GuestSessions& output) const {
  output.set_expired_first_callers(expired_first_callers_.GetBits());
  for (const EndedSession& session : ended_sessions_) {
    wire::GuestSessions::Session& entry = *output.add_ended();
    entry.set_client_id(session.client_id);
    entry.set_sequence(session.last_sequence);
  }
}

// The idle time stands still until FINAL, since a session that is used again with no change is
// not exported again.
void GuestSessionTable::ImportSession(const wire::GuestSessions::Session& entry, TimePoint now) {
  RemoveSession(entry.client_id());
  const Duration idle_time =
      std::min<Duration>(entry.idle_seconds() * 1s, context_.options.guest_session_retention);
  Session& session = AddSession(entry.client_id(), TimePoint() - idle_time);
  session.has_unary_calls = !entry.has_no_unary_calls();
  ChangeResults(session, [&](GuestResultLog& results) { results.Import(entry); });
  unconfirmed_ports_.Import(entry, now);
}

void GuestSessionTable::Import(const wire::VmState& state, TimePoint now) {
  for (const uint64_t client_id : state.removed_client_ids()) RemoveSession(client_id);
  for (const auto& entry : state.changed_sessions()) ImportSession(entry, now);
  ended_unary_sessions_.Import(AsBytes(state.ended_unary_sessions()));
  if (!state.is_final()) return;
  for (Session& session : sessions_) session.last_use_time += now.time_since_epoch();
  sessions_.sort([](const Session& first, const Session& second) {
    return first.last_use_time < second.last_use_time;
  });
  expired_first_callers_ = ClientFilter(state.sessions().expired_first_callers());
  for (const wire::GuestSessions::Session& entry : state.sessions().ended()) {
    ended_sessions_.push_back({entry.client_id(), entry.sequence()});
  }
}

}  // namespace cutover

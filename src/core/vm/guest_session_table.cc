#include "vm/guest_session_table.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "vm/guest_call.h"

namespace cutover {
namespace {

// Above this, expired sessions end early, since each migration carries their replies.
constexpr size_t kTargetReplyBytes = size_t{1} << 20;

size_t GetReplyBytes(const GuestSessionTable::Result& result) {
  if (!result.reply) return result.operation == v1::GuestCall::READ_GRANT ? kPageSize : 0;
  return result.reply->data().size() + (result.reply->ports_size() * sizeof(PortNumber));
}

// The entry of a session that ends with its result `index`.
wire::GuestSessions::Session EncodeResult(const GuestSessionTable::Session& session, size_t index) {
  const GuestSessionTable::Result& result = session.results[index];
  wire::GuestSessions::Session entry;
  entry.set_client_id(session.client_id);
  entry.set_sequence(session.last_sequence - (session.results.size() - 1 - index));
  entry.set_earlier_count(index);
  entry.set_operation(result.operation);
  if (result.reply.has_value()) *entry.mutable_reply() = *result.reply;
  return entry;
}

wire::GuestSessions::Session EncodeSession(const GuestSessionTable::Session& session) {
  if (session.results.empty()) {
    wire::GuestSessions::Session entry;
    entry.set_client_id(session.client_id);
    entry.set_sequence(session.last_sequence);
    return entry;
  }
  wire::GuestSessions::Session entry = EncodeResult(session, session.results.size() - 1);
  for (size_t index = 0; index < entry.earlier_count(); ++index) {
    const GuestSessionTable::Result& result = session.results[index];
    entry.mutable_earlier_waiting_operations()->push_back(
        static_cast<char>(result.reply.has_value() ? 0 : result.operation));
    if (result.reply.has_value() && result.reply->ByteSizeLong() > 0) {
      *entry.add_earlier() = EncodeResult(session, index);
    }
  }
  return entry;
}

}  // namespace

GuestSessionTable::Result* GuestSessionTable::Session::FindResult(uint64_t sequence) {
  if (sequence > last_sequence || last_sequence - sequence >= results.size()) return nullptr;
  return &results[results.size() - 1 - (last_sequence - sequence)];
}

wire::GuestSessions::Session GuestSessionTable::Session::Encode(TimePoint now) const {
  wire::GuestSessions::Session entry = EncodeSession(*this);
  entry.set_idle_seconds((now - last_use_time) / 1s);
  return entry;
}

GuestSessionTable::Session* GuestSessionTable::FindSession(uint64_t client_id) {
  const auto found = sessions_by_client_.find(client_id);
  return found == sessions_by_client_.end() ? nullptr : &*found->second;
}

absl::StatusOr<GuestSessionTable::Session*> GuestSessionTable::UseSession(uint64_t client_id,
                                                                          uint64_t sequence,
                                                                          TimePoint now) {
  if (const auto found = sessions_by_client_.find(client_id); found != sessions_by_client_.end()) {
    sessions_.splice(sessions_.end(), sessions_, found->second);
    sessions_.back().last_use_time = now;
    if (reply_bytes_ > kTargetReplyBytes) EndExpiredSessions(now);
    return &sessions_.back();
  }
  EndExpiredSessions(now);
  if (sessions_.size() >= context_.options.max_guest_sessions) {
    return absl::ResourceExhaustedError(fmt::format(
        "the VM has {} client sessions, which is the limit; end unused ones with END_SESSION",
        context_.options.max_guest_sessions));
  }
  Session& session = AddSession(client_id, now);
  const auto ended =
      std::find_if(ended_sessions_.rbegin(), ended_sessions_.rend(),
                   [&](const EndedSession& candidate) { return candidate.client_id == client_id; });
  if (ended != ended_sessions_.rend()) {
    session.last_sequence = ended->last_sequence;
  } else if (MayHaveForgotten(client_id, sequence)) {
    session.last_sequence = session.forgotten_sequence = sequence;
  }
  return &session;
}

GuestSessionTable::Session& GuestSessionTable::AddSession(uint64_t client_id,
                                                          TimePoint last_use_time) {
  sessions_by_client_[client_id] =
      sessions_.insert(sessions_.end(), {.client_id = client_id, .last_use_time = last_use_time});
  return sessions_.back();
}

// Call 1 of a forgotten client looks like that of a new one, so only the filter tells them apart.
bool GuestSessionTable::MayHaveForgotten(uint64_t client_id, uint64_t sequence) const {
  if (IsMutated(context_.mutation, Mutation::kRunForgottenCalls)) return false;
  if (ended_sessions_.size() < context_.options.max_ended_guest_sessions) return false;
  return sequence > 1 || (sequence == 1 && expired_first_callers_.MayContain(client_id));
}

void GuestSessionTable::EndExpiredSessions(TimePoint now) {
  const ChannelOptions& options = context_.options;
  while ((sessions_.size() >= options.max_guest_sessions || reply_bytes_ > kTargetReplyBytes) &&
         now - sessions_.front().last_use_time >= options.guest_session_retention) {
    const Session& session = sessions_.front();
    const bool is_repeatable =
        !session.results.empty() && session.results.back().operation == v1::GuestCall::GET_PORT;
    if (session.last_sequence == 1 && !is_repeatable) expired_first_callers_.Add(session.client_id);
    EndSession(session.client_id);
  }
}

void GuestSessionTable::EndSession(uint64_t client_id) {
  const auto entry = sessions_by_client_.extract(client_id);
  if (entry.empty()) return;
  Session& session = *entry.mapped();
  ReleaseResults(session, session.last_sequence);
  ended_sessions_.push_back({client_id, session.last_sequence});
  if (ended_sessions_.size() > context_.options.max_ended_guest_sessions)
    ended_sessions_.pop_front();
  sessions_.erase(entry.mapped());
}

absl::Status GuestSessionTable::CheckReplyCapacity(v1::GuestCall::Operation operation) const {
  if (!HasReplyData(operation) || reply_bytes_ < kMaxStoredReplyBytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("the VM stores {} bytes of replies for its clients, and the limit is {}",
                  reply_bytes_, kMaxStoredReplyBytes));
}

void GuestSessionTable::AddResult(Session& session, uint64_t sequence, Result result) {
  if (sequence != session.last_sequence + 1) ReleaseResults(session, session.last_sequence);
  session.last_sequence = sequence;
  CountResult(session, result, 1);
  session.results.push_back(std::move(result));
}

void GuestSessionTable::SetReply(Session& session, Result& result, v1::GuestReply reply) {
  CountResult(session, result, -1);
  result.reply = std::move(reply);
  CountResult(session, result, 1);
}

void GuestSessionTable::CountResult(Session& session, const Result& result, int sign) {
  const size_t size_bytes = sign * GetReplyBytes(result);
  reply_bytes_ += size_bytes;
  session.reply_bytes += size_bytes;
  if (!result.reply.has_value()) session.unfinished_count += sign;
}

void GuestSessionTable::ReleaseResults(Session& session, uint64_t sequence) {
  const uint64_t kept_count = session.last_sequence - std::min(sequence, session.last_sequence);
  while (session.results.size() > kept_count) {
    CountResult(session, session.results.front(), -1);
    session.results.pop_front();
  }
}

bool GuestSessionTable::HasEarlierResults() const {
  return std::ranges::any_of(sessions_,
                             [](const Session& session) { return session.results.size() > 1; });
}

void GuestSessionTable::VisitSessionsWithData(
    const std::function<void(const wire::GuestSessions::Session&)>& visit) const {
  if (reply_bytes_ == 0) return;
  for (const Session& session : sessions_) {
    for (size_t index = 0; session.reply_bytes > 0 && index < session.results.size(); ++index) {
      if (GetReplyBytes(session.results[index]) > 0) visit(EncodeResult(session, index));
    }
  }
}

void GuestSessionTable::ExportEnded(wire::GuestSessions& output) const {
  output.set_expired_first_callers(expired_first_callers_.GetBits());
  for (const EndedSession& session : ended_sessions_) {
    wire::GuestSessions::Session& entry = *output.add_ended();
    entry.set_client_id(session.client_id);
    entry.set_sequence(session.last_sequence);
  }
}

void GuestSessionTable::ImportEarlierResults(const wire::GuestSessions::Session& entry,
                                             Session& session) {
  const std::string& operations = entry.earlier_waiting_operations();
  if (operations.size() >= entry.sequence()) return;
  uint64_t sequence = entry.sequence() - operations.size();
  for (const char operation : operations) {
    Result result;
    if (operation != 0 && v1::GuestCall::Operation_IsValid(operation)) {
      result.operation = static_cast<v1::GuestCall::Operation>(operation);
    } else {
      result.reply.emplace();
    }
    AddResult(session, sequence++, std::move(result));
  }
  for (const wire::GuestSessions::Session& earlier : entry.earlier()) {
    if (Result* const result = session.FindResult(earlier.sequence())) {
      SetReply(session, *result, earlier.reply());
    }
  }
}

void GuestSessionTable::Import(const wire::GuestSessions& input, TimePoint now) {
  for (const wire::GuestSessions::Session& entry : input.active()) {
    if (sessions_by_client_.contains(entry.client_id())) continue;
    const Duration idle_time =
        std::min<Duration>(entry.idle_seconds() * 1s, context_.options.guest_session_retention);
    Session& session = AddSession(entry.client_id(), now - idle_time);
    ImportEarlierResults(entry, session);
    if (entry.has_reply()) {
      AddResult(session, entry.sequence(), {entry.operation(), entry.reply()});
    } else if (entry.operation() != v1::GuestCall::OPERATION_UNSPECIFIED) {
      AddResult(session, entry.sequence(), {entry.operation()});
    }
    session.last_sequence = entry.sequence();
  }
  expired_first_callers_ = ClientFilter(input.expired_first_callers());
  for (const wire::GuestSessions::Session& entry : input.ended()) {
    ended_sessions_.push_back({entry.client_id(), entry.sequence()});
  }
}

}  // namespace cutover

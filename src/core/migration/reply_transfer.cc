#include "migration/reply_transfer.h"

#include <utility>

namespace cutover {
namespace {

using Session = wire::GuestSessions::Session;

// A smaller reply takes about as much room in FINAL as the rest of its session.
constexpr uint64_t kMinExportedReplyBytes = 32;

ReplyKey GetKey(const Session& session) { return {session.client_id(), session.sequence()}; }

// Erases the client's replies that it had confirmed when `session` was exported.
template <typename Container>
void EraseConfirmed(const Session& session, Container& replies) {
  const uint64_t first_sequence = session.sequence() - session.earlier_count();
  replies.erase(replies.lower_bound({session.client_id(), 0}),
                replies.lower_bound({session.client_id(), first_sequence}));
}

}  // namespace

bool ReplySender::IsExported(const Session& session) const {
  return exported_.contains(GetKey(session));
}

uint64_t ReplySender::GetUnexportedBytes(const Session& session) const {
  const v1::GuestReply& reply = session.reply();
  const uint64_t size_bytes = reply.data().size() + (reply.ports_size() * sizeof(PortNumber));
  return size_bytes < kMinExportedReplyBytes || IsExported(session) ? 0 : size_bytes;
}

uint64_t ReplySender::GetUnexportedBytes(const GuestSessions& sessions) const {
  uint64_t size_bytes = 0;
  sessions.VisitSessions(
      [&](const Session& session) { size_bytes += GetUnexportedBytes(session); });
  return size_bytes;
}

void ReplySender::ExportChanges(const GuestSessions& sessions, wire::VmState& state) {
  sessions.VisitSessions([&](const Session& session) {
    if (GetUnexportedBytes(session) == 0) return;
    *state.add_replies() = session;
    EraseConfirmed(session, exported_);
    exported_.insert(GetKey(session));
  });
}

void ReplySender::RemoveExported(wire::VmState& state) const {
  const auto remove_reply = [this](Session& session) {
    if (!session.has_reply() || !IsExported(session)) return;
    session.clear_reply();
    session.set_is_reply_precopied(true);
  };
  for (Session& session : *state.mutable_changed_sessions()) {
    remove_reply(session);
    for (Session& earlier : *session.mutable_earlier()) remove_reply(earlier);
  }
}

bool ReplyReceiver::RestoreReply(Session& session) {
  if (!session.is_reply_precopied()) return true;
  const auto found = replies_.find(GetKey(session));
  if (found == replies_.end()) return false;
  session.clear_is_reply_precopied();
  session.mutable_reply()->Swap(&found->second);
  return true;
}

bool ReplyReceiver::Import(wire::VmState& state) {
  for (Session& session : *state.mutable_replies()) {
    EraseConfirmed(session, replies_);
    replies_[GetKey(session)].Swap(session.mutable_reply());
  }
  if (!state.is_final()) return true;
  for (Session& session : *state.mutable_sessions()->mutable_active()) {
    if (!RestoreReply(session)) return false;
    for (Session& earlier : *session.mutable_earlier()) {
      if (!RestoreReply(earlier)) return false;
    }
  }
  return true;
}

}  // namespace cutover

#include "migration/reply_transfer.h"

#include <utility>

namespace cutover {
namespace {

using Session = wire::GuestSessions::Session;

// A smaller reply takes about as much room in FINAL as the rest of its session.
constexpr uint64_t kMinExportedReplyBytes = 32;

}  // namespace

bool ReplySender::IsExported(const Session& session) const {
  const auto found = exported_sequences_.find(session.client_id());
  return found != exported_sequences_.end() && found->second == session.sequence();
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
    exported_sequences_[session.client_id()] = session.sequence();
  });
}

void ReplySender::RemoveExported(wire::VmState& final_state) const {
  for (Session& session : *final_state.mutable_sessions()->mutable_active()) {
    if (!session.has_reply() || !IsExported(session)) continue;
    session.clear_reply();
    session.set_is_reply_precopied(true);
  }
}

bool ReplyReceiver::Import(wire::VmState& state) {
  for (Session& session : *state.mutable_replies()) sessions_[session.client_id()].Swap(&session);
  if (!state.is_final()) return true;
  for (Session& session : *state.mutable_sessions()->mutable_active()) {
    if (!session.is_reply_precopied()) continue;
    const auto found = sessions_.find(session.client_id());
    if (found == sessions_.end() || found->second.sequence() != session.sequence()) return false;
    session.clear_is_reply_precopied();
    session.mutable_reply()->Swap(found->second.mutable_reply());
  }
  return true;
}

}  // namespace cutover

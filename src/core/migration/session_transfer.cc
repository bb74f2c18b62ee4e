#include "migration/session_transfer.h"

#include <algorithm>

namespace cutover {
namespace {

using Session = GuestSessionTable::Session;

// About the size of an encoded session without its large replies.
constexpr uint64_t kSessionBytes = 24;

}  // namespace

SessionSender::Version SessionSender::Version::FromSession(const Session& session) {
  return {session.last_sequence, session.results.size(), session.unfinished_count,
          session.last_use_time};
}

SessionSender::Changes SessionSender::FindChanges(const GuestSessionTable& table) const {
  Changes changes{.removed_count = exported_.size()};
  for (const Session& session : table.GetSessions()) {
    const auto found = exported_.find(session.client_id);
    if (found != exported_.end()) --changes.removed_count;
    if (found == exported_.end() || found->second != Version::FromSession(session))
      changes.sessions.push_back(&session);
  }
  return changes;
}

uint64_t SessionSender::GetUnexportedBytes(const GuestSessions& sessions) const {
  const Changes changes = FindChanges(sessions.GetTable());
  return (changes.sessions.size() * kSessionBytes) + (changes.removed_count * sizeof(uint64_t)) +
         replies_.GetUnexportedBytes(sessions);
}

void SessionSender::ExportChanges(const GuestSessions& sessions, wire::VmState& state) {
  const Changes changes = FindChanges(sessions.GetTable());
  for (const Session* session : changes.sessions) {
    *state.add_changed_sessions() = session->Encode(sessions.GetTime());
    exported_[session->client_id] = Version::FromSession(*session);
  }
  replies_.ExportChanges(sessions, state);
  replies_.RemoveExported(state);
  if (changes.removed_count == 0) return;
  for (const auto& [client_id, version] : exported_) {
    if (!sessions.GetTable().HasSession(client_id)) state.add_removed_client_ids(client_id);
  }
  // The map's order differs between runs.
  std::ranges::sort(*state.mutable_removed_client_ids());
  for (const uint64_t client_id : state.removed_client_ids()) exported_.erase(client_id);
}

bool SessionReceiver::Import(wire::VmState& state) {
  for (const uint64_t client_id : state.removed_client_ids()) sessions_.erase(client_id);
  for (auto& session : *state.mutable_changed_sessions()) {
    sessions_[session.client_id()].Swap(&session);
  }
  if (!state.is_final() || sessions_.empty()) return replies_.Import(state);
  auto& active = *state.mutable_sessions()->mutable_active();
  for (auto& [client_id, session] : sessions_) active.Add()->Swap(&session);
  sessions_.clear();
  std::stable_sort(active.pointer_begin(), active.pointer_end(),
                   [](const auto* first, const auto* second) {
                     return first->idle_seconds() > second->idle_seconds();
                   });
  return replies_.Import(state);
}

}  // namespace cutover

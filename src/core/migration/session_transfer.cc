#include "migration/session_transfer.h"

#include <algorithm>

namespace cutover {
namespace {

using Session = GuestSessionTable::Session;

// Both hosts' loops handle a state at once, so a round takes no further session after this much.
constexpr uint64_t kMaxRoundBytes = uint64_t{512} << 10;
// Each of these costs the destination an insertion into a large index.
constexpr size_t kMaxRoundEndedBytes = size_t{64} << 10;
// Fewer sessions fit FINAL, and do not show the link's rate.
constexpr uint64_t kMinLimitingBytes = uint64_t{64} << 10;
constexpr Duration kMinLimitLifetime = 1s;
// A paused drain or a stalled destination lengthens a round, so one does not show the link's rate.
constexpr size_t kRoundSampleCount = 3;

}  // namespace

SessionSender::Changes SessionSender::FindChanges(const GuestSessionTable& table) const {
  Changes changes{.removed_count = exported_.size()};
  for (const Session& session : table.GetSessions()) {
    const auto found = exported_.find(session.client_id);
    if (found != exported_.end()) --changes.removed_count;
    if (found == exported_.end() || found->second.version != table.GetVersion(session) ||
        found->second.last_use_time < session.last_use_time)
      changes.sessions.push_back(&session);
  }
  return changes;
}

uint64_t SessionSender::GetUnexportedBytes(const GuestSessions& sessions) const {
  const Changes changes = FindChanges(sessions.GetTable());
  uint64_t size_bytes =
      (changes.removed_count * sizeof(uint64_t)) +
      sessions.GetTable().GetEndedUnarySessions().GetEncodedBytes(exported_ended_count_);
  for (const Session* session : changes.sessions)
    size_bytes += sessions.GetTable().GetEncodedBytes(*session);
  return size_bytes;
}

bool SessionSender::ExportChanges(GuestSessions& sessions, wire::VmState& state) {
  sessions.PrepareExport();
  const GuestSessionTable& table = sessions.GetTable();
  const Changes changes = FindChanges(table);
  if (changes.removed_count > 0) ExportRemovals(table, state);
  const EndedUnarySessions& ended = table.GetEndedUnarySessions();
  exported_ended_count_ =
      ended.Export(exported_ended_count_, state.is_final() ? SIZE_MAX : kMaxRoundEndedBytes,
                   *state.mutable_ended_unary_sessions());
  last_export_bytes_ = 0;
  for (const Session* session : changes.sessions) {
    if (last_export_bytes_ >= kMaxRoundBytes && !state.is_final()) return false;
    last_export_bytes_ += table.GetEncodedBytes(*session);
    const wire::GuestSessions::Session& entry = *state.add_changed_sessions() =
        table.ExportSession(*session, sessions.GetTime());
    exported_[session->client_id] = {table.GetVersion(*session),
                                     entry.idle_seconds() == 0 ? kNever : session->last_use_time};
  }
  return ended.GetEncodedBytes(exported_ended_count_) == 0;
}

// The limit expires, so that it does not outlast the rounds of an attempt that has to wait.
void SessionSender::OnRoundEnded(GuestSessions& sessions, uint64_t page_bytes, Duration duration) {
  if (last_export_bytes_ < kMinLimitingBytes) return;
  const double bytes_per_second = static_cast<double>(last_export_bytes_ + page_bytes) /
                                  ToSeconds(std::max<Duration>(duration, 1us));
  round_samples_.push_back({bytes_per_second, duration});
  if (round_samples_.size() < kRoundSampleCount) return;
  const RoundSample fastest = std::ranges::max(round_samples_, {}, &RoundSample::bytes_per_second);
  round_samples_.pop_front();
  sessions.LimitReadRate(fastest.bytes_per_second / 2, kMinLimitLifetime + (2 * fastest.duration));
}

void SessionSender::ExportRemovals(const GuestSessionTable& table, wire::VmState& state) {
  for (const auto& [client_id, session] : exported_) {
    if (!table.HasSession(client_id)) state.add_removed_client_ids(client_id);
  }
  // The map's order differs between runs.
  std::ranges::sort(*state.mutable_removed_client_ids());
  for (const uint64_t client_id : state.removed_client_ids()) exported_.erase(client_id);
}

}  // namespace cutover

#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include <deque>
#include <functional>
#include <list>
#include <optional>

#include "base/clock.h"
#include "channel/channel_context.h"
#include "cutover/internal/wire.pb.h"
#include "vm/client_filter.h"

namespace cutover {

inline constexpr size_t kMaxStoredReplyBytes = size_t{16} << 20;

// What a VM remembers of its API clients' calls. It migrates with the VM. When it is full it
// refuses new work, and never drops a session that is in use (journal/guest-client.md).
class GuestSessionTable {
 public:
  struct Result {
    v1::GuestCall::Operation operation{};
    // Empty while the call waits for another VM.
    std::optional<v1::GuestReply> reply;
  };

  struct Session {
    uint64_t client_id = 0;
    // No call up to this one may run again.
    uint64_t last_sequence = 0;
    // Those of the consecutive calls that end with `last_sequence`.
    std::deque<Result> results;
    TimePoint last_use_time;
    // Calls up to this one may have run in a session that the VM has forgotten.
    uint64_t forgotten_sequence = 0;
    // Sums over `results`.
    size_t unfinished_count = 0;
    size_t reply_bytes = 0;

    // Null if the call has not started, or its result was released.
    Result* FindResult(uint64_t sequence);
    wire::GuestSessions::Session Encode(TimePoint now) const;
  };

  explicit GuestSessionTable(const ChannelContext& context) : context_(context) {}

  Session* FindSession(uint64_t client_id);
  bool HasSession(uint64_t client_id) const { return sessions_by_client_.contains(client_id); }
  const std::list<Session>& GetSessions() const { return sessions_; }

  // Finds or creates the session of a client whose calls up to `sequence` may have been sent
  // before. If they may have run in a forgotten session, they never run. ResourceExhausted if the
  // table is full.
  absl::StatusOr<Session*> UseSession(uint64_t client_id, uint64_t sequence, TimePoint now);
  void EndSession(uint64_t client_id);

  // ResourceExhausted if there is no room for the reply of `operation`.
  absl::Status CheckReplyCapacity(v1::GuestCall::Operation operation) const;
  // `sequence` must be above the session's last.
  void AddResult(Session& session, uint64_t sequence, Result result);
  void SetReply(Session& session, Result& result, v1::GuestReply reply);
  // Frees the results of the calls up to `sequence`.
  void ReleaseResults(Session& session, uint64_t sequence);
  // True if a session has more than its last result.
  bool HasEarlierResults() const;

  void VisitSessionsWithData(
      const std::function<void(const wire::GuestSessions::Session&)>& visit) const;
  // Exports all but GetSessions().
  void ExportEnded(wire::GuestSessions& output) const;
  void Import(const wire::GuestSessions& input, TimePoint now);

 private:
  struct EndedSession {
    uint64_t client_id = 0;
    uint64_t last_sequence = 0;
  };

  Session& AddSession(uint64_t client_id, TimePoint last_use_time);
  void EndExpiredSessions(TimePoint now);
  bool MayHaveForgotten(uint64_t client_id, uint64_t sequence) const;
  // Adds `result` to the sums, or with a `sign` of -1 removes it.
  void CountResult(Session& session, const Result& result, int sign);
  void ImportEarlierResults(const wire::GuestSessions::Session& entry, Session& session);

  const ChannelContext& context_;
  // Each from the least recently used to the most.
  std::list<Session> sessions_;
  std::list<EndedSession> ended_sessions_;
  absl::flat_hash_map<uint64_t, std::list<Session>::iterator> sessions_by_client_;
  ClientFilter expired_first_callers_;
  size_t reply_bytes_ = 0;
};

}  // namespace cutover

#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include <list>
#include <utility>

#include "base/clock.h"
#include "channel/channel_context.h"
#include "cutover/internal/wire.pb.h"
#include "vm/client_filter.h"
#include "vm/ended_unary_sessions.h"
#include "vm/guest_call.h"
#include "vm/guest_result_log.h"
#include "vm/unconfirmed_ports.h"

namespace cutover {

// Above this much memory in a VM's results, calls whose reply has data are refused.
inline constexpr size_t kMaxStoredReplyBytes = size_t{16} << 20;
// Above this much, in memory or when exported, a call starts only once its client has confirmed
// every earlier reply.
inline constexpr size_t kMaxPipelinedReplyBytes = kMaxStoredReplyBytes / 2;

// What a VM remembers of its API clients' calls. It migrates with the VM. When it is full it
// refuses new work, and never drops a session that is in use (journal/guest-client.md).
class GuestSessionTable {
 public:
  struct Session {
    uint64_t client_id = 0;
    GuestResultLog results;
    TimePoint last_use_time;
    // Calls up to this one may have run in a session that the VM has forgotten.
    uint64_t forgotten_sequence = 0;
    uint64_t results_version = 0;
    // It has run a CallGuest that may have had an effect.
    bool has_unary_calls = false;
  };

  // Differs after each change to a session, other than to its idle time.
  using Version = std::pair<uint64_t, uint64_t>;

  GuestSessionTable(const ChannelContext& context, PortTable& ports)
      : context_(context), unconfirmed_ports_(ports) {}

  Session* FindSession(uint64_t client_id);
  bool HasSession(uint64_t client_id) const { return sessions_by_client_.contains(client_id); }
  // False while the table knows of every client that it has had.
  bool MayHaveForgottenClients() const;
  const std::list<Session>& GetSessions() const { return sessions_; }
  UnconfirmedPorts& GetUnconfirmedPorts() { return unconfirmed_ports_; }
  const EndedUnarySessions& GetEndedUnarySessions() const { return ended_unary_sessions_; }
  size_t GetMemoryBytes() const;

  // Finds or creates the session of a client whose calls up to `sequence` may have been sent
  // before. If they may have run in a forgotten session, they never run. ResourceExhausted if the
  // table is full.
  absl::StatusOr<Session*> UseSession(uint64_t client_id, uint64_t sequence, TimePoint now);
  // Precedes each CallGuest that may have an effect. ResourceExhausted if the host has no memory to
  // remember the session after its end.
  absl::Status PrepareUnaryCall(Session& session);
  // Restarts the idle time of the client's session, if it has one.
  void TouchSession(uint64_t client_id, TimePoint now);
  // The ports that the client has not confirmed become pending again.
  void EndSession(uint64_t client_id);

  // ResourceExhausted if there is no room for the reply of `operation`.
  absl::Status CheckReplyCapacity(v1::GuestCall::Operation operation) const;
  // True if there is room for a result besides the ones that its session has.
  bool HasRoomForPipelining() const;
  // Stores the result of a call that has started. `sequence` must be above the session's last.
  void AddResult(Session& session, uint64_t sequence, const v1::GuestCall& call,
                 const GuestCallResult& result, TimePoint now);
  void SetReply(Session& session, uint64_t sequence, const v1::GuestReply& reply);
  // The client has the replies of the calls up to `sequence`.
  void ConfirmReplies(Session& session, uint64_t sequence, TimePoint now);

  Version GetVersion(const Session& session) const;
  // An upper bound of the size of ExportSession's result.
  size_t GetEncodedBytes(const Session& session) const;
  wire::GuestSessions::Session ExportSession(const Session& session, TimePoint now) const;
  // Exports all but GetSessions() and GetEndedUnarySessions().
  void ExportEnded(wire::GuestSessions& output) const;
  // Applies each state of a migration in turn. The table is usable after FINAL.
  void Import(const wire::VmState& state, TimePoint now);

 private:
  struct EndedSession {
    uint64_t client_id = 0;
    uint64_t last_sequence = 0;
  };

  Session& AddSession(uint64_t client_id, TimePoint last_use_time);
  void RemoveSession(uint64_t client_id);
  bool AreResultsAbove(size_t size_bytes) const {
    return result_bytes_ > size_bytes || encoded_bytes_ > size_bytes;
  }
  void EndExpiredSessions(TimePoint now);
  bool MayHaveForgotten(uint64_t client_id, uint64_t sequence) const;
  // Calls `change(session.results)`, and keeps the sums and the session's version current.
  template <typename Change>
  void ChangeResults(Session& session, const Change& change);
  void ImportSession(const wire::GuestSessions::Session& entry, TimePoint now);

  const ChannelContext& context_;
  // Each from the least recently used to the most.
  std::list<Session> sessions_;
  std::list<EndedSession> ended_sessions_;
  absl::flat_hash_map<uint64_t, std::list<Session>::iterator> sessions_by_client_;
  EndedUnarySessions ended_unary_sessions_;
  ClientFilter expired_first_callers_;
  UnconfirmedPorts unconfirmed_ports_;
  // Sums over the sessions' results: in memory, and when exported.
  size_t result_bytes_ = 0;
  size_t encoded_bytes_ = 0;
  uint64_t last_version_ = 0;
};

}  // namespace cutover

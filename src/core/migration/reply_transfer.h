#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <utility>

#include "vm/guest_sessions.h"

// A VM keeps each API client's unconfirmed replies, which can exceed FINAL's budget. A reply
// never changes, so the rounds carry the large ones and FINAL only names them.
namespace cutover {

// A client id and the sequence of one of its calls.
using ReplyKey = std::pair<uint64_t, uint64_t>;

class ReplySender {
 public:
  uint64_t GetUnexportedBytes(const GuestSessions& sessions) const;
  // Adds to a round's `state` the large replies that no earlier round has carried.
  void ExportChanges(const GuestSessions& sessions, wire::VmState& state);
  // Removes from FINAL the replies that a round has carried.
  void RemoveExported(wire::VmState& final_state) const;

 private:
  bool IsExported(const wire::GuestSessions::Session& session) const;
  // 0 if the session's reply is small or exported.
  uint64_t GetUnexportedBytes(const wire::GuestSessions::Session& session) const;

  std::set<ReplyKey> exported_;
};

class ReplyReceiver {
 public:
  // Takes the replies out of a round's `state`, and puts them into FINAL's. Returns false if FINAL
  // names a reply that no round has carried.
  bool Import(wire::VmState& state);

 private:
  bool RestoreReply(wire::GuestSessions::Session& session);

  std::map<ReplyKey, v1::GuestReply> replies_;
};

}  // namespace cutover

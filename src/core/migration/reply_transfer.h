#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <utility>

#include "vm/guest_sessions.h"

// A VM keeps each API client's unconfirmed replies, which can exceed FINAL's budget. A reply
// never changes, so each large one is sent once, and its session only names it.
namespace cutover {

// A client id and the sequence of one of its calls.
using ReplyKey = std::pair<uint64_t, uint64_t>;

class ReplySender {
 public:
  uint64_t GetUnexportedBytes(const GuestSessions& sessions) const;
  // Adds to `state` the large replies that no earlier one has carried.
  void ExportChanges(const GuestSessions& sessions, wire::VmState& state);
  // Removes the exported replies from the changed sessions of `state`.
  void RemoveExported(wire::VmState& state) const;

 private:
  bool IsExported(const wire::GuestSessions::Session& session) const;
  // 0 if the session's reply is small or exported.
  uint64_t GetUnexportedBytes(const wire::GuestSessions::Session& session) const;

  std::set<ReplyKey> exported_;
};

class ReplyReceiver {
 public:
  // Takes the replies out of `state`, and puts them into FINAL's sessions. Returns false if one of
  // those names a reply that has not arrived.
  bool Import(wire::VmState& state);

 private:
  bool RestoreReply(wire::GuestSessions::Session& session);

  std::map<ReplyKey, v1::GuestReply> replies_;
};

}  // namespace cutover

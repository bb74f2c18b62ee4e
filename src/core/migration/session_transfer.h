#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <vector>

#include "migration/reply_transfer.h"
#include "vm/guest_sessions.h"

// A VM keeps each API client's session, and together they can exceed FINAL's budget.
// So each VmState carries only the sessions that have changed since the previous one.
namespace cutover {

class SessionSender {
 public:
  uint64_t GetUnexportedBytes(const GuestSessions& sessions) const;
  void ExportChanges(const GuestSessions& sessions, wire::VmState& state);

 private:
  struct Version {
    static Version FromSession(const GuestSessionTable::Session& session);
    bool operator==(const Version&) const = default;

    uint64_t sequence = 0;
    size_t result_count = 0;
    size_t unfinished_count = 0;
    TimePoint last_use_time;
  };

  struct Changes {
    std::vector<const GuestSessionTable::Session*> sessions;
    size_t removed_count = 0;
  };

  Changes FindChanges(const GuestSessionTable& table) const;

  ReplySender replies_;
  // By client id.
  absl::flat_hash_map<uint64_t, Version> exported_;
};

class SessionReceiver {
 public:
  // Takes the changes out of `state`, and gives FINAL the whole table. Returns false if `state` is
  // malformed.
  bool Import(wire::VmState& state);

 private:
  ReplyReceiver replies_;
  // By client id.
  std::map<uint64_t, wire::GuestSessions::Session> sessions_;
};

}  // namespace cutover

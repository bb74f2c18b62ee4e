#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <vector>

#include "vm/guest_sessions.h"

// A VM keeps each API client's session, and together they can exceed FINAL's budget.
// So each VmState carries only the sessions that have changed since the previous one.
namespace cutover {

class SessionSender {
 public:
  uint64_t GetUnexportedBytes(const GuestSessions& sessions) const;
  // FINAL takes every change, and another state a bounded part. Returns false if some remain.
  bool ExportChanges(GuestSessions& sessions, wire::VmState& state);
  // The round of the last export has also carried `page_bytes`. After several rounds with many
  // sessions, their clients' reads are limited to half of the fastest one's rate.
  void OnRoundEnded(GuestSessions& sessions, uint64_t page_bytes, Duration duration);

 private:
  struct ExportedSession {
    GuestSessionTable::Version version;
    // kNever if it was exported with no idle time, which a later use does not change.
    TimePoint last_use_time;
  };

  struct Changes {
    std::vector<const GuestSessionTable::Session*> sessions;
    size_t removed_count = 0;
  };

  struct RoundSample {
    double bytes_per_second;
    Duration duration;
  };

  Changes FindChanges(const GuestSessionTable& table) const;
  void ExportRemovals(const GuestSessionTable& table, wire::VmState& state);

  // By client id.
  absl::flat_hash_map<uint64_t, ExportedSession> exported_;
  size_t exported_ended_count_ = 0;
  uint64_t last_export_bytes_ = 0;
  // Of the latest rounds with many sessions.
  std::deque<RoundSample> round_samples_;
};

}  // namespace cutover

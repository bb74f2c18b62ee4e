#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <functional>
#include <optional>

#include "base/clock.h"
#include "directory/schema.h"

namespace cutover {

// Keeps a starting daemon from trusting a directory that was restored and is not yet repaired. Its
// registration would fence an incarnation that still runs, or show the VMs that left an earlier one
// as lost. One guard serves all of a daemon's tries. journal/directory-restore.md has the argument.
class RegistrationGuard {
 public:
  using DeathProof = std::function<bool(const records::HostRecord&)>;

  // `may_have_namesake` is true if a restore may have erased an incarnation on another machine. A
  // missing or fenced record then proves nothing until that incarnation has had the time to repair
  // it.
  RegistrationGuard(DeathProof is_proved_dead, TimePoint now, bool may_have_namesake = false);

  // `entry` was just read at the host's key. `local_incarnation` is the highest incarnation of the
  // host that runs on this machine, or 0. FailedPrecondition means that the daemon must try again.
  absl::Status CheckEntry(const std::optional<KeyValue>& entry, uint64_t local_incarnation,
                          TimePoint now);

 private:
  DeathProof is_proved_dead_;
  bool must_wait_without_record_;
  // The highest incarnation that any entry has shown.
  HostView latest_predecessor_;
  TimePoint last_answer_time_;
  TimePoint repair_end_time_;
};

}  // namespace cutover

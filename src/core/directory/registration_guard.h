#pragma once

#include <absl/status/statusor.h>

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
  // Returns a time since which the directory has run without a restore.
  using StartTimeReader = std::function<absl::StatusOr<TimePoint>()>;

  // `read_directory_start_time` may be null if no other machine can run an incarnation.
  RegistrationGuard(DeathProof is_proved_dead, TimePoint now,
                    StartTimeReader read_directory_start_time = nullptr);

  // `entry` was just read at the host's key. `local_incarnation` is the highest incarnation of the
  // host that runs on this machine, or 0. FailedPrecondition means that the daemon must try again.
  absl::Status CheckEntry(const std::optional<KeyValue>& entry, uint64_t local_incarnation,
                          TimePoint now);

 private:
  DeathProof is_proved_dead_;
  StartTimeReader read_directory_start_time_;
  // The highest incarnation that any entry has shown.
  HostView latest_predecessor_;
  TimePoint last_answer_time_;
  TimePoint repair_end_time_;
};

}  // namespace cutover

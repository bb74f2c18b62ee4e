#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <utility>

#include "base/clock.h"
#include "directory/records/schema.h"

namespace cutover {

// Keeps a starting daemon from fencing, by its registration, a live incarnation that a restored
// directory does not show yet. One guard serves all of a daemon's tries.
// journal/directory-generations.md has the argument.
class RegistrationGuard {
 public:
  using DeathProof = std::function<bool(const records::HostRecord&)>;

  explicit RegistrationGuard(DeathProof is_proved_dead)
      : is_proved_dead_(std::move(is_proved_dead)) {}

  // `entry` was just read at the host's key, under `attachment`. `local_incarnation` is the highest
  // incarnation of the host that runs on this machine, or 0. FailedPrecondition means that the
  // daemon must try again.
  absl::Status CheckEntry(const std::optional<KeyValue>& entry, uint64_t local_incarnation,
                          const Attachment& attachment, TimePoint now);

 private:
  DeathProof is_proved_dead_;
  // The highest incarnation that any entry has shown.
  HostView latest_predecessor_;
};

}  // namespace cutover

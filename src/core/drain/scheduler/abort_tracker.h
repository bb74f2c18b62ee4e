#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/clock.h"
#include "base/ids.h"

namespace cutover {

// What one source has learned from its aborted attempts: which destinations to avoid, and whether
// to stop. It belongs to the host's thread.
class AbortTracker {
 public:
  void RecordAbort(const HostRef& destination, TimePoint now);
  void RecordCompletion(const HostRef& destination);

  // True for a while after an abort toward this incarnation, and for longer each time that an
  // attempt toward it aborts again.
  bool ShouldAvoid(const HostRef& destination, TimePoint now) const;

  // True after `max_aborts` aborts, with no completion between them, that span `window`. Aborts
  // within one second count as one, since a dead destination aborts every attempt in flight.
  bool IsAbortLimitReached(uint32_t max_aborts, Duration window) const;

  uint32_t GetAbortCount() const { return abort_count_; }
  void ResetAbortCount() { abort_count_ = 0; }

 private:
  struct Penalty {
    uint64_t incarnation = 0;
    Duration duration{};
    TimePoint end;
  };

  std::map<std::string, Penalty> penalties_;
  uint32_t abort_count_ = 0;
  TimePoint first_abort_time_;
  TimePoint last_abort_time_;
};

}  // namespace cutover

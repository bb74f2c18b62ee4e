#pragma once

#include <string>

#include "migration/attempt.h"

namespace cutover {

// When each phase of an attempt began on its source; kNever until it has.
struct AttemptTimeline {
  TimePoint start;
  TimePoint precopy = kNever;
  TimePoint prepared = kNever;
  TimePoint pause = kNever;
  TimePoint seal = kNever;
  // When READY arrived, or the source stopped waiting for it.
  TimePoint final_end = kNever;
  // When the guest could do I/O again, on either side.
  TimePoint gate = kNever;
  // When the source read `settled`. It stands in for a `gate` that the destination never reports.
  TimePoint settlement = kNever;
  // Of the pauses that ended before the seal.
  Duration longest_ended_pause{};

  void EndPause(TimePoint now);
  // The destination reports at `now` that its gate opened `gate_delay` after FINAL arrived.
  void SetGateDelay(Duration gate_delay, Duration round_trip, TimePoint now);
  Duration GetLongestPause(TimePoint now) const;

  // Fills in the attempt's identity and its time per phase, as it ends.
  void Summarize(const Attempt& attempt, v1::AttemptSummary& summary) const;
};

}  // namespace cutover

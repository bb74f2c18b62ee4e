#include "migration/attempt_timeline.h"

#include <algorithm>

namespace cutover {

void AttemptTimeline::EndPause(TimePoint now) {
  longest_ended_pause = std::max(longest_ended_pause, now - pause);
  pause = kNever;
}

void AttemptTimeline::SetGateDelay(Duration gate_delay, Duration round_trip, TimePoint now) {
  // Each is an upper bound on FINAL's way there and an answer's way back.
  const Duration exchange = std::max(std::min(final_end, now - gate_delay), seal) - seal;
  gate = seal + exchange - std::min(exchange, round_trip) / 2 + gate_delay;
}

Duration AttemptTimeline::GetLongestPause(TimePoint now) const {
  const TimePoint end = gate == kNever ? settlement : gate;
  return std::max(longest_ended_pause, std::min(end, now) - std::min(pause, now));
}

void AttemptTimeline::Summarize(const Attempt& attempt, v1::AttemptSummary& summary) const {
  summary.set_vm_id(attempt.GetSpec().id());
  summary.set_vm_name(attempt.GetSpec().name());
  summary.set_epoch(attempt.GetId().epoch);
  summary.set_source(attempt.GetSource().name);
  summary.set_destination(attempt.GetDestination().name);
  const TimePoint now = attempt.GetContext().timers.Now();
  const auto measure = [&](TimePoint from, TimePoint until) {
    return ToMicroseconds(std::min(until, now) - std::min(from, now));
  };
  summary.set_queued_us(measure(start, precopy));
  summary.set_precopy_us(measure(precopy, prepared));
  summary.set_prepared_us(measure(prepared, pause));
  summary.set_paused_us(measure(pause, seal));
  summary.set_handoff_us(measure(seal, now));
}

}  // namespace cutover

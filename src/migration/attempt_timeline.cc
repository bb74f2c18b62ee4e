#include "migration/attempt_timeline.h"

#include <algorithm>

namespace cutover {

void AttemptTimeline::EndPause(TimePoint now) {
  longest_ended_pause = std::max(longest_ended_pause, now - pause);
  pause = kNever;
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

uint64_t ToMicroseconds(Duration duration) {
  return std::chrono::ceil<std::chrono::microseconds>(duration).count();
}

}  // namespace cutover

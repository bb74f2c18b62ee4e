#include "drain/scheduler/abort_tracker.h"

#include <algorithm>

namespace cutover {
namespace {

// Longer than the silence timeout, which is what each further try at a dead destination costs.
constexpr Duration kFirstPenalty = 5s;
constexpr Duration kMaxPenalty = 60s;
constexpr Duration kBurstDuration = 1s;

}  // namespace

void AbortTracker::RecordAbort(const HostRef& destination, TimePoint now) {
  if (abort_count_ == 0) first_abort_time_ = now;
  if (abort_count_ == 0 || now - last_abort_time_ >= kBurstDuration) {
    ++abort_count_;
    last_abort_time_ = now;
  }

  // The attempts that were in flight together count as one failure of the destination.
  if (ShouldAvoid(destination, now)) return;
  Penalty& penalty = penalties_[destination.name];
  if (penalty.incarnation != destination.incarnation) penalty = {destination.incarnation};
  penalty.duration = std::clamp(2 * penalty.duration, kFirstPenalty, kMaxPenalty);
  penalty.end = now + penalty.duration;
}

void AbortTracker::RecordCompletion(const HostRef& destination) {
  abort_count_ = 0;
  penalties_.erase(destination.name);
}

bool AbortTracker::ShouldAvoid(const HostRef& destination, TimePoint now) const {
  const auto penalty = penalties_.find(destination.name);
  return penalty != penalties_.end() && penalty->second.incarnation == destination.incarnation &&
         now < penalty->second.end;
}

bool AbortTracker::IsAbortLimitReached(uint32_t max_aborts, Duration window) const {
  return max_aborts != 0 && abort_count_ >= max_aborts &&
         last_abort_time_ - first_abort_time_ >= window;
}

}  // namespace cutover

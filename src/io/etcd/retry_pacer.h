#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"
#include "base/random.h"

namespace cutover {

// Limits one process's retries while no member answers, however many calls are waiting: the
// interval between them grows with the silence. Without it, a fleet's retries keep an overloaded
// etcd overloaded (journal/etcd-failover.md).
class RetryPacer {
 public:
  static constexpr Duration kUnpacedSilence = 200ms;
  static constexpr Duration kMaxInterval = 5s;
  static constexpr Duration kMaxPause = 15s;

  explicit RetryPacer(uint64_t seed) : random_(seed) {}

  void OnCall(TimePoint now) { silent_since_ = std::min(silent_since_, now); }

  void OnAnswer() {
    silent_since_ = kNever;
    next_retry_time_ = pause_end_ = {};
  }

  // A call has timed out in the queue of a member that works. That member will still apply it, and
  // an election does not shorten the queue, so AllowNextRetry does not end this pause.
  void OnOverload(TimePoint now) {
    if (now >= pause_end_) pause_end_ = now + Duration(random_.DrawBelow(kMaxPause.count()));
  }

  // For when the last call cost etcd nothing, or was lost to a fault that is now over.
  void AllowNextRetry() { next_retry_time_ = {}; }

  // Returns true, and starts the next interval, if a retry may be sent now.
  bool AdmitRetry(TimePoint now) {
    if (now < pause_end_) return false;
    if (silent_since_ > now - kUnpacedSilence) return true;
    if (now < next_retry_time_) return false;
    const Duration half = std::min(now - silent_since_, kMaxInterval) / 2;
    next_retry_time_ = now + half + Duration(random_.DrawBelow(half.count()));
    return true;
  }

 private:
  Random random_;
  TimePoint silent_since_ = kNever;
  TimePoint next_retry_time_;
  TimePoint pause_end_;
};

}  // namespace cutover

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

  explicit RetryPacer(uint64_t seed) : random_(seed) {}

  void OnCall(TimePoint now) { silent_since_ = std::min(silent_since_, now); }

  void OnAnswer() {
    silent_since_ = kNever;
    next_retry_time_ = {};
  }

  // For when the last call cost etcd nothing, or was lost to a fault that is now over.
  void AllowNextRetry() { next_retry_time_ = {}; }

  // Returns true, and starts the next interval, if a retry may be sent now.
  bool AdmitRetry(TimePoint now) {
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
};

}  // namespace cutover

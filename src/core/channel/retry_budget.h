#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/clock.h"
#include "base/random.h"

namespace cutover {

// Divides a fixed rate of retries among all unanswered requests (journal/retry-collapse.md). While
// they are few, each keeps its own short interval. Otherwise each interval doubles, with jitter,
// until the request uses no more than its share.
class RetryBudget {
 public:
  static constexpr int64_t kRetriesPerSecond = 500;
  // Bounds the recovery after an overload, at the price of exceeding the rate.
  static constexpr Duration kMaxInterval = 1500ms;

  // `seed` drives the jitter, and should differ between hosts.
  explicit RetryBudget(uint64_t seed) : seed_(seed) {}

  void SetRequestCount(size_t request_count) {
    fair_interval_ = std::min(
        Duration(1s) * static_cast<int64_t>(request_count) / kRetriesPerSecond, kMaxInterval);
  }
  Duration GetFairInterval() const { return fair_interval_; }

  // When to repeat a request. The result is at least `min_interval` after `last_send_time`.
  TimePoint GetRetryTime(TimePoint first_send_time, TimePoint last_send_time,
                         Duration min_interval) const {
    const Duration backoff = std::min(last_send_time - first_send_time, fair_interval_);
    if (backoff <= min_interval) return last_send_time + min_interval;
    Random random(CombineSeeds(seed_, last_send_time.time_since_epoch().count()));
    const Duration jitter(random.DrawBelow(backoff.count() / 4));
    return last_send_time + std::max(min_interval, backoff - jitter);
  }

 private:
  uint64_t seed_;
  Duration fair_interval_{};
};

}  // namespace cutover

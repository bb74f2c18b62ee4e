#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace cutover {

// What a flush interval depends on.
struct FlushConditions {
  // How many links the host has just heard from.
  uint32_t active_link_count = 0;
  Duration round_trip{};
  Duration run_queue_delay{};
  bool is_saturated = false;
};

// Chooses when a host next sends its ordinary frames. The data path's cost is per packet and per
// wake-up, so flushes are limited to one per interval, by a token bucket. A host below that rate
// never waits (journal/batch-interval.md).
class BatchPolicy {
 public:
  // False while frames are sent, and packets read, as they come.
  bool IsBatching() const { return is_batching_; }
  TimePoint GetNextFlushTime() const { return is_batching_ ? next_flush_time_ : TimePoint(); }
  // True if the interval is so long that the loop gains little by preempting others, or by reading
  // twice. Where many loops share few cores, that would only take the others' time.
  bool IsIntervalLong() const { return interval_ > kMaxShortInterval; }

  // `now` is the end of the flush.
  void OnFlush(TimePoint now, const FlushConditions& conditions) {
    const Duration interval = interval_ = GetFlushInterval(conditions);
    // Each wake-up is a little late. Tokens for that would soon be spent on many small packets.
    const bool stays_empty = is_batching_ && interval >= kBaseInterval;
    bucket_empty_time_ =
        std::clamp(bucket_empty_time_, now - (stays_empty ? Duration() : kBurst), now) + interval;
    // Each change of mode costs system calls, so batching ends only with tokens to spare.
    is_batching_ = bucket_empty_time_ > now - (is_batching_ ? kBurst / 2 : Duration());
    // An operation spans three intervals, so their waits for a core would add up.
    const Duration lateness = std::clamp(now - next_flush_time_, Duration(), interval / 2);
    next_flush_time_ = now + interval - (stays_empty && IsIntervalLong() ? lateness : Duration());
  }

  static Duration GetFlushInterval(const FlushConditions& conditions) {
    const Duration affordable_interval =
        std::clamp(std::max(conditions.round_trip / kRoundTripDivisor,
                            conditions.run_queue_delay * kRunQueueDelayFactor),
                   kBaseInterval, kMaxInterval);
    // A flush sends a packet on each link. With few links it is too cheap to be worth a long wait,
    // and a lone exchange has nothing to coalesce with.
    const uint32_t other_link_count = std::max(conditions.active_link_count, 1U) - 1;
    const Duration link_interval =
        kMaxIntervalPerLink + (conditions.run_queue_delay * kRunQueueDelaysPerLink);
    return std::max(std::min(affordable_interval, other_link_count * link_interval),
                    conditions.is_saturated ? kSaturatedInterval : Duration());
  }

 private:
  static constexpr Duration kBaseInterval = 160us;
  static constexpr int kRoundTripDivisor = 12;
  static constexpr int kRunQueueDelayFactor = 12;
  static constexpr Duration kMaxIntervalPerLink = 80us;
  static constexpr int kRunQueueDelaysPerLink = 4;
  static constexpr Duration kMaxShortInterval = 1ms;
  // Behind a backlog, an operation waits for the CPU time that flushes take and not for the batch.
  static constexpr Duration kSaturatedInterval = 500us;
  static constexpr Duration kMaxInterval = 5ms;
  static constexpr Duration kBurst = 2ms;

  Duration interval_{};
  TimePoint bucket_empty_time_;
  TimePoint next_flush_time_;
  bool is_batching_ = false;
};

}  // namespace cutover

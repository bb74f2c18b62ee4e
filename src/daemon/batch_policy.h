#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace cutover {

// Chooses when a host next sends its ordinary frames. The cost of the data path is per packet and
// not per operation, so each flush is charged an interval: a multiple of what it took, or more
// where cores are short or the network is slow. A host whose flushes are further apart than their
// charges never waits (journal/batching.md).
class BatchPolicy {
 public:
  // False while frames are sent, and packets read, as they come.
  bool IsBatching() const { return is_batching_; }
  TimePoint GetNextFlush() const { return is_batching_ ? next_flush_ : TimePoint(); }
  // True if sleeps end about on time, so no other thread is waiting for this one's core.
  bool HasIdleCores() const { return wake_delay_ <= kIdleWakeDelay; }

  // `round_trip` is the host's typical one, or zero if the flush had nothing to send.
  void OnFlush(TimePoint start, TimePoint end, Duration round_trip, bool is_saturated) {
    flush_cost_ += (LimitOutlier(end - start, flush_cost_) - flush_cost_) / 8;
    Duration charge = std::max(flush_cost_ * kCostFactor, wake_charge_);
    if (is_saturated) {
      charge =
          std::max(charge, std::min(flush_cost_ * kSaturatedCostFactor, kMaxSaturatedInterval));
    }
    if (round_trip > Duration::zero()) {
      charge = std::max({charge, round_trip * kRoundTripPercent / 100,
                         (wake_delay_ - kIdleWakeDelay) * kContentionFactor});
    }
    // Each wake-up is a little late. Credit for that would soon be spent on many small packets.
    if (is_batching_ && charge >= kMinInterval) paid_until_ = std::max(paid_until_, start);
    paid_until_ = std::min(std::max(paid_until_, start - kBurst) + charge, start + kMaxInterval);
    // Each change of mode costs system calls, so batching ends only with credit to spare.
    is_batching_ = paid_until_ > (is_batching_ ? start - kBurst / 2 : start);
    next_flush_ = start + std::clamp(charge, kMinInterval, kMaxInterval);
  }

  // A host that reads packets as they come makes their senders pay for its wake-ups, which costs a
  // sender with many such peers more than the packets do (journal/stall-tail.md).
  void SetActiveLinkCount(uint32_t count) {
    wake_charge_ = std::min(count * kWakeChargePerLink, kMaxWakeCharge);
  }

  // `delay` is how long after its deadline a sleep ended.
  void OnWake(Duration delay) {
    wake_delay_ += (LimitOutlier(delay, 4 * wake_delay_) - wake_delay_) / 32;
  }

 private:
  static constexpr int kCostFactor = 2;
  // Behind a backlog, an operation waits for the CPU time that flushes take and not for the batch.
  static constexpr int kSaturatedCostFactor = 16;
  static constexpr Duration kMaxSaturatedInterval = 1ms;
  static constexpr int kRoundTripPercent = 15;
  static constexpr int kContentionFactor = 15;
  // What it takes to wake an idle core.
  static constexpr Duration kIdleWakeDelay = 100us;
  static constexpr Duration kWakeChargePerLink = 10us;
  static constexpr Duration kMaxWakeCharge = 180us;
  static constexpr Duration kBurst = 2ms;
  // A shorter sleep costs more than it saves.
  static constexpr Duration kMinInterval = 100us;
  static constexpr Duration kMaxInterval = 5ms;

  // One outlier, such as a pause of the process, must not set the interval for long.
  static Duration LimitOutlier(Duration sample, Duration average) {
    return std::min(sample, 2 * average + 100us);
  }

  Duration flush_cost_{};
  Duration wake_delay_{};
  Duration wake_charge_{};
  TimePoint paid_until_;
  TimePoint next_flush_;
  bool is_batching_ = false;
};

}  // namespace cutover

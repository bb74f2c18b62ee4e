#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"
#include "daemon/core_wait_estimator.h"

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
  // True while the loop should wait its turn for a core. Where many loops share few cores, one that
  // is preempted in the middle of its batch may not run again for several intervals.
  bool AreCoresShort() const { return are_cores_short_; }

  // True if replies have probably arrived during the last flush. They would
  // otherwise wait for a third interval (journal/stall-tail.md).
  bool ShouldReadAfterFlush() const {
    return is_batching_ && !are_cores_short_ && last_flush_cost_ > kLongFlush;
  }

  // `round_trip` is the host's typical one, or zero if the flush had nothing to send.
  // `core_wait` is a CoreWaitEstimator's.
  void OnFlush(TimePoint start, TimePoint end, Duration round_trip, Duration core_wait,
               bool is_saturated) {
    const Duration lateness = is_batching_ ? start - next_flush_ : Duration::zero();
    last_flush_cost_ = end - start;
    flush_cost_ += (LimitOutlier(last_flush_cost_, flush_cost_) - flush_cost_) / 8;
    Duration charge = std::max(flush_cost_ * kCostPercent / 100, wake_charge_);
    if (is_saturated) {
      charge =
          std::max(charge, std::min(flush_cost_ * kSaturatedCostFactor, kMaxSaturatedInterval));
    }
    charge = std::max(charge, round_trip * kRoundTripPercent / 100);
    // After an empty flush, only a host with many peers can expect to be woken again soon.
    if (round_trip > Duration::zero() || wake_charge_ >= kMinInterval) {
      charge = std::max(charge, ChargeCoreWait(core_wait));
    }
    // Each wake-up is a little late. Credit for that would soon be spent on many small packets.
    if (is_batching_ && charge >= kMinInterval) paid_until_ = std::max(paid_until_, start);
    paid_until_ = std::min(std::max(paid_until_, start - kBurst) + charge, start + kMaxInterval);
    // Each change of mode costs system calls, so batching ends only with credit to spare.
    is_batching_ = paid_until_ > (is_batching_ ? start - kBurst / 2 : start);
    are_cores_short_ = is_batching_ && core_wait >= kShortageWait / (are_cores_short_ ? 2 : 1);
    const Duration interval = std::clamp(charge, kMinInterval, kMaxInterval);
    next_flush_ = start + interval;
    // An operation spans three intervals, so their waits for a core would add up.
    if (are_cores_short_ && !is_saturated) next_flush_ -= std::min(lateness, interval / 2);
  }

  // A host that reads packets as they come makes their senders pay for its wake-ups, which costs a
  // sender with many such peers more than the packets do (journal/stall-tail.md).
  void SetActiveLinkCount(uint32_t count) {
    wake_charge_ = std::min(count * kWakeChargePerLink, kMaxWakeCharge);
  }

 private:
  static constexpr int kCostPercent = 150;
  static constexpr Duration kLongFlush = 80us;
  // Behind a backlog, an operation waits for the CPU time that flushes take and not for the batch.
  static constexpr int kSaturatedCostFactor = 16;
  static constexpr Duration kMaxSaturatedInterval = 1ms;
  static constexpr int kRoundTripPercent = 15;
  // Cores count as short from this wait for one, until it falls to half.
  static constexpr Duration kShortageWait = 90us;
  // The charge for that wait rises steeply up to kSteepWaitLimit, and then slowly. The estimate is
  // noisy, and the host with the longest interval sets the latency of all its peers.
  static constexpr Duration kSteepWaitLimit = 170us;
  static constexpr int kSteepWaitFactor = 15;
  static constexpr int kExcessWaitFactor = 5;
  static constexpr Duration kWakeChargePerLink = 10us;
  static constexpr Duration kMaxWakeCharge = 180us;
  static constexpr Duration kBurst = 2ms;
  // A shorter sleep costs more than it saves.
  static constexpr Duration kMinInterval = 100us;
  static constexpr Duration kMaxInterval = 5ms;

  static Duration ChargeCoreWait(Duration wait) {
    const Duration excess = std::max(wait - kSteepWaitLimit, Duration::zero());
    return (wait - excess) * kSteepWaitFactor + excess * kExcessWaitFactor;
  }

  Duration flush_cost_{};
  Duration last_flush_cost_{};
  Duration wake_charge_{};
  TimePoint paid_until_;
  TimePoint next_flush_;
  bool is_batching_ = false;
  bool are_cores_short_ = false;
};

}  // namespace cutover

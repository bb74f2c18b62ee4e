#pragma once

#include <algorithm>

#include "base/clock.h"
#include "channel/channel_options.h"
#include "channel/congestion_window.h"

namespace cutover {

// Spaces a link's packets while its pongs show a queue or ask for it. A host with a thousand peers
// can be overloaded by packets that are too small to fill any congestion window, and no sender's
// own budget bounds their sum. Fewer packets carry the same operations (journal/retry-collapse.md).
class PacketPacer {
 public:
  void OnPong(Duration round_trip, TimePoint now, const ChannelOptions& options,
              Duration requested_interval = {}) {
    // A pong that waited out a pause of either host says nothing of the next round trip.
    expiry_time_ = now + std::min(round_trip, CongestionWindow::kLimitLifetime) +
                   CongestionWindow::kLimitLifetime;
    base_round_trip_ = std::min(base_round_trip_, round_trip);
    const Duration excess = round_trip - base_round_trip_ - QueueDetector::kMaxQueueDelay;
    interval_ = std::min(std::max(excess / kPacketsPerQueueDelay, requested_interval),
                         kMaxIntervalTimeouts * options.max_retransmit_timeout);
  }
  void OnPacketSent(TimePoint now) {
    last_send_time_ = now;
    // A link that carries only control messages sends no ping that would renew the interval.
    if (now > expiry_time_) interval_ = {};
  }

  bool IsPacing() const { return interval_ > Duration::zero(); }
  TimePoint GetNextSendTime(Duration min_interval = {}) const {
    return last_send_time_ + std::max(interval_, min_interval);
  }

 private:
  // A round trip includes the intervals of both hosts, so this must exceed 2 for them to decay.
  static constexpr int kPacketsPerQueueDelay = 4;
  // Keeps the first operation after an overload within the bound of 200 ms.
  static constexpr int kMaxIntervalTimeouts = 4;

  Duration interval_{};
  TimePoint last_send_time_{};
  TimePoint expiry_time_{};
  Duration base_round_trip_ = Duration::max();
};

}  // namespace cutover

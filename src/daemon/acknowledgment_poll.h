#pragma once

#include <cstdint>
#include <utility>

#include "base/clock.h"

namespace cutover {

// Decides whether a host that does not batch polls for an acknowledgment. On a fast network, the
// sender's sleep and wake-up take a third of a lone operation's time (journal/batching.md).
class AcknowledgmentPoll {
 public:
  // `round_trip` is the host's typical one, or zero if the flush had nothing to send.
  // `packet_count` is how many packets the host has ever received.
  void OnFlush(TimePoint now, Duration round_trip, uint64_t packet_count) {
    // A flush that follows a packet is probably its acknowledgment, which gets no reply.
    const bool is_reply = std::exchange(packet_count_, packet_count) != packet_count;
    end_ = {};
    if (round_trip == Duration::zero()) return;
    const Duration idle_time = now - std::exchange(last_send_time_, now);
    if (!is_reply && round_trip <= kMaxRoundTrip && idle_time >= kIdleRoundTrips * round_trip) {
      end_ = now + round_trip * 3 / 2;
    }
  }

  // In the past unless the host should poll.
  TimePoint GetEnd() const { return end_; }

 private:
  static constexpr Duration kMaxRoundTrip = 200us;
  // Bounds the share of a core that polling takes.
  static constexpr int kIdleRoundTrips = 4;

  uint64_t packet_count_ = 0;
  TimePoint last_send_time_;
  TimePoint end_;
};

}  // namespace cutover

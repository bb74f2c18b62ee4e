#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace cutover::simulator {

// One direction of a link, with a tail-drop queue.
struct LinkQueue {
  // 0 is unlimited.
  uint64_t bytes_per_second = 0;
  uint64_t limit_bytes = 0;
  // When the last packet in the queue has been transmitted.
  TimePoint idle_time{};

  Duration GetTransmitTime(uint64_t size_bytes) const {
    return FromSeconds(static_cast<double>(size_bytes) / static_cast<double>(bytes_per_second));
  }

  Duration GetDelay(TimePoint now) const { return std::max(idle_time, now) - now; }

  bool IsFull(TimePoint now) const {
    return bytes_per_second > 0 && GetDelay(now) > GetTransmitTime(limit_bytes);
  }

  // Returns the time until the packet has been transmitted.
  Duration AddPacket(TimePoint now, uint64_t size_bytes) {
    if (bytes_per_second == 0) return {};
    idle_time = std::max(idle_time, now) + GetTransmitTime(size_bytes);
    return idle_time - now;
  }
};

// A machine's link or a rack's uplink, as seen from that machine or rack.
struct DuplexLink {
  LinkQueue egress;
  LinkQueue ingress;

  void SetCapacity(uint64_t bytes_per_second, uint64_t queue_bytes) {
    egress.bytes_per_second = ingress.bytes_per_second = bytes_per_second;
    egress.limit_bytes = ingress.limit_bytes = queue_bytes;
  }
};

}  // namespace cutover::simulator

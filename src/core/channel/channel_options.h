#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace cutover {

struct ChannelOptions {
  // Bound of one stream's send log, unless it needs more in flight, and of the results that its
  // receiver caches. A stream always accepts one operation.
  uint32_t send_log_bytes = 1 << 20;
  // Bound of one stream's transmitted and unacknowledged operations, on a short round trip.
  uint32_t window_bytes = 256 << 10;

  // Bounds of the retransmission timeout, which follows the measured round trip.
  Duration min_retransmit_timeout = 10ms;
  Duration max_retransmit_timeout = 40ms;

  // How long a stream goes unanswered before its route is looked up, and the longest backoff.
  Duration first_lookup_delay = 80ms;
  Duration max_lookup_delay = 1s;

  // Beyond this many streams toward lost or destroyed VMs, a VM replaces them with their ids.
  uint32_t max_gone_streams = 1024;

  // Limits of a VM's GuestSessionTable. A session that its client has not ended is kept for at
  // least `guest_session_retention` after its last use. A full list of ended ones means
  // that sessions may have been forgotten.
  uint32_t max_guest_sessions = 16384;
  uint32_t max_ended_guest_sessions = 256;
  Duration guest_session_retention = std::chrono::minutes(5);

  // A few idle links are probed this often, in turn. One interval of silence causes a look-up.
  Duration heartbeat_interval = 1s;

  // The window that a receiver of any version holds behind a gap, and the bound of a log's reads.
  uint32_t GetFullWindowBytes() const { return std::max(window_bytes, send_log_bytes); }
  // The bound of a window and its log with Feature::kLargeStreamWindows. A migration exports a log
  // in one step of the loop, which takes about a millisecond for each MiB.
  uint32_t GetMaxWindowBytes() const {
    constexpr uint64_t kMaxGrowthFactor = 8;
    return std::min<uint64_t>(kMaxGrowthFactor * GetFullWindowBytes(), UINT32_MAX);
  }
};

}  // namespace cutover

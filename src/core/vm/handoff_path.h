#pragma once

#include <optional>

#include "base/clock.h"
#include "base/ids.h"

namespace cutover {

// What one handoff measured of the path to its destination. The measurement can arrive after the
// attempt has ended.
struct HandoffPath {
  HostId destination{};
  TimePoint seal_time{};
  // How many handoffs in a row before this one found the path slow.
  uint32_t slow_handoff_count = 0;
  // How long the first answered probe behind FINAL waited in the network's queues.
  std::optional<Duration> queue_delay = std::nullopt;
};

}  // namespace cutover

#pragma once

#include "simulator/world.h"

namespace cutover::simulator {

// What other tenants do to a host that is itself a virtual machine (journal/backlog-guarantee.md).
struct HostNoise {
  // The host alternately runs and is descheduled, for exponential times with these means. Its
  // kernel stops too, so receive timestamps do not show the wait. A `pause_time` of 0 disables it.
  Duration run_time{};
  Duration pause_time{};
  // The median of a further delay for all that the host sends. It is log-normal, with a p99 of ten
  // times this, wanders within tens of milliseconds, and keeps the order of packets.
  Duration median_delay{};
};

// It lasts as long as `world`, and ends any other pause of that host early.
void StartHostNoise(World& world, uint32_t host_index, const HostNoise& noise);

}  // namespace cutover::simulator

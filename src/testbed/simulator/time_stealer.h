#pragma once

#include <cstdint>

#include "simulator/world.h"

namespace cutover::simulator {

// From now on pauses a host for `mean_fraction` of the time, as a hypervisor's other tenants do: in
// pauses of some milliseconds, whose frequency changes every few seconds. It may end a fault's
// pause of the same host early. `mean_fraction` is above 0 and below 2/3.
void StealTime(World& world, uint32_t host_index, double mean_fraction);

}  // namespace cutover::simulator

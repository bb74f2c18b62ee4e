#pragma once

#include <cstdint>

#include "workload/guest.h"

// A VM's open-loop schedule: Poisson arrivals on its channels, and periodic stores to its working
// set. Each Run function does a bounded amount of what is due, and returns the time at which to
// call it again, or kNoDeadline once the schedule has ended.

namespace cutover {

inline constexpr int64_t kNoDeadline = INT64_MAX;

// Makes the VM kRunning. `origin` is when the traffic starts.
void StartSchedule(Guest& guest, TimePoint origin);

int64_t RunArrivals(Guest& guest);
int64_t RunStores(Guest& guest);

}  // namespace cutover

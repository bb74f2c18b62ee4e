#pragma once

#include <vector>

#include "verify/report_sections.h"

// The checks of P1 that need the records of the whole fleet.

namespace cutover {

// Each VM that has not taken exactly the notifications that its peers were told had arrived.
std::vector<Violation> CompareNotificationCounts(const ReportInput& input);

// Each ring round trip or delivery that took longer than faults and slow calls explain.
// `max_healthy_latency` is that of the slowest call that no fault exempts, in nanoseconds.
std::vector<Violation> FindHungChannels(const ReportInput& input, int64_t max_healthy_latency);

}  // namespace cutover

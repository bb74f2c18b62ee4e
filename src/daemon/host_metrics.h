#pragma once

#include "daemon/daemon_context.h"
#include "daemon/metric_families.h"

namespace cutover {

// Reads the state that belongs to the host loop, on whose thread it must run.
MetricFamilies CollectHostMetrics(const DaemonContext& context, bool is_safe_to_reboot);

}  // namespace cutover

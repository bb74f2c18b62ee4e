#pragma once

#include <optional>
#include <vector>

#include "cutover/v1/drain.pb.h"
#include "drain/report/drain_history.h"
#include "drain/report/drain_limit.h"

namespace cutover {

// Fills in all but `processors`. `end_seconds` is when the drain ended or timed out, or the
// present. A source with no attempt and no remaining VM is left out.
v1::TimeBreakdown ComputeTimeBreakdown(std::vector<SourceHistory> sources,
                                       const std::optional<DrainLimit>& limit, double end_seconds);

}  // namespace cutover

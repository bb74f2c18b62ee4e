#pragma once

#include <cstdint>

#include "cutover/v1/drain.pb.h"
#include "drain/drain_snapshot.h"

namespace cutover {

// The time breakdown of an operator's drain, from the status and the attempts in `report`. The
// limit takes the rates in `request` and the configured bandwidths. Its destinations are the hosts
// of `snapshot`, with the room that they have now plus what they received.
v1::TimeBreakdown ComputeRecordedBreakdown(const v1::GetDrainReportRequest& request,
                                           const v1::DrainReport& report,
                                           const DrainSnapshot& snapshot, int64_t now_unix_ms);

}  // namespace cutover

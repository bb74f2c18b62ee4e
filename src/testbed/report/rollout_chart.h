#pragma once

#include <cstdint>
#include <string>

#include "cutover/v1/drain.pb.h"

namespace cutover {

// Inline SVG with one row for each host that has started, in the order of their starts. Empty if
// there is none.
std::string DrawRolloutTimeline(const v1::RolloutStatus& status, int64_t now_unix_ms);

}  // namespace cutover

#pragma once

#include "drain/scheduler/placement.h"

namespace cutover {

// Replaces `placement` by one of every VM, if a backtracking search finds one. The problem is
// NP-hard, so the search gives up after a bounded number of steps. Returns true if it found one.
bool PlaceAllBySearch(Placement& placement);

}  // namespace cutover

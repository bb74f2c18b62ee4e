#pragma once

#include "drain/scheduler/placement.h"

namespace cutover {

// Places more of the unplaced VMs. For each, it gathers the fleet's fragments of free memory on
// one host, by moving that host's planned VMs elsewhere or swapping them for smaller ones. Its
// work is bounded, and it never unplaces a VM.
void PlaceRestBySwapping(Placement& placement);

}  // namespace cutover

#pragma once

#include "migration/attempt.h"

namespace cutover {

// Creates the tap that sends a sealed VM's late frames on to its destination, numbered from 1
// (journal/late-frames.md). `attempt` must outlive it.
Endpoint::FrameTap CreateFrameForwarder(const Attempt& attempt);

}  // namespace cutover

#pragma once

#include <absl/status/status.h>

#include "event_loop/loop_thread.h"

namespace cutover {

// Starts `thread` unless it has started. A thread keeps its stack for good, so this is
// ResourceExhausted if the stack would take the host's headroom.
absl::Status StartThreadWithinLimits(LoopThread& thread);

}  // namespace cutover

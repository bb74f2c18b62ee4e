#pragma once

#include "daemon/loop_core.h"
#include "event_loop/event_loop.h"
#include "host/host.h"

namespace cutover {

// Dispatches `loop`, runs the host's vCPUs and flushes its frames, until the loop is stopped.
void RunHostLoop(EventLoop& loop, Host& host, LoopCore& core, bool polls_between_batches = false);

}  // namespace cutover

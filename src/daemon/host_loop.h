#pragma once

#include <functional>

#include "daemon/loop_core.h"
#include "event_loop/event_loop.h"
#include "host/host.h"

namespace cutover {

// Dispatches `loop`, runs the host's vCPUs and flushes its frames, until the loop is stopped.
// After a stall that is long enough for a fence, it calls `is_fenced`, which may block, before any
// guest runs or frame leaves. It returns at once if the result is true.
void RunHostLoop(EventLoop& loop, Host& host, LoopCore& core, bool polls_between_batches = false,
                 const std::function<bool()>& is_fenced = nullptr);

}  // namespace cutover

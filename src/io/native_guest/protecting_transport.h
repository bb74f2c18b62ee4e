#pragma once

#include <memory>

#include "event_loop/event_loop.h"
#include "migration/page_transport.h"

namespace cutover {

// Write-protects each batch on a worker thread, and then sends it through `transport`. Each call
// waits for an interrupt on the guest's core, so a sparse batch would block `loop` for
// milliseconds (journal/native-guests.md). Both arguments must outlive the result.
std::unique_ptr<PageTransport> CreateProtectingTransport(EventLoop& loop, PageTransport& transport);

}  // namespace cutover

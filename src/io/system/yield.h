#pragma once

namespace cutover {

// Marks a thread of ThreadPriority::kIdle as runnable. Call the first before waking that thread,
// and the second on it before it sleeps. Thread-safe.
void BeginIdleWork();
void EndIdleWork();

// Lets the threads that are queued on this core run, unless this process has idle work. Linux may
// pass the core to the idle thread, which keeps it until the next scheduler tick, for up to 4 ms
// (journal/page-compression.md). Returns whether it yielded.
bool TryYieldCore();

}  // namespace cutover

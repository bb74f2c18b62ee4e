#pragma once

#include <cstdint>

namespace cutover {

// None of these needs a privilege.
enum class ThreadPriority : uint8_t {
  kNormal,
  // Gets the normal share of a busy core, in short slices. From Linux 6.12, it then preempts other
  // threads when it wakes, also those of other scheduler groups (journal/stall-tail.md). Threads
  // that it starts are normal.
  kPrompt,
  // Gets a smaller share of a busy core, and does not preempt other threads when it wakes.
  kBackground,
  // Runs on a core that its scheduler group leaves idle, and leaves it as soon as another thread
  // wakes. It may starve, so nothing may wait for it.
  kIdle,
};

// Applies to the calling thread, whose priority must be kNormal.
void SetThreadPriority(ThreadPriority priority);

// While suspended, a kPrompt thread has the normal slice. It applies to the calling thread, and
// does nothing at other priorities.
void SetPromptnessSuspended(bool is_suspended);

}  // namespace cutover

#pragma once

#include <cstdint>

#include "workload/guest.h"

// Operations that wait for room in a stream. Each channel end keeps counts and the earliest
// scheduled time, so the backlog takes constant memory however long a peer is paused. The ends
// that have one form a queue in the VM's memory.

namespace cutover {

// Does nothing if the end is already in the queue.
void EnqueueEnd(Guest& guest, uint32_t end);

// Removes and returns the first end of the queue, which must not be empty.
uint32_t DequeueEnd(Guest& guest);

// Makes the program's timer try each end of the queue once more.
void RequestRetries(Guest& guest);

// Adds to an end's backlog through `add`, which receives the Backlog. With `should_retry` the end
// joins the queue; without, the caller resumes it on some other event.
template <typename Function>
void AddToBacklog(Guest& guest, uint32_t end, int64_t scheduled_time, bool should_retry,
                  const Function& add) {
  guest.ModifyBacklog(end, [&](Backlog& backlog) {
    if (backlog.CountWaiting() == 0 || scheduled_time < backlog.oldest_time) {
      backlog.oldest_time = scheduled_time;
    }
    add(backlog);
  });
  if (should_retry) EnqueueEnd(guest, end);
}

}  // namespace cutover

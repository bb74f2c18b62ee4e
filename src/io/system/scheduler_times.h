#pragma once

#include "base/clock.h"

namespace cutover {

// A thread's totals since its start.
struct SchedulerTimes {
  Duration run_time{};
  // Unlike a late wake-up, this excludes the time for which a hypervisor withheld an idle core.
  Duration run_queue_time{};
};

// Of the calling thread. Both are 0 if the kernel does not record them.
SchedulerTimes ReadSchedulerTimes();

}  // namespace cutover

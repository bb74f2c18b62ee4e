#pragma once

#include <cstdint>

#include "base/clock.h"

namespace cutover {

// A thread's totals since its start. Both are 0 if the kernel does not record them.
struct SchedulerStatistics {
  // Unlike a late wake-up, this excludes the time for which a hypervisor withheld an idle core.
  Duration run_queue_time{};
  int64_t timeslice_count = 0;
};

// Measures how long the calling thread waits in the run queue each time that it needs a core. It is
// the only signal of core contention (journal/batch-interval.md), and belongs to one thread.
class ContentionMonitor {
 public:
  static constexpr Duration kSampleInterval = 20ms;
  static constexpr Duration kContendedDelay = 150us;

  // Takes a sample if one is due.
  void Update(TimePoint now);
  void AddSample(const SchedulerStatistics& statistics);

  // The smaller mean of the last two samples, so that one long wait changes nothing.
  Duration GetRunQueueDelay() const { return delay_; }
  bool IsContended() const { return delay_ >= kContendedDelay; }

  // For a thread with bulk work, between short steps: Linux often wakes a host loop on such a
  // thread's core, and then lets that thread run on for milliseconds (journal/blackout.md). A yield
  // forfeits a time slice, which would starve a contended thread.
  void YieldUnlessContended();

 private:
  SchedulerStatistics last_statistics_;
  Duration last_mean_{};
  Duration delay_{};
  TimePoint next_sample_time_;
};

}  // namespace cutover

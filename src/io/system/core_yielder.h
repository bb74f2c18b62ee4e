#pragma once

#include "base/clock.h"
#include "system/scheduler_times.h"

namespace cutover {

// Lets a thread with bulk work give way between short steps. Linux often wakes a host loop on such
// a thread's core, and then lets that thread run on for milliseconds (journal/blackout.md).
//
// Each yield forfeits a time slice, which would starve a thread that competes with busy ones. So it
// yields only while it spends less time in the run queue than on a core. It belongs to one thread.
class CoreYielder {
 public:
  void YieldCore();

  // YieldCore's decision. A sample is due at first, and then at intervals.
  bool IsSampleDue(TimePoint now) const { return now >= next_sample_time_; }
  void AddSample(const SchedulerTimes& times, TimePoint now);
  bool ShouldYield() const { return should_yield_; }

 private:
  SchedulerTimes last_times_;
  TimePoint next_sample_time_;
  bool should_yield_ = false;
};

}  // namespace cutover

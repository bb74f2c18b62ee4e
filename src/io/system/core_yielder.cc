#include "system/core_yielder.h"

#include <thread>

namespace cutover {
namespace {

// Contention is noticed quickly, and its end slowly.
constexpr Duration kSampleInterval = 20ms;
constexpr Duration kContendedSampleInterval = 100ms;

}  // namespace

void CoreYielder::YieldCore() {
  if (const TimePoint now = SteadyClock().Now(); IsSampleDue(now)) {
    AddSample(ReadSchedulerTimes(), now);
  }
  if (should_yield_) std::this_thread::yield();
}

void CoreYielder::AddSample(const SchedulerTimes& times, TimePoint now) {
  should_yield_ =
      times.run_queue_time - last_times_.run_queue_time < times.run_time - last_times_.run_time;
  last_times_ = times;
  next_sample_time_ = now + (should_yield_ ? kSampleInterval : kContendedSampleInterval);
}

}  // namespace cutover

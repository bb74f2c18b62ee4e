#include "system/contention_monitor.h"

#include <algorithm>
#include <fstream>
#include <utility>

#include "system/yield.h"

namespace cutover {
namespace {

SchedulerStatistics ReadSchedulerStatistics() {
  int64_t run_nanoseconds = 0;
  int64_t run_queue_nanoseconds = 0;
  int64_t timeslice_count = 0;
  std::ifstream("/proc/thread-self/schedstat") >> run_nanoseconds >> run_queue_nanoseconds >>
      timeslice_count;
  return {Duration(run_queue_nanoseconds), timeslice_count};
}

}  // namespace

void ContentionMonitor::Update(TimePoint now) {
  if (now < next_sample_time_) return;
  next_sample_time_ = now + kSampleInterval;
  AddSample(ReadSchedulerStatistics());
}

void ContentionMonitor::AddSample(const SchedulerStatistics& statistics) {
  const SchedulerStatistics last = std::exchange(last_statistics_, statistics);
  const int64_t count = statistics.timeslice_count - last.timeslice_count;
  const Duration mean =
      count > 0 ? (statistics.run_queue_time - last.run_queue_time) / count : Duration::zero();
  delay_ = std::min(mean, std::exchange(last_mean_, mean));
}

void ContentionMonitor::YieldUnlessContended() {
  Update(SteadyClock().Now());
  if (!IsContended()) TryYieldCore();
}

}  // namespace cutover

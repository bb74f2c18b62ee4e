#include "system/scheduler_times.h"

#include <cstdint>
#include <fstream>

namespace cutover {

SchedulerTimes ReadSchedulerTimes() {
  int64_t run_nanoseconds = 0;
  int64_t run_queue_nanoseconds = 0;
  std::ifstream("/proc/thread-self/schedstat") >> run_nanoseconds >> run_queue_nanoseconds;
  return {Duration(run_nanoseconds), Duration(run_queue_nanoseconds)};
}

}  // namespace cutover

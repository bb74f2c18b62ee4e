#pragma once

#include <sched.h>

#include <istream>

#include "cutover/internal/bench.pb.h"

namespace cutover {

// Reads the kernel's counters of the cores that the constructing thread may use.
class CoreUsageReader {
 public:
  CoreUsageReader() { sched_getaffinity(0, sizeof(cores_), &cores_); }

  // Sets all but the host's index and its daemon's time.
  bench::CoreUsage Read() const;

 private:
  cpu_set_t cores_{};
};

// `statistics` has the format of /proc/stat.
bench::CoreUsage ParseCoreUsage(std::istream& statistics, const cpu_set_t& cores,
                                double ticks_per_second);

}  // namespace cutover

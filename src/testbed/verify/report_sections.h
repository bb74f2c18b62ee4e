#pragma once

#include <cstdint>
#include <vector>

#include "report/report.h"
#include "verify/run_facts.h"
#include "verify/vm_history.h"

// The parts of BuildReport.

namespace cutover {

struct ReportInput {
  const RunRecord& record;
  const Topology& topology;
  const MergedRecords& records;
  const RunFacts& facts;
  std::vector<VmHistory> histories;

  // Seconds from the first step, for a time in nanoseconds on the hosts' clock.
  double GetStepSeconds(int64_t time) const {
    return ToSeconds(TimePoint(Duration(time)) - facts.steps_start);
  }
};

inline double ToMilliseconds(int64_t nanoseconds) { return static_cast<double>(nanoseconds) / 1e6; }

// 0 if `denominator` is.
inline double DivideOrZero(double numerator, double denominator) {
  return denominator > 0 ? numerator / denominator : 0;
}

// The timelines, the stall, blackout and progress, the migration counts and the bytes moved.
void AddMigrationSection(const ReportInput& input, Report& report);

// The limit, the time breakdown and the placement. It reads `drain_seconds`.
void AddDrainSection(const ReportInput& input, Report& report);

// Every other distribution, the worst backend and the time series.
void AddLatencySection(const ReportInput& input, Report& report);

}  // namespace cutover

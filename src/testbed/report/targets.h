#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "report/report.h"

namespace cutover {

// Whether `key` names a number of the JSON report, such as "blackout_ms.p99" or "drain_seconds".
bool IsTargetKey(std::string_view key);

struct TargetResult {
  Target target;
  double actual = 0;
  // A quantile of an empty distribution was not measured, and meets no target.
  bool was_measured = false;
  bool is_met = false;
};

std::vector<TargetResult> EvaluateTargets(const Report& report);

}  // namespace cutover

#pragma once

#include <string>
#include <vector>

#include "report/report.h"

namespace cutover {

// The bound of promise P5.
inline constexpr double kMaxHealthyLatencyMs = 200;

struct PromiseVerdict {
  // "P1" to "P5".
  std::string id;
  std::string statement;
  bool is_kept = false;
  std::string evidence;
};

std::vector<PromiseVerdict> JudgePromises(const Report& report);

// The reasons for exit status 1 that are not a broken promise, such as a fault that never fired.
std::vector<std::string> ListRunFailures(const Report& report);

// 1 for a wrong result or an incomplete run; else 3 if only the latency bound was exceeded; else 0.
int GetExitStatus(const Report& report);

}  // namespace cutover

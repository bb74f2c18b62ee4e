#pragma once

#include <absl/status/status.h>

#include <cstdint>

#include "cutover/v1/drain.pb.h"

namespace cutover {

inline constexpr uint32_t kMaxInFlightLimit = 1024;

// `settings` with a default in each absent field.
v1::DrainSettings FillDefaults(const v1::DrainSettings& settings);

// `settings` without anything that could keep a stopping host from becoming empty.
v1::DrainSettings AdaptToShutdown(v1::DrainSettings settings);

// InvalidArgument if a field is out of range.
absl::Status ValidateSettings(const v1::DrainSettings& settings);

bool HasDeadlinePassed(const v1::DrainSettings& settings, int64_t now_unix_ms);

// Marks `plan` as not fitting if `end_unix_ms` is after the deadline.
void CheckPlanDeadline(const v1::DrainSettings& settings, int64_t end_unix_ms, v1::DrainPlan& plan);

}  // namespace cutover

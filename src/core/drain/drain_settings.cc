#include "drain/drain_settings.h"

#include <fmt/format.h>

#include "base/units.h"

namespace cutover {
namespace {

// journal/drain-concurrency.md.
constexpr uint32_t kDefaultMaxInFlight = 4;
// Long enough for a dead host to be fenced or to reboot.
constexpr uint32_t kDefaultAbortWindowMs = 120'000;
constexpr uint32_t kDefaultMaxAborts = 20;
constexpr uint64_t kMinBandwidthBytesPerSecond = 64 * kKiB;

}  // namespace

v1::DrainSettings FillDefaults(const v1::DrainSettings& settings) {
  v1::DrainSettings filled;
  filled.set_max_in_flight(kDefaultMaxInFlight);
  filled.set_bandwidth_bytes_per_second(0);
  filled.set_require_peers(false);
  filled.set_deadline_unix_ms(0);
  filled.set_max_aborts(kDefaultMaxAborts);
  filled.set_abort_window_ms(kDefaultAbortWindowMs);
  filled.set_urgent(false);
  filled.MergeFrom(settings);
  return filled;
}

v1::DrainSettings AdaptToShutdown(v1::DrainSettings settings) {
  settings.set_require_peers(false);
  settings.set_deadline_unix_ms(0);
  settings.set_max_aborts(0);
  return settings;
}

absl::Status ValidateSettings(const v1::DrainSettings& settings) {
  if (settings.has_max_in_flight() &&
      (settings.max_in_flight() == 0 || settings.max_in_flight() > kMaxInFlightLimit)) {
    return absl::InvalidArgumentError(fmt::format("max_in_flight is {}; expected 1 to {}",
                                                  settings.max_in_flight(), kMaxInFlightLimit));
  }
  const uint64_t bandwidth = settings.bandwidth_bytes_per_second();
  if (bandwidth != 0 && bandwidth < kMinBandwidthBytesPerSecond) {
    return absl::InvalidArgumentError(
        fmt::format("bandwidth is {}; expected at least {}, or pause the drain instead",
                    FormatRate(bandwidth), FormatRate(kMinBandwidthBytesPerSecond)));
  }
  if (settings.deadline_unix_ms() < 0) {
    return absl::InvalidArgumentError(
        fmt::format("deadline_unix_ms is {}; expected 0 or more", settings.deadline_unix_ms()));
  }
  return absl::OkStatus();
}

bool HasDeadlinePassed(const v1::DrainSettings& settings, int64_t now_unix_ms) {
  return settings.deadline_unix_ms() != 0 && now_unix_ms >= settings.deadline_unix_ms();
}

void CheckPlanDeadline(const v1::DrainSettings& settings, int64_t end_unix_ms,
                       v1::DrainPlan& plan) {
  if (!HasDeadlinePassed(settings, end_unix_ms)) return;
  plan.set_will_miss_deadline(true);
  plan.set_fits(false);
}

}  // namespace cutover

#include "channel/load_monitor.h"

#include <algorithm>

namespace cutover {
namespace {

constexpr double kBusyUtilization = 0.8;
constexpr double kSaturatedUtilization = 0.95;
// A longer interval saves little more. With one link it is below any round trip, so a lone exchange
// never waits.
constexpr Duration kMaxIntervalPerLink = 30us;
constexpr Duration kIntervalStep = 1us;
constexpr int kDecaySampleCount = 64;
constexpr Duration kLoopTurnTime = 1ms;

}  // namespace

void LoadMonitor::AddSample(double utilization, uint32_t active_link_count) {
  const Duration max_interval =
      std::min(active_link_count * kMaxIntervalPerLink, kMaxBatchInterval);
  // An idle host takes few samples, and the bound then ends the request.
  batch_interval_ += utilization > kBusyUtilization
                         ? max_interval / 8
                         : -(batch_interval_ / kDecaySampleCount + kIntervalStep);
  batch_interval_ = std::clamp(batch_interval_, Duration::zero(), max_interval);
  is_saturated_ = utilization > kSaturatedUtilization;
  previous_min_delay_ = is_saturated_ && min_delay_ != Duration::max() ? min_delay_ : Duration();
  min_delay_ = Duration::max();
}

void LoadMonitor::AddReceiveDelay(Duration delay) { min_delay_ = std::min(min_delay_, delay); }

Duration LoadMonitor::GetInputDelay() const {
  return std::max(std::min(min_delay_, previous_min_delay_) - kLoopTurnTime, Duration::zero());
}

}  // namespace cutover

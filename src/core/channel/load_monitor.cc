#include "channel/load_monitor.h"

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

constexpr double kBusyUtilization = 0.8;
constexpr double kSaturatedUtilization = 0.95;
// A longer interval saves little more. With one link it is below any round trip, so a lone exchange
// never waits.
constexpr Duration kMaxIntervalPerLink = 30us;
constexpr Duration kMaxPacketInterval = 2ms;
constexpr Duration kIntervalStep = 1us;
constexpr int kDecaySampleCount = 64;
constexpr Duration kLoopTurnTime = 1ms;
// With their acknowledgments, they take about a fifth of a sample.
constexpr double kMaxFramesPerSample = 1000;
constexpr int kMeanSampleCount = 4;

Duration AdjustInterval(Duration interval, bool should_rise, Duration max_interval) {
  interval += should_rise ? max_interval / 8 : -(interval / kDecaySampleCount + kIntervalStep);
  return std::clamp(interval, Duration::zero(), max_interval);
}

}  // namespace

// A stream sends one frame for each batch, so only a host with many streams has that many frames.
void LoadMonitor::FrameLoad::EndSample(bool is_busy) {
  mean_count += (std::exchange(count, 0) - mean_count) / kMeanSampleCount;
  interval =
      AdjustInterval(interval, is_busy && mean_count > kMaxFramesPerSample, kMaxBatchInterval);
}

void LoadMonitor::AddSample(double utilization, uint32_t active_link_count) {
  const Duration max_interval =
      std::min(active_link_count * kMaxIntervalPerLink, kMaxPacketInterval);
  // An idle host takes few samples, and the bound then ends the request.
  const bool is_busy = utilization > kBusyUtilization;
  batch_interval_ = AdjustInterval(batch_interval_, is_busy, max_interval);
  sent_frames_.EndSample(is_busy);
  received_frames_.EndSample(is_busy);
  is_saturated_ = utilization > kSaturatedUtilization;
  previous_min_delay_ = is_saturated_ && min_delay_ != Duration::max() ? min_delay_ : Duration();
  min_delay_ = Duration::max();
}

void LoadMonitor::AddReceiveDelay(Duration delay) { min_delay_ = std::min(min_delay_, delay); }

Duration LoadMonitor::GetInputDelay() const {
  return std::max(std::min(min_delay_, previous_min_delay_) - kLoopTurnTime, Duration::zero());
}

}  // namespace cutover

#include "migration/page_window.h"

#include <algorithm>
#include <utility>

#include "migration/page_transport.h"

namespace cutover {
namespace {

constexpr uint64_t kMinWindowBytes = uint64_t{128} << 10;
constexpr uint64_t kMaxWindowBytes = uint64_t{64} << 20;
// Only a link of several GiB/s fills this window, and there a batch's wake-ups cost the most.
constexpr uint64_t kLargeWindowBytes = uint64_t{32} << 20;
constexpr Duration kMaxNetworkQueueDelay = 2ms;

// Batches also wait in the transport, for the bandwidth cap, which delays only later rounds. A
// small window tolerates more of that, since on a busy machine scheduling alone takes milliseconds.
constexpr Duration kMaxWait = 4ms;
constexpr uint64_t kSmallWindowBytes = uint64_t{2} << 20;
constexpr Duration kMaxWaitInSmallWindow = 40ms;

// Jitter and other traffic look like a queue that no smaller window removes. So a small window
// keeps this much time of the link's peak rate, which also bounds the queue that it can cause
// (journal/real-machines.md).
constexpr Duration kJitterAllowance = 10ms;
constexpr Duration kRateInterval = 100ms;
constexpr Duration kPeakRateDecayTime = 15s;

}  // namespace

bool HasNetworkQueue(const QueueEstimator& network) {
  return network.GetQueueDelay() > kMaxNetworkQueueDelay + network.GetBaseRoundTrip() / 2;
}

// Each batch costs several wake-ups, but leaves as one burst, which a slow network would queue.
uint64_t PageWindow::GetBatchBytes() const {
  const uint64_t max_pages = window_bytes_ < kLargeWindowBytes ? kBasicBatchPages : kMaxBatchPages;
  return std::min(window_bytes_ / (has_seen_network_queue_ ? 8 : 3), max_pages * kPageSize);
}

void PageWindow::MeasureRate(TimePoint now, uint64_t batch_bytes, Duration latency) {
  if (interval_bytes_ == 0) interval_start_ = now - latency;
  interval_bytes_ += batch_bytes;
  if (now - interval_start_ < kRateInterval) return;
  const double seconds = ToSeconds(now - interval_start_);
  peak_bytes_per_second_ =
      std::max(static_cast<double>(std::exchange(interval_bytes_, 0)) / seconds,
               peak_bytes_per_second_ / (1 + seconds / ToSeconds(kPeakRateDecayTime)));
}

void PageWindow::Adapt(TimePoint now, uint64_t batch_bytes, Duration latency, bool is_window_full,
                       const QueueEstimator& network) {
  MeasureRate(now, batch_bytes, latency);
  smoothed_latency_ += (latency - smoothed_latency_) / 8;
  // The minimum drifts upward, so that it follows a change of destination.
  min_latency_ = latency < min_latency_ ? latency : min_latency_ + (latency - min_latency_) / 4096;

  const bool has_network_queue = HasNetworkQueue(network);
  has_seen_network_queue_ |= has_network_queue;
  const Duration max_wait = window_bytes_ <= kSmallWindowBytes ? kMaxWaitInSmallWindow : kMaxWait;
  // The allowance, too, enlarges only a window that is full.
  const uint64_t max_allowance_bytes =
      is_window_full ? kSmallWindowBytes : std::min(kSmallWindowBytes, window_bytes_);
  // Over one window of batches it shrinks by a quarter, or doubles, or near the limit grows a
  // little.
  const uint64_t step_bytes = std::min(batch_bytes, window_bytes_);
  if (has_network_queue || latency > 2 * min_latency_ + max_wait) {
    window_bytes_ -= step_bytes / 4;
  } else if (is_window_full) {
    window_bytes_ += has_seen_network_queue_ ? step_bytes / 8 : step_bytes;
  }
  const auto allowance_bytes = static_cast<uint64_t>(
      peak_bytes_per_second_ * ToSeconds(network.GetBaseRoundTrip() + kJitterAllowance));
  const uint64_t min_bytes = std::clamp(allowance_bytes, kMinWindowBytes, max_allowance_bytes);
  window_bytes_ = std::clamp(window_bytes_, min_bytes, kMaxWindowBytes);
}

}  // namespace cutover

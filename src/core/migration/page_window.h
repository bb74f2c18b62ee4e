#pragma once

#include <cstdint>

#include "base/clock.h"
#include "channel/queue_estimator.h"

namespace cutover {

// True if packets wait so long on this path that pages should not add to the queue.
bool HasNetworkQueue(const QueueEstimator& network);

// How many bytes of pages a host keeps in flight: enough to fill its link, and few enough that they
// form no queue in the network, where handoff messages would wait behind them
// (journal/pre-copy.md).
class PageWindow {
 public:
  uint64_t GetBytes() const { return window_bytes_; }
  uint64_t GetBatchBytes() const;
  Duration GetSmoothedLatency() const { return smoothed_latency_; }

  // Call for each acknowledged batch. `network` measures the path that it took.
  void Adapt(TimePoint now, uint64_t batch_bytes, Duration latency, bool is_window_full,
             const QueueEstimator& network);

 private:
  void MeasureRate(TimePoint now, uint64_t batch_bytes, Duration latency);

  uint64_t window_bytes_ = uint64_t{1} << 20;
  bool has_seen_network_queue_ = false;
  Duration min_latency_ = Duration::max();
  Duration smoothed_latency_{};
  TimePoint interval_start_{};
  uint64_t interval_bytes_ = 0;
  double peak_bytes_per_second_ = 0;
};

}  // namespace cutover

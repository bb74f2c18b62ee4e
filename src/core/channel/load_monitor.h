#pragma once

#include <cstdint>

#include "base/clock.h"

namespace cutover {

// What a host tells its senders in each pong, so that they do not overload it
// (journal/receiver-feedback.md). Both figures are 0 while it has time to spare.
//
// A packet costs far more than an operation, so a busy host first asks for fewer packets. If its
// input still queues, it reports that delay, and heavy streams then yield as late ones do.
class LoadMonitor {
 public:
  static constexpr Duration kSampleInterval = 2ms;
  static constexpr Duration kMaxBatchInterval = 2ms;

  // Ends a sample, in which the host's loop was busy for the fraction `utilization` of the time.
  void AddSample(double utilization, uint32_t active_link_count);

  // While this is true, each packet's wait since its arrival goes to AddReceiveDelay.
  bool IsSaturated() const { return is_saturated_; }
  void AddReceiveDelay(Duration delay);

  // The least time between two batches of one link.
  Duration GetBatchInterval() const { return batch_interval_; }
  // How long even the fastest recent packet has waited, beyond what one turn of the loop explains.
  Duration GetInputDelay() const;

 private:
  bool is_saturated_ = false;
  Duration batch_interval_{};
  // The least of the current sample, and that of the previous one.
  Duration min_delay_ = Duration::max();
  Duration previous_min_delay_{};
};

}  // namespace cutover

#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace cutover {

// How a busy host batches, and what it tells its senders in each pong so that they do not overload
// it (journal/receiver-feedback.md). All figures are 0 while it has time to spare.
//
// A packet or a frame costs far more than an operation, so a busy host first sends and asks for
// fewer. If its input still queues, it reports that delay, and heavy streams then yield as late
// ones do.
class LoadMonitor {
 public:
  static constexpr Duration kSampleInterval = 2ms;
  static constexpr Duration kMaxBatchInterval = 3ms;

  // Ends a sample, in which the host's loop was busy for the fraction `utilization` of the time.
  void AddSample(double utilization, uint32_t active_link_count);

  // They count the frames that hold operations.
  void OnFrameSent() { ++sent_frames_.count; }
  void OnFrameReceived() { ++received_frames_.count; }

  // While this is true, each packet's wait since its arrival goes to AddReceiveDelay.
  bool IsSaturated() const { return is_saturated_; }
  void AddReceiveDelay(Duration delay);

  // The least time between two batches of one link: toward this host, and from it.
  Duration GetBatchInterval() const { return std::max(batch_interval_, received_frames_.interval); }
  Duration GetSendInterval() const { return sent_frames_.interval; }
  // How long even the fastest recent packet has waited, beyond what one turn of the loop explains.
  Duration GetInputDelay() const;

 private:
  // One direction's frames in the current sample, and the interval that makes them few enough.
  struct FrameLoad {
    void EndSample(bool is_busy);

    uint32_t count = 0;
    double mean_count = 0;
    Duration interval{};
  };

  FrameLoad sent_frames_;
  FrameLoad received_frames_;
  bool is_saturated_ = false;
  Duration batch_interval_{};
  // The least of the current sample, and that of the previous one.
  Duration min_delay_ = Duration::max();
  Duration previous_min_delay_{};
};

}  // namespace cutover

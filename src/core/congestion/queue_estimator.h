#pragma once

#include <array>
#include <deque>

#include "base/clock.h"

namespace cutover {

// What the latest probes of a path show.
struct QueueSignal {
  // When the earliest of them was sent.
  TimePoint start_time = TimePoint::min();
  Duration queue_delay{};
  // How much of `queue_delay` the path's jitter can explain.
  Duration noise{};
  // When the latest probe that was lost had been sent.
  TimePoint loss_time = TimePoint::min();
  // True if another bottleneck answers for the queue, so that a delay of 0 shows no empty path.
  bool is_masked = false;
};

// Tells from probes how long packets queue on a network path.
// A standing queue delays every probe and changes slowly, whereas jitter differs between
// neighbours (journal/page-pacing.md).
class QueueEstimator {
 public:
  void OnProbeSent(TimePoint send_time);
  // `round_trip` leaves out the waits for the two host loops, as far as they are known.
  void AddSample(TimePoint send_time, Duration round_trip);

  // The least round trip so far, or 0 before the first sample.
  Duration GetBaseRoundTrip() const { return base_; }
  TimePoint GetLatestSendTime() const { return recent_.front().send_time; }
  QueueSignal GetSignal() const { return GetSignal(base_); }
  // For a caller that has another measurement of the path's round trip without a queue.
  QueueSignal GetSignal(Duration base_round_trip) const;

 private:
  struct Sample {
    TimePoint send_time = TimePoint::min();
    Duration delay{};
  };

  std::deque<TimePoint> unanswered_times_;
  TimePoint loss_time_ = TimePoint::min();
  // The latest first.
  std::array<Sample, 12> recent_{};
  Duration base_{};
  Duration jitter_{};
  // Follows `jitter_` down at once, and up slowly.
  Duration least_jitter_{};
  int sample_count_ = 0;
};

}  // namespace cutover

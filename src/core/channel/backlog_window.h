#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>

#include "base/clock.h"
#include "congestion/queue_estimator.h"

namespace cutover {

// Bounds the bytes that a link's late streams have in flight, so that their backlog builds no queue
// for other streams to wait in (journal/late-streams.md). Queue probes confirm the bytes. The limit
// moves the queue toward a target. Links that share a bottleneck all see its queue, whichever hosts
// they belong to.
//
// A delay may also be noise or another tenant's queue, and two rules keep that from starving a
// link:
//
// - A little more than it carried before its streams were late stays guaranteed. Late streams get
// what
//   the timely ones leave of it, on top of the limit.
// - If the queue stays at the least limit, yielding helps nobody. A steady one then counts as
//   the path's own delay, and any other suspends the window for a while.
//
// Only the link's CongestionWindow overrides them.
class BacklogWindow {
 public:
  struct Reply {
    TimePoint send_time;
    // Without the time in either host.
    Duration round_trip{};
    // The other host's, which counts as a further queue.
    Duration input_delay{};
    // The link's. Delays that differ by this much are jitter.
    Duration reorder_window{};
  };

  // The link has recently carried `bytes_per_second`, and had no round trip below `round_trip`.
  BacklogWindow(double bytes_per_second, Duration round_trip, TimePoint now);

  bool HasRoom() const;
  // A late stream's frame ends with the operation that reaches this size.
  uint32_t GetFrameBytes() const;
  void AddSentBytes(uint64_t size_bytes, bool is_late) {
    (is_late ? sent_.late : sent_.timely) += static_cast<double>(size_bytes);
  }

  // For the first late stream in a while, on a link whose path has just held `size_bytes`.
  void RaiseLimit(double size_bytes) {
    delay_limit_bytes_ = std::max(delay_limit_bytes_, size_bytes);
  }

  // `count` streams still wait for room after a flush.
  void SetWaitingStreamCount(size_t count) { waiting_stream_count_ = count; }

  bool IsProbeDue() const;
  void OnProbeSent(TimePoint send_time);
  // All that was sent until `send_time` has left the network.
  void ConfirmBytes(TimePoint send_time);
  // `estimator` has seen the reply's round trip.
  void OnProbeReply(const Reply& reply, const QueueEstimator& estimator, TimePoint now);
  // The link's CongestionWindow has found that the path carries only `bytes_per_second`.
  void OnCongestion(double bytes_per_second);

 private:
  struct ByteCounts {
    double late = 0;
    double timely = 0;
  };
  struct Probe {
    TimePoint send_time;
    ByteCounts sent;
  };

  bool IsSuspended() const { return last_reply_time_ < suspension_end_; }
  double GetLimitBytes() const;
  void DetectOverflow(const QueueSignal& signal);
  Duration GetTargetDelay(const QueueSignal& signal, Duration reorder_window) const;
  // Returns true once the queue has exceeded the target for too long.
  bool AccumulateExcess(double excess_seconds, const Reply& reply, TimePoint now);

  double delay_limit_bytes_;
  double guaranteed_limit_bytes_ = 0;
  double guaranteed_bytes_per_second_;
  // The integral over time of the queue beyond the target, at the least limit.
  double excess_square_seconds_ = 0;
  Duration min_excess_round_trip_{};
  TimePoint suspension_end_{};
  size_t waiting_stream_count_ = 0;
  ByteCounts sent_;
  ByteCounts probed_;
  ByteCounts confirmed_;
  std::deque<Probe> probes_;
  TimePoint last_loss_time_;
  TimePoint last_reply_time_;
  // When half of the limit was last in use.
  TimePoint last_use_time_{};
  // The estimator's own may be from an earlier path, or from behind other links' backlogs.
  Duration base_round_trip_;
  // If the queue has overflowed, this is about its depth.
  Duration max_queue_delay_{};
  double recent_loss_count_ = 0;
  bool has_overflowed_ = false;
};

}  // namespace cutover

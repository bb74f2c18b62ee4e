#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>

#include "base/clock.h"
#include "congestion/queue_estimator.h"

namespace cutover {

// Bounds the bytes that a link's late streams have in flight, so that their backlog builds no queue
// for other streams to wait in (journal/late-streams.md).
//
// Queue probes confirm the bytes. The limit grows while they show less than a target delay, and
// shrinks while they show more. Links that share a bottleneck all see its queue, whichever hosts
// they belong to. A queue that outlasts the least limit is another sender's, and raises the target.
// The target rises as the limit for each waiting stream falls, so no link's streams starve.
// On a noisy path the least limit grows with the noise, since the delays there are not its own.
// Once a buffer has overflowed, the target is a small part of that buffer.
// The link's timely streams add what they have in flight to the limit, so they starve no late one.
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

  // The link has recently had `sustained_bytes` in flight, and no round trip below `round_trip`.
  // Its host has `link_count` links.
  BacklogWindow(double sustained_bytes, Duration round_trip, size_t link_count, TimePoint now);

  bool HasRoom() const;
  // A late stream's frame ends with the operation that reaches this size.
  uint32_t GetFrameBytes() const;
  void AddSentBytes(uint64_t size_bytes, bool is_late) {
    (is_late ? sent_.late : sent_.timely) += static_cast<double>(size_bytes);
  }

  // For the first late stream in a while, on a link whose path has just held `size_bytes`.
  void RaiseLimit(double size_bytes) { limit_bytes_ = std::max(limit_bytes_, size_bytes); }

  // `count` streams still wait for room after a flush.
  void SetWaitingStreamCount(size_t count) { waiting_stream_count_ = count; }

  bool IsProbeDue() const;
  void OnProbeSent(TimePoint send_time);
  // All that was sent until `send_time` has left the network.
  void ConfirmBytes(TimePoint send_time);
  // `estimator` has seen the reply's round trip.
  void OnProbeReply(const Reply& reply, const QueueEstimator& estimator, TimePoint now);

 private:
  struct ByteCounts {
    double late = 0;
    double timely = 0;
  };
  struct Probe {
    TimePoint send_time;
    ByteCounts sent;
  };

  // Returns true if `signal` shows a new loss from a full queue.
  bool DetectOverflow(const QueueSignal& signal);
  // The limit's increase for each confirmed byte, if the queue leaves `headroom` of the target.
  double GetGrowthRate(double headroom) const;
  Duration ScaleTarget(Duration target) const;
  void LowerLimit(Duration queue_delay, Duration target, Duration round_trip, TimePoint now);

  double limit_bytes_;
  double min_limit_bytes_;
  size_t waiting_stream_count_ = 0;
  ByteCounts sent_;
  ByteCounts probed_;
  ByteCounts confirmed_;
  std::deque<Probe> probes_;
  // When half of the limit was last in use.
  TimePoint last_use_time_{};
  TimePoint last_loss_time_;
  TimePoint last_decrease_time_;
  // Since when the limit has been the least, with a queue above the target; or kNever.
  TimePoint starved_since_ = kNever;
  // The estimator's own may be from an earlier path, or from behind other links' backlogs.
  Duration base_round_trip_;
  Duration foreign_delay_{};
  // Once the queue has overflowed, this is about its depth.
  Duration max_queue_delay_{};
  double recent_loss_count_ = 0;
  bool has_overflowed_ = false;
};

}  // namespace cutover

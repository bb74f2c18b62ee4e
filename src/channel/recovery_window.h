#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <vector>

#include "base/clock.h"

namespace cutover {

// Bounds the operations in flight on a link, from the start of an outage until its backlog is sent.
// The windows of all streams toward one host far exceed that host's socket buffer, so releasing
// them together would lose packets, and each loss costs a timeout (journal/catch-up.md).
//
// Each segment of bytes is confirmed by a ping and not by acknowledgments, so a stream whose
// receiver is in a handoff holds no part of the window. A pong means that all before its ping has
// left the buffer.
class RecoveryWindow {
 public:
  // `round_trip` is the link's before the outage. The window starts closed.
  RecoveryWindow(Duration round_trip, size_t segment_bytes);

  bool HasRoom() const { return unanswered_pings_.size() < max_segment_count_; }
  bool HasUnansweredPings() const { return !unanswered_pings_.empty(); }

  // Allows one segment until the first pong, since a host that was paused must first empty its
  // buffer.
  void OnHeard() { max_segment_count_ = std::max<size_t>(max_segment_count_, 1); }

  // If these bytes end a segment, returns the time to put in the ping that must follow them.
  std::optional<TimePoint> AddSentBytes(size_t size_bytes, TimePoint now);

  // `ping_time` is that of any ping on the link that was sent after the outage.
  void OnPong(TimePoint ping_time, TimePoint now);

 private:
  size_t segment_bytes_;
  size_t initial_segment_count_;
  size_t max_segment_count_ = 0;
  TimePoint open_time_ = kNever;
  size_t partial_segment_bytes_ = 0;
  // In ascending order, one for each segment.
  std::vector<TimePoint> unanswered_pings_;
};

}  // namespace cutover

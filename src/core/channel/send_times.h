#pragma once

#include "base/clock.h"
#include "base/histogram.h"
#include "base/ids.h"

namespace cutover {

// When the unacknowledged operations of one stream were issued, in constant space
// (journal/send-latency.md). It stores the two oldest distinct times. Later operations share the
// second, so a latency is never understated, and is overstated by less than that of the oldest.
class SendTimes {
 public:
  // kNever if nothing is unacknowledged.
  TimePoint GetOldest() const { return oldest_time_; }

  void OnIssued(Sequence sequence, TimePoint now) {
    if (newer_sequence_ != 0 || now == oldest_time_) return;
    if (oldest_time_ == kNever) {
      oldest_time_ = now;
    } else {
      newer_sequence_ = sequence;
      newer_time_ = now;
    }
  }

  // Records the latency of each operation from `first` to `last`, which were the oldest.
  void OnAcknowledged(Sequence first, Sequence last, TimePoint now, Histogram& latency) {
    if (newer_sequence_ != 0 && newer_sequence_ <= last + 1) {
      latency.Record(now - oldest_time_, newer_sequence_ - first);
      first = newer_sequence_;
      oldest_time_ = newer_time_;
      newer_sequence_ = 0;
    }
    if (first <= last) latency.Record(now - oldest_time_, last + 1 - first);
  }

  // Nothing is unacknowledged any longer.
  void Clear() {
    oldest_time_ = kNever;
    newer_sequence_ = 0;
  }

 private:
  TimePoint oldest_time_ = kNever;
  // The first operation that was issued after oldest_time_; 0 if there is none.
  Sequence newer_sequence_ = 0;
  TimePoint newer_time_{};
};

}  // namespace cutover

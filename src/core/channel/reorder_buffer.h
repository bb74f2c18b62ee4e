#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "channel/frame.h"

namespace cutover {

// Bounds a gap report. Later gaps are reported once these are filled.
inline constexpr size_t kMaxReportedGaps = 32;

// The frames of one stream that arrived ahead of a gap, so that only the gap has to be sent again.
// Nothing in it is acknowledged or migrates, so it may be discarded at any time.
class ReorderBuffer {
 public:
  struct HeldFrame {
    SequenceRange range;
    std::string operations;
  };

  explicit ReorderBuffer(size_t max_bytes) : max_bytes_(max_bytes) {}

  // Holds a frame, or drops it if it does not fit. A frame without operations only tells how far
  // the sender has transmitted. Returns false if such a frame tells nothing new.
  bool Add(const StreamFrame& frame, TimePoint now = {});
  // The same for any `content` that belongs to the operations in `range`, such as their results.
  bool Add(SequenceRange range, ByteSpan content, TimePoint now);

  // Removes the first frame, unless operations between `applied` and it are missing.
  std::optional<HeldFrame> TakeNext(Sequence applied);

  bool HasGap(Sequence applied) const { return last_announced_ > applied; }
  // The first ranges above `applied` that have been transmitted and are not held, as far as the
  // frames that had arrived by `time` show them.
  std::vector<SequenceRange> ListGaps(Sequence applied, TimePoint time = kNever) const;

 private:
  struct Entry {
    Sequence last = 0;
    std::string operations;
    TimePoint arrival_time;
  };

  // By first sequence. They may overlap.
  std::map<Sequence, Entry> frames_;
  size_t max_bytes_;
  size_t size_bytes_ = 0;
  Sequence last_announced_ = 0;
  TimePoint announcement_time_{};
};

}  // namespace cutover

#pragma once

#include <vector>

#include "cutover/v1/drain.pb.h"
#include "drain/report/source_activity.h"

namespace cutover {

// Each figure is the median over the sources, from the start to the source's own finish.
struct MedianSource {
  // `activities` is not empty.
  explicit MedianSource(const std::vector<SourceActivity>& activities);

  SourceActivity activity;
  double total_seconds = 0;
  // Guest bytes per second of the first copy; 0 if no source copied any.
  double copy_rate = 0;
  // Bytes on the wire per second of sending.
  double wire_rate = 0;
};

// Reads `finish_seconds`, and sets `cause`, `detail` and `destination`. The cause is the largest of
// the terms by which the source's time exceeds the median's: more bytes, a lower rate, or more of
// another activity.
void ExplainStraggler(const SourceActivity& source, const MedianSource& median,
                      v1::TimeBreakdown::LastHost& host);

}  // namespace cutover

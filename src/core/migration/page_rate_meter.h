#pragma once

#include <cstdint>
#include <map>

#include "base/clock.h"
#include "base/ids.h"

namespace cutover {

// Measures how fast each destination takes this host's pages: acknowledged bytes over the time in
// which pages were in flight to it. Time that an attempt waits for the link does not count.
class PageRateMeter {
 public:
  void OnBatchSent(HostId destination, uint64_t page_bytes, TimePoint now);
  // `wire_bytes` is 0 for pages that failed or were cancelled.
  void OnBatchEnded(HostId destination, uint64_t page_bytes, uint64_t wire_bytes, TimePoint now);

  // Bytes per second; 0 until pages have been in flight for long enough.
  uint64_t GetRate(HostId destination, TimePoint now) const;

 private:
  struct Path {
    uint64_t bytes_in_flight = 0;
    // The last acknowledgment, or the first batch after an idle time.
    TimePoint interval_start;
    // Exponentially weighted sums.
    double size_bytes = 0;
    double busy_seconds = 0;
  };

  static bool IsExpired(const Path& path, TimePoint now);

  std::map<HostId, Path> paths_;
};

}  // namespace cutover

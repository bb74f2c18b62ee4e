#include "migration/page_rate_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace cutover {
namespace {

constexpr double kTimeConstantSeconds = 0.4;
// Longer than a connection's start, which says nothing of its rate.
constexpr double kMinBusySeconds = 0.2;
constexpr Duration kIdleLifetime = 2s;

}  // namespace

void PageRateMeter::OnBatchSent(HostId destination, uint64_t page_bytes, TimePoint now) {
  std::erase_if(paths_, [now](const auto& entry) { return IsExpired(entry.second, now); });
  Path& path = paths_[destination];
  if (path.bytes_in_flight == 0) path.interval_start = now;
  path.bytes_in_flight += page_bytes;
}

void PageRateMeter::OnBatchEnded(HostId destination, uint64_t page_bytes, uint64_t wire_bytes,
                                 TimePoint now) {
  Path& path = paths_.at(destination);
  path.bytes_in_flight -= page_bytes;
  const double seconds = ToSeconds(now - std::exchange(path.interval_start, now));
  // A batch of mostly zero pages is not limited by the path.
  if (wire_bytes < page_bytes / 8) return;
  const double weight = std::exp(-seconds / kTimeConstantSeconds);
  path.size_bytes = path.size_bytes * weight + static_cast<double>(wire_bytes);
  path.busy_seconds = path.busy_seconds * weight + seconds;
}

uint64_t PageRateMeter::GetRate(HostId destination, TimePoint now) const {
  const auto found = paths_.find(destination);
  if (found == paths_.end() || IsExpired(found->second, now)) return 0;
  const Path& path = found->second;
  const double seconds =
      path.busy_seconds + (path.bytes_in_flight > 0 ? ToSeconds(now - path.interval_start) : 0);
  if (seconds < kMinBusySeconds) return 0;
  // An upper bound, which falls while the path is stalled.
  double rate = (path.size_bytes + static_cast<double>(path.bytes_in_flight)) / seconds;
  if (path.busy_seconds > 0) rate = std::min(rate, path.size_bytes / path.busy_seconds);
  return static_cast<uint64_t>(std::ceil(rate));
}

bool PageRateMeter::IsExpired(const Path& path, TimePoint now) {
  return path.bytes_in_flight == 0 && now - path.interval_start > kIdleLifetime;
}

}  // namespace cutover

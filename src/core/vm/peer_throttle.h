#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <utility>

#include "channel/endpoint.h"

namespace cutover {

// Measures what each peer's grant accesses add to the remainder of a pre-copy, and limits that to
// one rate for every peer. So a peer below the limit never waits for one above it. An access that
// must wait stays in its stream, neither applied nor acknowledged.
class PeerThrottle {
 public:
  explicit PeerThrottle(Endpoint& endpoint);

  // For each peer. 0 lifts the limit.
  void SetRateLimit(double bytes_per_second);
  // The bytes per second of the fastest peer since the last call.
  double TakeHighestRate();

  // After false, the peer's stream is resumed when its next access is due.
  bool TryStartAccess(VmId peer);
  void AddBytes(VmId peer, uint64_t size_bytes);

 private:
  struct PeerUsage {
    uint64_t size_bytes = 0;
    TimePoint next_access_time;
  };

  TimePoint GetTime() const { return endpoint_.GetContext().timers.Now(); }
  void ResumeDueStreams();

  Endpoint& endpoint_;
  double bytes_per_second_ = 0;
  TimePoint interval_start_;
  std::map<VmId, PeerUsage> usage_by_peer_;
  std::set<std::pair<TimePoint, VmId>> waiting_peers_;
  Timer timer_;
};

}  // namespace cutover

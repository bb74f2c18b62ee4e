#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <set>
#include <utility>

#include "channel/endpoint.h"

namespace cutover {

// Measures what each peer's operations add to the remainder of a pre-copy, and limits that to
// one rate for every peer. So a peer below the limit never waits for one above it. An access that
// must wait stays in its stream, neither applied nor acknowledged.
class PeerThrottle {
 public:
  explicit PeerThrottle(Endpoint& endpoint);

  // For each peer. 0 lifts the limit.
  void SetRateLimit(double bytes_per_second);
  // No access starts before `time`.
  void HoldAccessesUntil(TimePoint time) { hold_end_ = time; }
  bool HasAccessed(VmId peer) const { return usage_by_peer_.contains(peer); }
  // The bytes per second of the fastest peer since the last call.
  double TakeHighestRate();

  // After false, the peer's stream is resumed when its next access is due.
  bool TryStartAccess(VmId peer);
  void AddBytes(VmId peer, uint64_t size_bytes);

  // The same for the operations that change ports and grants. A peer's first few changes after each
  // export neither count nor wait.
  bool TryStartTableChange(VmId peer);
  void AddTableBytes(VmId peer, uint64_t size_bytes);
  // Those that have counted since the last export.
  uint64_t GetUnexportedTableBytes() const { return unexported_table_bytes_; }
  void OnTablesExported();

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
  TimePoint hold_end_ = TimePoint::min();
  std::map<VmId, PeerUsage> usage_by_peer_;
  std::set<std::pair<TimePoint, VmId>> waiting_peers_;
  // Since the last export.
  absl::flat_hash_map<VmId, uint32_t> table_change_counts_;
  uint64_t unexported_table_bytes_ = 0;
  Timer timer_;
};

}  // namespace cutover

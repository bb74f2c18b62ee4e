#include "vm/peer_throttle.h"

#include <algorithm>

namespace cutover {
namespace {

// The most unused time that a peer can save up. It also makes up for a late timer.
constexpr Duration kMaxBurstTime = 10ms;
// No rate would make the changes of many peers with a few channels each any fewer.
constexpr uint32_t kMaxFreeTableChanges = 32;

}  // namespace

PeerThrottle::PeerThrottle(Endpoint& endpoint)
    : endpoint_(endpoint),
      interval_start_(GetTime()),
      timer_(endpoint.GetContext().timers, [this] { ResumeDueStreams(); }) {}

void PeerThrottle::SetRateLimit(double bytes_per_second) { bytes_per_second_ = bytes_per_second; }

double PeerThrottle::TakeHighestRate() {
  uint64_t max_bytes = 0;
  for (auto& [peer, usage] : usage_by_peer_) {
    max_bytes = std::max(max_bytes, std::exchange(usage.size_bytes, 0));
  }
  const TimePoint now = GetTime();
  const Duration interval = now - std::exchange(interval_start_, now);
  return static_cast<double>(max_bytes) / ToSeconds(std::max<Duration>(interval, 1us));
}

bool PeerThrottle::TryStartAccess(VmId peer) {
  // After the seal the destination acknowledges each forwarded frame, so this copy must apply it.
  if ((bytes_per_second_ == 0 && hold_end_ == TimePoint::min()) || !endpoint_.IsOpen()) return true;
  const TimePoint access_time = bytes_per_second_ == 0
                                    ? hold_end_
                                    : std::max(hold_end_, usage_by_peer_[peer].next_access_time);
  if (access_time <= GetTime()) return true;
  waiting_peers_.emplace(access_time, peer);
  timer_.StartNoLaterThan(access_time);
  return false;
}

void PeerThrottle::AddBytes(VmId peer, uint64_t size_bytes) {
  if (size_bytes == 0) return;
  PeerUsage& usage = usage_by_peer_[peer];
  usage.size_bytes += size_bytes;
  if (bytes_per_second_ == 0) return;
  usage.next_access_time = std::max(usage.next_access_time, GetTime() - kMaxBurstTime) +
                           FromSeconds(static_cast<double>(size_bytes) / bytes_per_second_);
}

bool PeerThrottle::TryStartTableChange(VmId peer) {
  return bytes_per_second_ == 0 || table_change_counts_[peer] <= kMaxFreeTableChanges ||
         TryStartAccess(peer);
}

void PeerThrottle::AddTableBytes(VmId peer, uint64_t size_bytes) {
  if (size_bytes == 0 || ++table_change_counts_[peer] <= kMaxFreeTableChanges) return;
  unexported_table_bytes_ += size_bytes;
  AddBytes(peer, size_bytes);
}

void PeerThrottle::OnTablesExported() {
  table_change_counts_.clear();
  unexported_table_bytes_ = 0;
}

void PeerThrottle::ResumeDueStreams() {
  const TimePoint now = GetTime();
  while (!waiting_peers_.empty() && waiting_peers_.begin()->first <= now) {
    const VmId peer = waiting_peers_.extract(waiting_peers_.begin()).value().second;
    endpoint_.GetStream(peer).ResumeOperations();
  }
  if (!waiting_peers_.empty()) timer_.StartAt(waiting_peers_.begin()->first);
}

}  // namespace cutover

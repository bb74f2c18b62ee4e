#pragma once

#include <algorithm>
#include <deque>
#include <map>

#include "base/clock.h"
#include "base/ids.h"

namespace cutover {

// The routes that wait for a speculative look-up, because their host is silent or slow. Hosts take
// turns, and a token bucket bounds the rate, since every host of a fleet may miss the same rack.
class LookupQueue {
 public:
  static constexpr int kBurstSize = 32;

  explicit LookupQueue(Duration token_interval) : token_interval_(token_interval) {}

  bool IsEmpty() const { return vms_by_host_.empty(); }
  void Push(HostId host, VmId vm) { vms_by_host_[host].push_back(vm); }

  // The queue must not be empty.
  VmId Pop() {
    auto entry = vms_by_host_.upper_bound(last_host_);
    if (entry == vms_by_host_.end()) entry = vms_by_host_.begin();
    last_host_ = entry->first;
    const VmId vm = entry->second.front();
    entry->second.pop_front();
    if (entry->second.empty()) vms_by_host_.erase(entry);
    return vm;
  }

  TimePoint GetNextTokenTime() const { return refill_end_ - (kBurstSize - 1) * token_interval_; }
  void TakeToken(TimePoint now) { refill_end_ = std::max(refill_end_, now) + token_interval_; }
  void ReturnToken() { refill_end_ -= token_interval_; }

 private:
  Duration token_interval_;
  // When the bucket is full again.
  TimePoint refill_end_{};
  HostId last_host_{};
  std::map<HostId, std::deque<VmId>> vms_by_host_;
};

}  // namespace cutover

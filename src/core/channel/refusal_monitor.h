#pragma once

#include <cstdint>

#include "base/clock.h"

namespace cutover {

// Bounds the head-of-line delay of a guest whose calls to all VMs share one queue, in which a
// refused call stays first until it is accepted.
class RefusalMonitor {
 public:
  // The capacity of a native guest's call queue.
  static constexpr uint64_t kQueueBytes = 256 << 10;

  void OnCallAccepted(uint64_t size_bytes) { accepted_bytes_ += size_bytes; }

  // Returns false, once in each kMaxQueueDelay, if refusals have let less than kQueueBytes pass.
  bool TryRefuseCall(TimePoint now) {
    const bool has_queue_passed = accepted_bytes_ >= kQueueBytes;
    if (!has_queue_passed && now < deadline_) return true;
    accepted_bytes_ = 0;
    deadline_ = now + kMaxQueueDelay;
    return has_queue_passed;
  }

 private:
  static constexpr Duration kMaxQueueDelay = 100ms;

  uint64_t accepted_bytes_ = kQueueBytes;
  TimePoint deadline_{};
};

}  // namespace cutover

#pragma once

#include <cstdint>

#include "channel/endpoint.h"
#include "migration/convergence.h"

namespace cutover {

// Slows a guest that fills its send logs faster than rounds can copy them. As in PeerConvergence,
// progress is judged once in each pass. The limit falls in steps, so that it reaches the streams
// with small logs only when passes are short (journal/bug-log-limit-blocks-call-queue.md).
class LogConvergence {
 public:
  explicit LogConvergence(Endpoint& endpoint) : endpoint_(endpoint) {}

  // `total_sent_bytes` is the sum over all rounds.
  void OnRoundStarted(uint64_t total_sent_bytes) {
    if (total_sent_bytes < pass_end_bytes_) return;
    const uint64_t size_bytes = endpoint_.GetUnexportedLogBytes();
    if (size_bytes <= kMaxUnlimitedBytes) {
      least_bytes_ = UINT64_MAX;
      return;
    }
    pass_end_bytes_ = total_sent_bytes + size_bytes;
    if (CountPlateau(0, size_bytes, least_bytes_) > 0)
      endpoint_.LimitUnexportedLogs(size_bytes / kReductionFactor);
  }

 private:
  // Logs that two rounds can carry are limited only when the cut is due.
  static constexpr uint64_t kMaxUnlimitedBytes = uint64_t{2} << 20;
  static constexpr uint64_t kReductionFactor = 4;

  Endpoint& endpoint_;
  uint64_t pass_end_bytes_ = 0;
  uint64_t least_bytes_ = UINT64_MAX;
};

}  // namespace cutover

#pragma once

#include <absl/status/status.h>

#include <cstdint>

#include "migration/convergence.h"
#include "migration/write_forwarder.h"
#include "vm/peer_throttle.h"

namespace cutover {

// Slows the fastest peers while their accesses keep the remainder above what FINAL may carry
// (journal/bugs/bug-peer-writes-grow-final.md), and staging their writes has not helped.
//
// A round carries only a part of a large remainder, so progress is judged once in each pass: the
// rounds that send as many bytes as remained at its start.
class PeerConvergence {
 public:
  PeerConvergence(PeerThrottle& throttle, WriteForwarder& forwarder)
      : throttle_(throttle), forwarder_(forwarder) {}

  // `total_sent_bytes` is the sum over all rounds. Fails if the lowest limit does not suffice.
  absl::Status OnRoundEnded(const RoundResult& round, uint64_t total_sent_bytes);
  // No limit applies while rounds are suspended.
  void SetSuspended(bool is_suspended);
  bool IsThrottling() const { return bytes_per_second_ > 0; }

 private:
  void StartPlateau(uint64_t access_bytes);

  PeerThrottle& throttle_;
  WriteForwarder& forwarder_;
  // The pass ends when `total_sent_bytes` reaches this.
  uint64_t pass_end_bytes_ = 0;
  // The remainder at the last progress, and the passes and time since then.
  uint64_t reference_bytes_ = UINT64_MAX;
  uint32_t plateau_count_ = 0;
  Duration plateau_duration_{};
  double bytes_per_second_ = 0;
};

}  // namespace cutover

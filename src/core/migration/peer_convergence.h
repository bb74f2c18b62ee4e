#pragma once

#include <absl/status/status.h>

#include <cstdint>

#include "migration/convergence.h"

namespace cutover {

// Slows the fastest peers while their accesses keep the remainder above what FINAL may carry
// (journal/bugs/bug-peer-writes-grow-final.md). A slowed peer's calls queue up, so this is the last
// remedy, and the limit rises again whenever the cut waits for something else.
//
// A round carries only a part of a large remainder, so progress is judged once in each pass: the
// rounds that send as many bytes as remained at its start.
class PeerConvergence {
 public:
  class Controls {
   public:
    virtual ~Controls() = default;

    // Starts a faster way of sending the peers' writes. Returns false if none is left.
    virtual bool TryAccelerateWrites() = 0;
    // Both as in PeerThrottle.
    virtual double TakeHighestPeerRate() = 0;
    virtual void SetPeerRateLimit(double bytes_per_second) = 0;
  };

  explicit PeerConvergence(Controls& controls) : controls_(controls) {}

  // `total_sent_bytes` is the sum over all rounds. Fails if the lowest limit does not suffice.
  absl::Status OnRoundEnded(const RoundResult& round, uint64_t total_sent_bytes,
                            bool has_heavy_loss = false);
  // No limit applies while rounds are suspended.
  void SetSuspended(bool is_suspended);
  bool IsThrottling() const { return bytes_per_second_ > 0; }

 private:
  void RelaxLimit(Duration round_duration);
  absl::Status LowerLimit(const RoundResult& round, double highest_rate);
  void StartPlateau(uint64_t access_bytes);

  Controls& controls_;
  // The pass ends when `total_sent_bytes` reaches this.
  uint64_t pass_end_bytes_ = 0;
  // The remainder at the last progress, and the passes and time since then.
  uint64_t reference_bytes_ = UINT64_MAX;
  uint32_t plateau_count_ = 0;
  Duration plateau_duration_{};
  // For how long the limit has not been what the cut waits for.
  Duration needless_duration_{};
  double bytes_per_second_ = 0;
  // Of the fastest peer, before the first limit.
  double unlimited_rate_ = 0;
};

}  // namespace cutover

#include "migration/peer_convergence.h"

#include <fmt/core.h>

#include <algorithm>

#include "hypervisor/guest_memory.h"

namespace cutover {
namespace {

// A write of a whole page then waits at most 167 ms for the one before it.
constexpr double kMinBytesPerSecond = 6 * kPageSize;
// One pass without progress may be noise.
constexpr uint32_t kPlateauPasses = 2;
// A slowed peer's calls queue up, so the first limit waits until no dip of the path's rate can
// explain the plateau.
constexpr Duration kMinPlateauDuration = 1s;

}  // namespace

absl::Status PeerConvergence::OnRoundEnded(const RoundResult& round, uint64_t total_sent_bytes) {
  forwarder_.OnRoundEnded(round);
  if (round.access_bytes <= round.max_access_bytes) {
    pass_end_bytes_ = 0;
    reference_bytes_ = UINT64_MAX;
    return absl::OkStatus();
  }
  plateau_duration_ += round.duration;
  if (total_sent_bytes < pass_end_bytes_) return absl::OkStatus();
  pass_end_bytes_ = total_sent_bytes + round.access_bytes;
  const double highest_rate = throttle_.TakeHighestRate();
  if (HasShrunk(round.access_bytes, reference_bytes_)) {
    StartPlateau(round.access_bytes);
    return absl::OkStatus();
  }
  if (++plateau_count_ < kPlateauPasses ||
      (!IsThrottling() && plateau_duration_ < kMinPlateauDuration)) {
    return absl::OkStatus();
  }
  StartPlateau(round.access_bytes);
  if (forwarder_.TryStartStaging()) return absl::OkStatus();
  forwarder_.DisableStaging();
  if (bytes_per_second_ == kMinBytesPerSecond) {
    return absl::ResourceExhaustedError(fmt::format(
        "the VM's peers access its memory faster than it can be copied: at {} bytes per second "
        "each, they leave {} bytes, and the handoff can carry {}",
        kMinBytesPerSecond, round.access_bytes, round.max_access_bytes));
  }
  const double rate = IsThrottling() ? std::min(highest_rate, bytes_per_second_) : highest_rate;
  bytes_per_second_ = std::max(kMinBytesPerSecond, rate / 2);
  throttle_.SetRateLimit(bytes_per_second_);
  return absl::OkStatus();
}

void PeerConvergence::StartPlateau(uint64_t access_bytes) {
  reference_bytes_ = access_bytes;
  plateau_count_ = 0;
  plateau_duration_ = {};
}

void PeerConvergence::SetSuspended(bool is_suspended) {
  throttle_.SetRateLimit(is_suspended ? 0 : bytes_per_second_);
  pass_end_bytes_ = 0;
  reference_bytes_ = UINT64_MAX;
}

}  // namespace cutover

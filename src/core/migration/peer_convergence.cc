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
// No dip of the path's rate explains a plateau of this length, and no cut takes it.
constexpr Duration kMinPlateauDuration = 1s;
// A fault on the way to the destination should cost the move time, and its healthy peers none.
constexpr int kLossyTimeDivisor = 32;

}  // namespace

absl::Status PeerConvergence::OnRoundEnded(const RoundResult& round, uint64_t total_sent_bytes,
                                           bool has_heavy_loss) {
  const bool fits_final = round.access_bytes <= round.max_access_bytes;
  if (fits_final) {
    pass_end_bytes_ = 0;
    reference_bytes_ = UINT64_MAX;
  }
  // A limit on the guest delays no peer, so it comes first.
  if (fits_final || round.peer_bytes < round.guest_bytes) {
    RelaxLimit(round.duration);
    return absl::OkStatus();
  }
  needless_duration_ = {};
  plateau_duration_ += round.duration / (has_heavy_loss ? kLossyTimeDivisor : 1);
  if (total_sent_bytes < pass_end_bytes_) return absl::OkStatus();
  pass_end_bytes_ = total_sent_bytes + round.access_bytes;
  const double highest_rate = controls_.TakeHighestPeerRate();
  if (HasShrunk(round.access_bytes, reference_bytes_)) {
    StartPlateau(round.access_bytes);
    return absl::OkStatus();
  }
  if (++plateau_count_ < kPlateauPasses ||
      (!IsThrottling() && plateau_duration_ < kMinPlateauDuration)) {
    return absl::OkStatus();
  }
  StartPlateau(round.access_bytes);
  return controls_.TryAccelerateWrites() ? absl::OkStatus() : LowerLimit(round, highest_rate);
}

absl::Status PeerConvergence::LowerLimit(const RoundResult& round, double highest_rate) {
  if (bytes_per_second_ == kMinBytesPerSecond) {
    return absl::ResourceExhaustedError(fmt::format(
        "the VM's peers access its memory faster than it can be copied: at {} bytes per second "
        "each, they leave {} bytes, and the handoff can carry {}",
        kMinBytesPerSecond, round.access_bytes, round.max_access_bytes));
  }
  if (!IsThrottling()) bytes_per_second_ = unlimited_rate_ = highest_rate;
  bytes_per_second_ = std::max(kMinBytesPerSecond, std::min(highest_rate, bytes_per_second_) / 2);
  controls_.SetPeerRateLimit(bytes_per_second_);
  return absl::OkStatus();
}

void PeerConvergence::RelaxLimit(Duration round_duration) {
  if (!IsThrottling()) return;
  for (needless_duration_ += round_duration; needless_duration_ >= kMinPlateauDuration;
       needless_duration_ -= kMinPlateauDuration) {
    bytes_per_second_ = 2 * bytes_per_second_ < unlimited_rate_ ? 2 * bytes_per_second_ : 0;
    controls_.SetPeerRateLimit(bytes_per_second_);
  }
}

void PeerConvergence::StartPlateau(uint64_t access_bytes) {
  reference_bytes_ = access_bytes;
  plateau_count_ = 0;
  plateau_duration_ = {};
}

void PeerConvergence::SetSuspended(bool is_suspended) {
  controls_.SetPeerRateLimit(is_suspended ? 0 : bytes_per_second_);
  pass_end_bytes_ = 0;
  reference_bytes_ = UINT64_MAX;
}

}  // namespace cutover

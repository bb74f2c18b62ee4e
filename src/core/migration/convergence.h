#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "migration/migration_options.h"

namespace cutover {

// State is encoded on the host's thread, so a round carries only this much of the peers' writes.
inline constexpr uint64_t kMaxForwardedBytes = uint64_t{2} << 20;

// The most memory that an inline round carries.
inline uint64_t GetMaxInlineBytes(const MigrationOptions& options) {
  return 2 * options.final_budget_bytes;
}

// What is left to send after a round, and how that round went.
struct RoundResult {
  uint64_t guest_bytes = 0;
  // The bytes that peers have written, and the changes to tables, send logs, cached results and
  // queued events.
  uint64_t peer_bytes = 0;
  uint64_t sent_page_bytes = 0;
  Duration duration{};
  bool is_guest_paused = false;
  // The queued events among peer_bytes. No round carries them: a running guest consumes them.
  uint64_t event_bytes = 0;
  // The part of peer_bytes that a PeerThrottle can reduce, and the most of it that FINAL
  // can carry in time.
  uint64_t access_bytes = 0;
  uint64_t max_access_bytes = 0;
  // How long FINAL may take, and whether an earlier handoff of the VM has timed out.
  Duration max_final_time = Duration::max();
  bool has_handoff_timed_out = false;
};

// One round without progress may be noise.
inline constexpr uint32_t kPlateauRounds = 2;

// Returns `count` plus one, or 0 if a remainder of `bytes` is real progress. Updates `least_bytes`.
uint32_t CountPlateau(uint32_t count, uint64_t bytes, uint64_t& least_bytes);

// Decides after each round whether to cut, pause, throttle or go on (journal/pre-copy.md).
class Convergence {
 public:
  enum class Step : uint8_t {
    kContinue,
    // Continue with a round that carries its pages in the state.
    kContinueInline,
    // Limit the guest to GetDirtyRateLimit(), and continue.
    kThrottle,
    // Rounds are as short as they get and FINAL cannot hold the rest: send it with the guest
    // paused.
    kPause,
    // The same, for a rest that one inline round can carry.
    kPauseInline,
    // Run the paused guest again, so that it consumes events that FINAL cannot hold, and continue.
    kUnpause,
    kCut,
  };

  explicit Convergence(const MigrationOptions& options) : options_(options) {}

  Step ChooseStep(const RoundResult& round);

  // True if peer writes should go as byte ranges with the tables, and not as whole pages.
  bool ShouldForwardWrites(uint64_t peer_bytes) const;

  // True once forwarding and a lower limit on the guest, which delay no peer, have done their part.
  bool CanOnlyPeersShortenRounds(const RoundResult& round) const;

  // Lowers the limit, because a pause did not end in time.
  void OnPauseTimeout(const RoundResult& round);
  // Rounds have stopped for a while, so the next remainder says nothing about their progress.
  void OnRoundsResumed();
  double GetDirtyRateLimit() const { return pages_per_second_; }

 private:
  Step ChooseStepForSizes(const RoundResult& round);
  bool IsFinalTooSlow(const RoundResult& round) const;
  Step ChooseStepForSlowFinal(const RoundResult& round);
  bool IsOutlier(const RoundResult& round) const;
  // Nullopt if neither the last round nor the next is inline.
  std::optional<Step> ChooseInlineStep(const RoundResult& round);
  bool IsInlineRoundUseful(const RoundResult& round, bool was_inline) const;
  double GetMinDirtyRate() const;
  bool IsFullyThrottled() const {
    return pages_per_second_ > 0 && pages_per_second_ <= GetMinDirtyRate();
  }
  void TightenLimit(const RoundResult& round);
  void TrackPeers(const RoundResult& round, bool is_guest_small);

  const MigrationOptions& options_;
  // What FINAL may carry beyond its budget. Each is 0 unless rounds cannot get below that.
  uint64_t guest_allowance_ = 0;
  uint64_t peer_allowance_ = 0;
  // Only rounds on the page threads count for this and for guest_plateau_count_.
  uint64_t least_guest_bytes_ = UINT64_MAX;
  uint64_t least_peer_bytes_ = UINT64_MAX;
  uint64_t last_peer_bytes_ = UINT64_MAX;
  uint32_t guest_plateau_count_ = 0;
  uint32_t peer_plateau_count_ = 0;
  // Rounds of whole pages have not kept up with the peers, and would undo what forwarding gains.
  bool is_forwarding_ = false;
  // The inline rounds that did not shrink a remainder that FINAL could hold.
  uint32_t inline_plateau_count_ = 0;
  // Those that did not shrink a larger one, and the outliers.
  uint32_t regression_count_ = 0;
  // The remainder before the last round, if that was inline.
  std::optional<uint64_t> bytes_before_inline_;
  double pages_per_second_ = 0;
  // Of the rounds that were large enough to show the link's rate.
  double max_page_rate_ = 0;
  uint32_t rate_sample_count_ = 0;
};

}  // namespace cutover

#pragma once

#include <cstdint>
#include <limits>

#include "base/clock.h"
#include "migration/migration_options.h"

// The rules that end a pre-copy, as pure functions (journal/convergence.md).
namespace cutover {

// A round waits for only this much of the peers' writes, since slowed streams wait for the next.
// Toward version 0.6.0 its own state carries them, which the host's thread encodes in one step.
inline constexpr uint64_t kMaxForwardedBytes = uint64_t{2} << 20;

// That thread encodes this much in less time than it takes to wake the page threads.
inline constexpr uint64_t kMaxEagerlyForwardedBytes = uint64_t{256} << 10;

// The most memory that an inline round carries.
inline uint64_t GetMaxInlineBytes(const MigrationOptions& options) {
  return 2 * options.final_budget_bytes;
}

// What is left to send after a round, and how that round went.
struct RoundResult {
  uint64_t GetRemainingBytes() const { return guest_bytes + peer_bytes; }

  uint64_t guest_bytes = 0;
  // The bytes that peers have written, and the changes to tables, send logs, cached results and
  // queued events.
  uint64_t peer_bytes = 0;
  uint64_t sent_page_bytes = 0;
  Duration duration{};
  bool is_guest_paused = false;
  bool is_guest_throttled = false;
  // The queued events among peer_bytes. No round carries them: a running guest consumes them.
  uint64_t event_bytes = 0;
  // The part of peer_bytes that a PeerThrottle can reduce, with the writes in flight that FINAL
  // would wait behind, and the most of both that can arrive in time.
  uint64_t access_bytes = 0;
  uint64_t max_access_bytes = 0;
  // The most guest_bytes that FINAL can carry in time, and within its budget.
  uint64_t max_guest_bytes = 0;
  // The size of the whole pages that peers have written to.
  uint64_t peer_page_bytes = 0;
  // Whether a LogConvergence slows the VM's own streams.
  bool are_logs_limited = false;
};

// What the rounds so far have shown. A round has stalled if it has not shrunk the remainder.
struct RoundHistory {
  uint64_t last_remaining_bytes = std::numeric_limits<uint64_t>::max();
  // The stalled rounds that left more of the guest's pages than FINAL can carry, and the others.
  uint32_t stalls_before_pause = 0;
  uint32_t stalls_before_cut = 0;
  bool has_pause_timed_out = false;
};

enum class Step : uint8_t {
  kContinue,
  // Continue with a round that carries its pages in the state.
  kContinueInline,
  // Rounds are as short as they get and FINAL cannot hold the rest: send it with the guest paused.
  kPause,
  // The same, for a rest that one inline round can carry.
  kPauseInline,
  // Run the paused guest again, so that it consumes events that FINAL cannot hold, and continue.
  kUnpause,
  kCut,
};

struct Decision {
  Step step;
  // It includes the round.
  RoundHistory history;
};

// Continues while rounds shrink the remainder. Each stalled round raises the size that is accepted
// for a pause or for the cut, so every sequence of rounds ends, and with a size close to its least.
Decision ChooseStep(RoundHistory history, const RoundResult& round,
                    const MigrationOptions& options);

// How the next round should deal with the pages that peers have written to.
enum class PeerPageStep : uint8_t {
  kSendPages,
  // The page threads do not catch up, but need little time if the peers wait meanwhile.
  kHoldAndSendPages,
  // From now on their writes go as byte ranges.
  kForward,
};

PeerPageStep ChoosePeerPageStep(const RoundResult& round, const MigrationOptions& options);

// True if the guest could be paused for another round like `round`.
bool IsShortRound(const RoundResult& round, const MigrationOptions& options);

// Both in pages per second, over the same interval.
struct RateSample {
  // How fast the attempt can send pages that it has sent before.
  double resend_rate = 0;
  // How fast the guest dirties such pages.
  double dirty_rate = 0;
};

// In pages per second.
struct DirtyRateLimit {
  // 0 for no limit.
  double limit = 0;
  // What the guest would dirty without it.
  double demand = 0;
  double last_resend_rate = std::numeric_limits<double>::infinity();
  double peak_resend_rate = 0;
};

// A guest runs at full speed until it undoes nearly all that the link does, and is then held to
// this share of the link. Going slowly for long would cost both more time and more of its work.
inline constexpr double kThrottledShare = 0.25;

DirtyRateLimit ChooseDirtyRateLimit(const DirtyRateLimit& current, const RateSample& sample);

// True if a backlog has fallen far enough below `reference_bytes` to count as progress.
inline bool HasShrunk(uint64_t size_bytes, uint64_t reference_bytes) {
  return size_bytes < reference_bytes - (reference_bytes / 10);
}

}  // namespace cutover

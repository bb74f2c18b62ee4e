#include "migration/convergence.h"

#include <algorithm>

#include "hypervisor/guest_memory.h"

namespace cutover {
namespace {

// This share of FINAL's budget is not worth a round, nor this share of a round a change of method.
constexpr uint64_t kNegligibleDivisor = 8;
// A round is short if a pause for it would time out only after this many times its duration.
constexpr int kPauseMargin = 8;
// The page threads remove a backlog of more inline rounds than this faster.
constexpr uint64_t kMaxInlineBacklogRounds = 4;
// A loop that receives writes has no time to forward more. Page threads that are faster take the
// pages that peers write in full.
constexpr double kMaxForwardedBytesPerSecond = 400e6;
// A native guest also waits for each page that it dirties in answer to a peer: 4 ms at the first
// rate, and 16 ms at the second, which is only for a link that has never been faster.
constexpr double kMinPagesPerSecond = 250;
constexpr double kMinPagesPerSecondOnSlowLink = 64;

// It doubles with every second stall, since one may be only a late wake-up.
uint64_t GetAcceptedBytes(uint64_t negligible_bytes, uint32_t stall_count) {
  return negligible_bytes << std::min(stall_count / 2, 32U);
}

// An inline round has half the wake-ups of one on the page threads, so it leaves less. It also
// touches the buffers that FINAL will use, while the guest still runs.
bool CanContinueInline(const RoundHistory& history, const RoundResult& round,
                       const MigrationOptions& options) {
  const uint64_t round_count = history.stalls_before_pause > 0 ? kMaxInlineBacklogRounds : 1;
  return options.sends_last_rounds_inline && !round.is_guest_paused &&
         IsShortRound(round, options) &&
         round.GetRemainingBytes() <= round_count * GetMaxInlineBytes(options);
}

// Long rounds are for the throttles to shorten. Neither does if their cause is accesses that FINAL
// can carry.
bool CanPause(const RoundResult& round, const MigrationOptions& options) {
  const bool are_accesses_accepted =
      round.access_bytes > round.guest_bytes && round.access_bytes <= round.max_access_bytes;
  return !round.is_guest_paused &&
         (IsShortRound(round, options) || round.is_guest_throttled || are_accesses_accepted);
}

// The largest remainder for which the guest is paused. Rounds do not shrink logs that refill to
// their limit, and each one adds to the backlog of the slowed streams.
uint64_t GetMaxPauseBytes(const RoundHistory& history, const RoundResult& round,
                          uint64_t negligible_bytes, bool is_short) {
  const bool ends_log_limit = round.are_logs_limited && is_short && !history.has_pause_timed_out;
  return std::max(GetAcceptedBytes(negligible_bytes, history.stalls_before_pause),
                  ends_log_limit ? round.max_access_bytes : 0);
}

}  // namespace

bool IsShortRound(const RoundResult& round, const MigrationOptions& options) {
  return round.duration <= options.pause_timeout / kPauseMargin;
}

Decision ChooseStep(RoundHistory history, const RoundResult& round,
                    const MigrationOptions& options) {
  const uint64_t size_bytes = round.GetRemainingBytes();
  const uint64_t budget_bytes = options.final_budget_bytes;
  const uint64_t negligible_bytes = std::max(budget_bytes / kNegligibleDivisor, kPageSize / 4UL);
  const bool has_stalled = size_bytes + negligible_bytes >= history.last_remaining_bytes;
  const bool is_short = IsShortRound(round, options);
  history.last_remaining_bytes = size_bytes;
  const bool is_guest_large = round.guest_bytes > round.max_guest_bytes;
  const bool can_pause = CanPause(round, options);
  if (has_stalled && is_guest_large && can_pause) ++history.stalls_before_pause;
  const bool can_continue_inline = CanContinueInline(history, round, options);
  const Step next_round = can_continue_inline ? Step::kContinueInline : Step::kContinue;

  if (is_guest_large) {
    if (!can_pause || size_bytes > GetMaxPauseBytes(history, round, negligible_bytes, is_short)) {
      return {next_round, history};
    }
    // What a throttled guest still dirties, it dirties in answer to its peers. No pause holds that.
    if (!is_short && history.has_pause_timed_out && round.access_bytes <= round.max_access_bytes) {
      return {Step::kCut, history};
    }
    const bool fits_inline = can_continue_inline && size_bytes <= GetMaxInlineBytes(options);
    return {fits_inline ? Step::kPauseInline : Step::kPause, history};
  }

  const uint64_t accepted_bytes = GetAcceptedBytes(negligible_bytes, history.stalls_before_cut);
  if (round.is_guest_paused && round.event_bytes > std::max(budget_bytes, accepted_bytes)) {
    history.stalls_before_cut += 2;
    return {Step::kUnpause, history};
  }
  // A PeerConvergence reduces these.
  if (round.access_bytes > round.max_access_bytes) return {Step::kContinue, history};
  if (has_stalled) ++history.stalls_before_cut;
  // Only inline rounds are cheap enough to repeat for the chance of a smaller FINAL. Another round
  // adds more to a pause than it takes from FINAL.
  const bool is_last_round = round.is_guest_paused
                                 ? has_stalled || !is_short || size_bytes <= budget_bytes / 2
                                 : has_stalled && !can_continue_inline;
  // Each further round would only add to the backlog of the streams that are slowed.
  const uint64_t max_bytes = round.are_logs_limited ? round.max_access_bytes : budget_bytes;
  const bool fits = size_bytes <= accepted_bytes || (is_last_round && size_bytes <= max_bytes);
  return {fits ? Step::kCut : next_round, history};
}

PeerPageStep ChoosePeerPageStep(const RoundResult& round, const MigrationOptions& options) {
  if (round.sent_page_bytes == 0 || round.peer_page_bytes <= round.guest_bytes ||
      round.peer_page_bytes <=
          std::max(round.sent_page_bytes / kNegligibleDivisor, kMaxEagerlyForwardedBytes)) {
    return PeerPageStep::kSendPages;
  }
  const double page_rate = static_cast<double>(round.sent_page_bytes) /
                           ToSeconds(std::max<Duration>(round.duration, 1us));
  if (page_rate < kMaxForwardedBytesPerSecond || 2 * round.access_bytes < round.peer_page_bytes)
    return PeerPageStep::kForward;
  if (2 * round.peer_page_bytes <= round.sent_page_bytes) return PeerPageStep::kSendPages;
  return static_cast<double>(round.peer_page_bytes) <= page_rate * ToSeconds(options.pause_timeout)
             ? PeerPageStep::kHoldAndSendPages
             : PeerPageStep::kForward;
}

DirtyRateLimit ChooseDirtyRateLimit(const DirtyRateLimit& current, const RateSample& sample) {
  // One slow sample may be due to a fault.
  const double resend_rate = std::max(sample.resend_rate, current.last_resend_rate);
  const double demand = std::max(sample.dirty_rate, current.limit > 0 ? current.demand : 0);
  const bool converges = demand <= (1 - kThrottledShare) * resend_rate;
  const double peak_rate = std::max(sample.resend_rate, current.peak_resend_rate);
  const double min_limit =
      std::clamp(kThrottledShare * peak_rate, kMinPagesPerSecondOnSlowLink, kMinPagesPerSecond);
  return {.limit = converges ? 0 : std::max(kThrottledShare * resend_rate, min_limit),
          .demand = demand,
          .last_resend_rate = sample.resend_rate,
          .peak_resend_rate = peak_rate};
}

}  // namespace cutover

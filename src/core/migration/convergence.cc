#include "migration/convergence.h"

#include <algorithm>
#include <utility>

#include "hypervisor/guest_memory.h"

namespace cutover {
namespace {

// A round that leaves more than this share of the last remainder has made no real progress.
constexpr double kPlateauRatio = 0.8;
// A remainder below this share of the budget is not worth another round.
constexpr uint64_t kSmallBudgetDivisor = 8;
// If a round with many peer writes takes longer, the host's thread is too busy for inline rounds.
constexpr Duration kMaxPeerRoundBeforeInline = 2ms;
// A round that takes at most this share of the pause timeout is short.
constexpr int kShortRoundDivisor = 8;
// Peers' writes do not count as load if the guest dirties this many times more.
constexpr uint64_t kGuestToPeerRatio = 8;
// Inline rounds go on only while the remainder is at most this many of them.
constexpr uint64_t kMaxInlineBacklogRounds = 4;
// Once FINAL could hold the remainder, the size that is accepted for the cut doubles after every
// second inline round that does not shrink it, and this many end them.
constexpr uint32_t kMaxInlinePlateauRounds = 6;
// Cold buffers or a late wake-up make a short round regress. This many regressions end the inline
// rounds, and a few more are tolerated so that the pause starts from a typical remainder.
constexpr uint32_t kMaxInlineRegressions = 10;
constexpr uint32_t kMaxRegressions = 14;
// A round that takes more than this share of the pause timeout is no mere outlier.
constexpr int kOutlierRoundDivisor = 4;
constexpr uint64_t kMaxEagerlyForwardedBytes = uint64_t{256} << 10;
constexpr uint64_t kMinAllowanceBytes = uint64_t{32} << 10;
constexpr uint64_t kMaxAllowanceBytes = uint64_t{256} << 20;
// A native guest also waits for each page that it dirties in answer to a peer, so only a link that
// needs it gets a lower limit: a quarter of its rate.
constexpr double kMinPagesPerSecond = 250;
constexpr double kMinPagesPerSecondOnSlowLink = 64;
// A smaller round shows the latency, and not the link's rate, unless it takes several round trips.
constexpr uint64_t kMinRateSampleBytes = uint64_t{512} << 10;
constexpr uint64_t kMinLongRateSampleBytes = uint64_t{64} << 10;
constexpr Duration kLongRoundDuration = 100ms;

double GetPageRate(const RoundResult& round) {
  return static_cast<double>(round.sent_page_bytes) / kPageSize /
         ToSeconds(std::max<Duration>(round.duration, 1us));
}

void GrowAllowance(uint64_t& size_bytes) {
  size_bytes = std::clamp(2 * size_bytes, kMinAllowanceBytes, kMaxAllowanceBytes);
}

}  // namespace

uint32_t CountPlateau(uint32_t count, uint64_t bytes, uint64_t& least_bytes) {
  const bool has_shrunk =
      static_cast<double>(bytes) < kPlateauRatio * static_cast<double>(least_bytes);
  // Against the lowest so far, so that a remainder that only fluctuates is a plateau too.
  least_bytes = std::min(least_bytes, bytes);
  return has_shrunk ? 0 : count + 1;
}

Convergence::Step Convergence::ChooseStep(const RoundResult& round) {
  if (round.sent_page_bytes >=
      (round.duration >= kLongRoundDuration ? kMinLongRateSampleBytes : kMinRateSampleBytes)) {
    max_page_rate_ = std::max(max_page_rate_, GetPageRate(round));
    ++rate_sample_count_;
  }
  const Step step = ChooseStepForSizes(round);
  if (step == Step::kCut && IsFinalTooSlow(round)) return ChooseStepForSlowFinal(round);
  // No allowance covers accesses, since a PeerConvergence can reduce them.
  return step == Step::kCut && round.access_bytes > round.max_access_bytes ? Step::kContinue : step;
}

// On a slow link, even the budget takes too long. Rounds are also slow when they share a fast link,
// which FINAL does not, so this needs further evidence.
bool Convergence::IsFinalTooSlow(const RoundResult& round) const {
  if (!round.has_handoff_timed_out && pages_per_second_ == 0) return false;
  if (round.is_guest_paused || round.sent_page_bytes == 0 ||
      round.guest_bytes <= options_.final_budget_bytes / kSmallBudgetDivisor ||
      (IsFullyThrottled() && guest_plateau_count_ >= kPlateauRounds)) {
    return false;
  }
  const double seconds = static_cast<double>(std::min(round.guest_bytes, round.sent_page_bytes)) /
                         kPageSize / GetPageRate(round);
  return seconds > ToSeconds(round.max_final_time);
}

Convergence::Step Convergence::ChooseStepForSlowFinal(const RoundResult& round) {
  if (guest_plateau_count_ < kPlateauRounds) return Step::kContinue;
  TightenLimit(round);
  return Step::kThrottle;
}

bool Convergence::CanOnlyPeersShortenRounds(const RoundResult& round) const {
  return is_forwarding_ &&
         (round.guest_bytes <= guest_allowance_ + (options_.final_budget_bytes / 2) ||
          IsFullyThrottled());
}

Convergence::Step Convergence::ChooseStepForSizes(const RoundResult& round) {
  const uint64_t budget_bytes = options_.final_budget_bytes;
  if (round.is_guest_paused && round.event_bytes > budget_bytes + peer_allowance_) {
    // A guest that always has this much in flight would otherwise never be cut.
    GrowAllowance(peer_allowance_);
    return Step::kUnpause;
  }
  const uint64_t guest_bytes = round.guest_bytes - std::min(round.guest_bytes, guest_allowance_);
  if (!bytes_before_inline_) {
    guest_plateau_count_ =
        CountPlateau(guest_plateau_count_, round.guest_bytes, least_guest_bytes_);
  }
  TrackPeers(round, /*is_guest_small=*/guest_bytes <= budget_bytes / 2);
  const uint64_t peer_bytes = round.peer_bytes - std::min(round.peer_bytes, peer_allowance_);

  if (!round.is_guest_paused) {
    if (IsOutlier(round)) {
      ++regression_count_;
      bytes_before_inline_.reset();
      return Step::kContinue;
    }
    if (const std::optional<Step> step = ChooseInlineStep(round)) return *step;
  }
  if (guest_bytes + peer_bytes <= budget_bytes) {
    // Another round would add more to a pause than it takes from FINAL.
    const uint64_t small_bytes = budget_bytes / (round.is_guest_paused ? 2 : kSmallBudgetDivisor);
    // A round with the guest paused takes a round trip, in which its peers write as much again.
    const bool is_long_pause =
        round.is_guest_paused && round.duration > options_.pause_timeout / kShortRoundDivisor;
    const bool is_worth_a_round =
        !is_long_pause && guest_bytes + peer_bytes > small_bytes &&
        (guest_bytes >= peer_bytes ? guest_plateau_count_ : peer_plateau_count_) == 0;
    return is_worth_a_round ? Step::kContinue : Step::kCut;
  }
  if (guest_bytes <= budget_bytes / 2 || guest_plateau_count_ < kPlateauRounds) {
    return Step::kContinue;
  }
  if (IsFullyThrottled() || (round.duration <= options_.pause_timeout / kShortRoundDivisor &&
                             round.peer_bytes <= kMaxForwardedBytes)) {
    return Step::kPause;
  }
  TightenLimit(round);
  return Step::kThrottle;
}

// The page threads have left much less before. They remove a backlog faster than inline rounds do,
// and a pause would last for all of it.
bool Convergence::IsOutlier(const RoundResult& round) const {
  const uint64_t inline_bytes = GetMaxInlineBytes(options_);
  return regression_count_ < kMaxRegressions &&
         round.duration <= options_.pause_timeout / kOutlierRoundDivisor &&
         least_guest_bytes_ <= inline_bytes * kMaxInlineBacklogRounds &&
         round.guest_bytes > least_guest_bytes_ + inline_bytes;
}

// An inline round has half the wake-ups of one on the page threads, so it leaves less. It also
// touches the buffers that FINAL will use, while the guest still runs.
std::optional<Convergence::Step> Convergence::ChooseInlineStep(const RoundResult& round) {
  const uint64_t size_bytes = round.guest_bytes + round.peer_bytes;
  const uint64_t budget_bytes = options_.final_budget_bytes;
  const std::optional<uint64_t> last_bytes = std::exchange(bytes_before_inline_, std::nullopt);
  if (last_bytes && size_bytes + (budget_bytes / kSmallBudgetDivisor) >= *last_bytes) {
    ++(size_bytes <= budget_bytes ? inline_plateau_count_ : regression_count_);
  }
  if (IsInlineRoundUseful(round, /*was_inline=*/last_bytes.has_value())) {
    bytes_before_inline_ = size_bytes;
    return Step::kContinueInline;
  }
  if (!last_bytes) return std::nullopt;
  if (size_bytes <= budget_bytes) return Step::kCut;
  if (regression_count_ >= kMaxInlineRegressions && size_bytes <= GetMaxInlineBytes(options_) &&
      round.peer_bytes <= budget_bytes / 2) {
    return Step::kPauseInline;
  }
  // What a round of bounded size has left is no reason for a longer pause, or to throttle.
  return Step::kContinue;
}

bool Convergence::IsInlineRoundUseful(const RoundResult& round, bool was_inline) const {
  const uint64_t size_bytes = round.guest_bytes + round.peer_bytes;
  const uint64_t accepted_bytes = options_.final_budget_bytes / kSmallBudgetDivisor
                                  << (inline_plateau_count_ / 2);
  const Duration max_duration = round.guest_bytes > round.peer_bytes * kGuestToPeerRatio
                                    ? options_.pause_timeout / kShortRoundDivisor
                                    : kMaxPeerRoundBeforeInline;
  const bool prefers_batches = !was_inline && guest_plateau_count_ == 0;
  return options_.sends_last_rounds_inline && inline_plateau_count_ < kMaxInlinePlateauRounds &&
         regression_count_ < kMaxInlineRegressions && round.duration <= max_duration &&
         size_bytes > accepted_bytes &&
         size_bytes <=
             GetMaxInlineBytes(options_) * (prefers_batches ? 1 : kMaxInlineBacklogRounds);
}

// While the guest's pages set the length of a round, what peers write in it says nothing about
// them.
void Convergence::TrackPeers(const RoundResult& round, bool is_guest_small) {
  const bool has_decreased = round.peer_bytes < last_peer_bytes_;
  last_peer_bytes_ = round.peer_bytes;
  if (!is_guest_small && round.guest_bytes >= round.peer_bytes) {
    peer_plateau_count_ = 0;
    is_forwarding_ = false;
    least_peer_bytes_ = UINT64_MAX;
    return;
  }
  peer_plateau_count_ = CountPlateau(peer_plateau_count_, round.peer_bytes, least_peer_bytes_);
  is_forwarding_ = is_forwarding_ || peer_plateau_count_ >= kPlateauRounds;
  // If even forwarding does not keep up, FINAL grows by what it may have to carry.
  const uint64_t final_bytes =
      round.peer_bytes - round.access_bytes + std::min(round.access_bytes, round.max_access_bytes);
  if (is_guest_small && !has_decreased && peer_plateau_count_ > 2 * kPlateauRounds &&
      peer_allowance_ < final_bytes) {
    GrowAllowance(peer_allowance_);
  }
}

bool Convergence::ShouldForwardWrites(uint64_t peer_bytes) const {
  return options_.sends_peer_writes_as_ranges &&
         (peer_bytes <= kMaxEagerlyForwardedBytes || is_forwarding_);
}

void Convergence::OnPauseTimeout(const RoundResult& round) {
  // What a fully throttled guest still dirties, it dirties in answer to its peers.
  if (IsFullyThrottled()) GrowAllowance(guest_allowance_);
  TightenLimit(round);
}

void Convergence::OnRoundsResumed() {
  least_guest_bytes_ = least_peer_bytes_ = last_peer_bytes_ = UINT64_MAX;
  bytes_before_inline_.reset();
}

// One slow round may be due to a fault.
double Convergence::GetMinDirtyRate() const {
  if (rate_sample_count_ < kPlateauRounds) return kMinPagesPerSecond;
  return std::clamp(max_page_rate_ / 4, kMinPagesPerSecondOnSlowLink, kMinPagesPerSecond);
}

// At half the rate of the link, each round halves the remainder.
void Convergence::TightenLimit(const RoundResult& round) {
  const double link_rate = GetPageRate(round);
  const double rate = pages_per_second_ == 0 ? link_rate : std::min(link_rate, pages_per_second_);
  pages_per_second_ = std::max(GetMinDirtyRate(), rate / 2);
  guest_plateau_count_ = 0;
}

}  // namespace cutover

#include "migration/convergence.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/random.h"
#include "base/units.h"
#include "hypervisor/guest_memory.h"

namespace cutover {
namespace {

class ConvergenceTest : public testing::Test {
 protected:
  Step AddRound(RoundResult round) {
    if (round.max_guest_bytes == 0) round.max_guest_bytes = options_.final_budget_bytes;
    const Decision decision = ChooseStep(history_, round, options_);
    history_ = decision.history;
    return decision.step;
  }

  // Repeats `round` until the step does more than continue, or 100 times.
  Step RepeatRound(const RoundResult& round) {
    Step step = Step::kContinue;
    for (int count = 0; count < 100 && IsContinuing(step); ++count) step = AddRound(round);
    return step;
  }

  static bool IsContinuing(Step step) {
    return step == Step::kContinue || step == Step::kContinueInline;
  }

  const MigrationOptions options_;
  RoundHistory history_;
};

TEST_F(ConvergenceTest, ShrinkingRemainderReachesTheCutWithoutAPause) {
  Step step = Step::kContinue;
  uint64_t guest_bytes = kGiB;
  while (step == Step::kContinue) {
    guest_bytes /= 2;
    step = AddRound({guest_bytes, 0, 2 * guest_bytes, 100ms});
  }
  EXPECT_EQ(step, Step::kCut);
  EXPECT_LE(guest_bytes, options_.final_budget_bytes);
}

TEST_F(ConvergenceTest, PlateauOfShortRoundsPausesTheGuest) {
  EXPECT_EQ(RepeatRound({kMiB, 0, kMiB, 1ms}), Step::kPause);
}

TEST_F(ConvergenceTest, PlateauOfLongRoundsIsLeftToTheThrottle) {
  EXPECT_EQ(RepeatRound({kMiB, 0, kMiB, 100ms}), Step::kContinue);
}

TEST_F(ConvergenceTest, StoresThatNoThrottleSlowsArePausedForAndThenCut) {
  const RoundResult round{kMiB, 0, kMiB, 100ms, false, /*is_guest_throttled=*/true};
  EXPECT_EQ(RepeatRound(round), Step::kPause);
  history_.has_pause_timed_out = true;
  EXPECT_EQ(RepeatRound(round), Step::kCut);
}

TEST_F(ConvergenceTest, LimitedLogsEndInAPauseAtOnceUnlessOneHasTimedOut) {
  RoundResult round{2 * options_.final_budget_bytes, kMiB, 0, 1ms};
  round.max_access_bytes = 2 * kMiB;
  EXPECT_EQ(AddRound(round), Step::kContinue);
  round.are_logs_limited = true;
  EXPECT_EQ(AddRound(round), Step::kPause);
  history_.has_pause_timed_out = true;
  EXPECT_EQ(AddRound(round), Step::kContinue);
}

TEST_F(ConvergenceTest, LimitedLogsAreCutAtTheFirstStallIfFinalCanCarryThem) {
  RoundResult round{kPageSize, kMiB, 0, 1ms};
  round.max_access_bytes = kMiB;
  round.are_logs_limited = true;
  EXPECT_EQ(AddRound(round), Step::kContinue);
  EXPECT_EQ(AddRound(round), Step::kContinue);
  round.max_access_bytes = 2 * kMiB;
  EXPECT_EQ(AddRound(round), Step::kCut);
}

TEST_F(ConvergenceTest, ShortRoundsGoInlineWhileTheyShrinkTheRemainder) {
  for (const uint64_t page_count : {60, 110, 80, 50, 20, 10}) {
    EXPECT_EQ(AddRound({page_count * kPageSize, 0, 0, 500us}), Step::kContinueInline);
  }
  EXPECT_EQ(AddRound({kPageSize, 0, 0, 500us}), Step::kCut);
}

TEST_F(ConvergenceTest, InlineRoundsThatGainNothingEndInTheCut) {
  EXPECT_EQ(RepeatRound({options_.final_budget_bytes, 0, 0, 500us}), Step::kCut);
}

TEST_F(ConvergenceTest, LongRoundOrPausedGuestGetsNoInlineRound) {
  EXPECT_EQ(AddRound({30 * kPageSize, 0, 0, 10ms}), Step::kContinue);
  EXPECT_EQ(AddRound({0, 20 * kPageSize, 0, 500us, /*is_guest_paused=*/true}), Step::kContinue);
}

TEST_F(ConvergenceTest, LongPausedRoundIsNotRepeatedForPeerWritesThatFinalHolds) {
  EXPECT_EQ(AddRound({0, 20 * kPageSize, 0, 60ms, /*is_guest_paused=*/true}), Step::kCut);
}

TEST_F(ConvergenceTest, PausedGuestIsCutOnceHalfOfFinalHoldsThePeersWrites) {
  EXPECT_EQ(AddRound({0, 10 * kPageSize, 0, 500us, /*is_guest_paused=*/true}), Step::kCut);
}

TEST_F(ConvergenceTest, BacklogOfAnInlineRoundGoesToThePageThreadsBeforeAnyPause) {
  EXPECT_EQ(AddRound({60 * kPageSize, 0, 0, 500us}), Step::kContinueInline);
  EXPECT_EQ(AddRound({300 * kPageSize, 0, 0, 500us}), Step::kContinue);
}

TEST_F(ConvergenceTest, ColdInlineRoundsAndLateWakeUpsCauseNoPause) {
  for (const uint64_t kibibytes : {190, 740, 1440, 370, 700, 300, 320, 250, 260, 160, 190, 140}) {
    EXPECT_TRUE(IsContinuing(AddRound({kibibytes * kKiB, 0, 0, 3ms}))) << kibibytes;
  }
  EXPECT_EQ(AddRound({100 * kKiB, 0, 0, 3ms}), Step::kContinueInline);
  EXPECT_EQ(AddRound({12 * kKiB, 0, 0, 3ms}), Step::kCut);
}

TEST_F(ConvergenceTest, RemainderThatStaysJustAboveTheBudgetEndsInAPausedInlineRound) {
  EXPECT_EQ(RepeatRound({options_.final_budget_bytes * 3 / 2, 0, 0, 500us}), Step::kPauseInline);
  EXPECT_EQ(AddRound({0, 0, 0, 500us, /*is_guest_paused=*/true}), Step::kCut);
}

TEST_F(ConvergenceTest, RemainderWithinTheBudgetIsNotCutIfThePathIsTooSlowForIt) {
  RoundResult round{30 * kPageSize, 0, 30 * kPageSize, 170ms};
  round.max_guest_bytes = 9 * kPageSize;
  EXPECT_EQ(RepeatRound(round), Step::kContinue);
}

TEST_F(ConvergenceTest, AccessesThatFinalCannotCarryInTimeAreNeverCut) {
  RoundResult round{0, 4 * kMiB, 4 * kMiB, 100ms};
  round.access_bytes = round.peer_bytes;
  round.max_access_bytes = kMiB;
  EXPECT_EQ(RepeatRound(round), Step::kContinue);
  round.max_access_bytes = round.access_bytes;
  EXPECT_EQ(RepeatRound(round), Step::kCut);
}

TEST_F(ConvergenceTest, StateThatRoundsDoNotShrinkIsCutAboveTheBudget) {
  EXPECT_EQ(RepeatRound({0, 4 * kMiB, 4 * kMiB, 100ms}), Step::kCut);
}

// The peers have written `written_bytes` to `page_bytes` during a round that sent `sent_bytes`.
PeerPageStep ChooseAfterRound(uint64_t sent_bytes, Duration duration, uint64_t page_bytes,
                              uint64_t written_bytes) {
  return ChoosePeerPageStep({.sent_page_bytes = sent_bytes,
                             .duration = duration,
                             .access_bytes = written_bytes,
                             .peer_page_bytes = page_bytes},
                            {});
}

TEST(PeerPageStepTest, ForwardingStartsWhenSlowRoundsLeaveMuchOfWhatTheySent) {
  EXPECT_EQ(ChooseAfterRound(kGiB, 16s, 64 * kMiB, 64 * kMiB), PeerPageStep::kSendPages);
  EXPECT_EQ(ChooseAfterRound(256 * kMiB, 4s, 64 * kMiB, 64 * kMiB), PeerPageStep::kForward);
}

TEST(PeerPageStepTest, FastPageThreadsKeepThePagesThatPeersWriteInFull) {
  EXPECT_EQ(ChooseAfterRound(256 * kMiB, 200ms, 64 * kMiB, 64 * kMiB), PeerPageStep::kSendPages);
  EXPECT_EQ(ChooseAfterRound(256 * kMiB, 200ms, 64 * kMiB, 4 * kMiB), PeerPageStep::kForward);
}

TEST(PeerPageStepTest, PeersAreHeldOnlyForAShortRoundThatWouldNotCatchUp) {
  EXPECT_EQ(ChooseAfterRound(20 * kMiB, 15ms, 15 * kMiB, 15 * kMiB),
            PeerPageStep::kHoldAndSendPages);
  EXPECT_EQ(ChooseAfterRound(200 * kMiB, 150ms, 150 * kMiB, 150 * kMiB), PeerPageStep::kForward);
}

TEST_F(ConvergenceTest, EveryBoundedSequenceOfShortRoundsEnds) {
  Random random(1);
  for (int sequence = 0; sequence < 1000; ++sequence) {
    history_ = {};
    const uint64_t max_bytes = kPageSize << random.DrawBelow(13);
    int round_count = 1;
    while (IsContinuing(AddRound({(max_bytes / 2) + random.DrawBelow(max_bytes / 2),
                                  random.DrawBelow(max_bytes), 0, 1ms}))) {
      ASSERT_LT(++round_count, 80) << max_bytes;
    }
  }
}

DirtyRateLimit AddSamples(const std::vector<RateSample>& samples) {
  DirtyRateLimit limit;
  for (const RateSample& sample : samples) limit = ChooseDirtyRateLimit(limit, sample);
  return limit;
}

TEST(DirtyRateLimitTest, GuestThatConvergesByItselfIsNotLimited) {
  EXPECT_EQ(AddSamples({{8000, 5900}, {8000, 5900}, {8000, 5900}}).limit, 0);
}

TEST(DirtyRateLimitTest, GuestThatNearlyFillsTheLinkGetsAQuarterOfIt) {
  EXPECT_EQ(AddSamples({{8000, 3000}, {8000, 6100}}).limit, 2000);
}

TEST(DirtyRateLimitTest, SampleThatAFaultDelaysDoesNotPassForASlowLink) {
  EXPECT_EQ(AddSamples({{10, 3000}}).limit, 0);
  EXPECT_EQ(AddSamples({{8000, 3000}, {10, 3000}}).limit, 0);
  EXPECT_EQ(AddSamples({{8000, 9000}, {8000, 9000}, {10, 2000}}).limit, 2000);
}

TEST(DirtyRateLimitTest, LimitEndsWithAFasterLinkAndNotWithItsOwnEffect) {
  EXPECT_EQ(AddSamples({{8000, 9000}, {8000, 9000}, {8000, 2000}, {8000, 0}}).limit, 2000);
  EXPECT_EQ(AddSamples({{8000, 9000}, {8000, 9000}, {13000, 2000}}).limit, 0);
}

TEST(DirtyRateLimitTest, GuestOnAFastLinkNeverWaitsLongForAPage) {
  EXPECT_EQ(AddSamples({{8000, 9000}, {10, 2000}, {10, 2000}}).limit, 250);
}

TEST(DirtyRateLimitTest, LimitIsBelowTheSlowestLink) {
  EXPECT_EQ(AddSamples({{180, 500}, {180, 500}}).limit, 64);
}

}  // namespace
}  // namespace cutover

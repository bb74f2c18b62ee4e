#include "migration/convergence.h"

#include <gtest/gtest.h>

#include <utility>
#include <vector>

#include "base/units.h"
#include "hypervisor/guest_memory.h"

namespace cutover {
namespace {

using Step = Convergence::Step;

class ConvergenceTest : public testing::Test {
 protected:
  // Repeats `round` until the step does more than continue, or 100 times.
  Step RepeatRound(const RoundResult& round) {
    Step step = Step::kContinue;
    for (int count = 0; count < 100 && (step == Step::kContinue || step == Step::kContinueInline);
         ++count) {
      step = convergence_.ChooseStep(round);
    }
    return step;
  }

  // Returns the first step that does more than continue or throttle, for a guest that rewrites
  // `max_page_count` pages as fast as it may.
  Step CopyWorkingSet(double max_page_count, double link_pages_per_second) {
    double page_count = max_page_count;
    Step step = Step::kContinue;
    for (int count = 0; count < 100 && (step == Step::kContinue || step == Step::kThrottle);
         ++count) {
      const double seconds = page_count / link_pages_per_second;
      const auto sent_bytes = static_cast<uint64_t>(page_count) * kPageSize;
      if (const double limit = convergence_.GetDirtyRateLimit(); limit > 0)
        page_count = std::min(max_page_count, limit * seconds);
      step = convergence_.ChooseStep({.guest_bytes = static_cast<uint64_t>(page_count) * kPageSize,
                                      .sent_page_bytes = sent_bytes,
                                      .duration = FromSeconds(seconds),
                                      .max_final_time = 50ms,
                                      .has_handoff_timed_out = has_handoff_timed_out_});
    }
    final_time_ = FromSeconds(page_count / link_pages_per_second);
    return step;
  }

  const MigrationOptions options_;
  Convergence convergence_{options_};
  bool has_handoff_timed_out_ = false;
  // What the remainder of CopyWorkingSet would take.
  Duration final_time_{};
};

TEST_F(ConvergenceTest, ShrinkingRemainderReachesTheCutWithoutThrottleOrPause) {
  Step step = Step::kContinue;
  uint64_t guest_bytes = kGiB;
  while (step == Step::kContinue) {
    guest_bytes /= 2;
    step = convergence_.ChooseStep({guest_bytes, 0, 2 * guest_bytes, 100ms});
  }
  EXPECT_EQ(step, Step::kCut);
  EXPECT_LE(guest_bytes, options_.final_budget_bytes);
}

TEST_F(ConvergenceTest, PlateauOfShortRoundsPausesTheGuest) {
  EXPECT_EQ(RepeatRound({kMiB, 0, kMiB, 1ms}), Step::kPause);
}

TEST_F(ConvergenceTest, ShortRoundsGoInlineWhileTheyShrinkTheRemainder) {
  for (const uint64_t page_count : {60, 110, 80, 50, 20, 10}) {
    EXPECT_EQ(convergence_.ChooseStep({page_count * kPageSize, 0, 0, 500us}),
              Step::kContinueInline);
  }
  EXPECT_EQ(convergence_.ChooseStep({kPageSize, 0, 0, 500us}), Step::kCut);
}

TEST_F(ConvergenceTest, InlineRoundsThatGainNothingEndInTheCut) {
  EXPECT_EQ(RepeatRound({options_.final_budget_bytes, 0, 0, 500us}), Step::kCut);
}

TEST_F(ConvergenceTest, LongRoundOrPausedGuestGetsNoInlineRound) {
  EXPECT_EQ(convergence_.ChooseStep({30 * kPageSize, 0, 0, 10ms}), Step::kContinue);
  EXPECT_EQ(convergence_.ChooseStep({0, 20 * kPageSize, 0, 500us, /*is_guest_paused=*/true}),
            Step::kContinue);
}

TEST_F(ConvergenceTest, LongPausedRoundIsNotRepeatedForPeerWritesThatFinalHolds) {
  EXPECT_EQ(convergence_.ChooseStep({0, 20 * kPageSize, 0, 60ms, /*is_guest_paused=*/true}),
            Step::kCut);
}

TEST_F(ConvergenceTest, PausedGuestIsCutOnceHalfOfFinalHoldsThePeersWrites) {
  EXPECT_EQ(convergence_.ChooseStep({0, 10 * kPageSize, 0, 500us, /*is_guest_paused=*/true}),
            Step::kCut);
}

TEST_F(ConvergenceTest, BacklogOfAnInlineRoundGoesToThePageThreadsBeforeAnyPause) {
  EXPECT_EQ(convergence_.ChooseStep({60 * kPageSize, 0, 0, 500us}), Step::kContinueInline);
  EXPECT_EQ(convergence_.ChooseStep({300 * kPageSize, 0, 0, 500us}), Step::kContinue);
}

TEST_F(ConvergenceTest, ColdInlineRoundsAndLateWakeUpsCauseNoPause) {
  const std::vector<std::pair<uint64_t, Step>> rounds = {
      {190, Step::kContinueInline}, {740, Step::kContinue},
      {1440, Step::kContinue},      {370, Step::kContinueInline},
      {700, Step::kContinue},       {300, Step::kContinueInline},
      {320, Step::kContinueInline}, {250, Step::kContinueInline},
      {260, Step::kContinueInline}, {160, Step::kContinueInline},
      {190, Step::kContinueInline}, {140, Step::kContinueInline},
      {100, Step::kContinueInline}, {12, Step::kCut}};
  for (const auto& [kibibytes, expected_step] : rounds) {
    EXPECT_EQ(convergence_.ChooseStep({kibibytes * kKiB, 0, 0, 3ms}), expected_step) << kibibytes;
  }
}

TEST_F(ConvergenceTest, RemainderThatStaysJustAboveTheBudgetEndsInAPausedInlineRound) {
  EXPECT_EQ(RepeatRound({options_.final_budget_bytes * 3 / 2, 0, 0, 500us}), Step::kPauseInline);
  EXPECT_EQ(convergence_.ChooseStep({0, 0, 0, 500us, /*is_guest_paused=*/true}), Step::kCut);
}

TEST_F(ConvergenceTest, GuestThatStaysFasterThanItWasIsPausedOrThrottled) {
  EXPECT_EQ(convergence_.ChooseStep({60 * kPageSize, 0, 0, 500us}), Step::kContinueInline);
  EXPECT_EQ(RepeatRound({4 * kMiB, 0, 4 * kMiB, 4ms}), Step::kPause);
  EXPECT_EQ(RepeatRound({64 * kMiB, 0, 64 * kMiB, 50ms}), Step::kThrottle);
}

TEST_F(ConvergenceTest, PlateauOfLongRoundsHalvesTheDirtyRateUntilAPause) {
  const RoundResult round{1000 * kPageSize, 0, 1000 * kPageSize, 100ms};
  EXPECT_EQ(RepeatRound(round), Step::kThrottle);
  EXPECT_DOUBLE_EQ(convergence_.GetDirtyRateLimit(), 5000);
  EXPECT_EQ(RepeatRound(round), Step::kThrottle);
  EXPECT_DOUBLE_EQ(convergence_.GetDirtyRateLimit(), 2500);

  Step step = Step::kThrottle;
  for (int count = 0; count < 20 && step == Step::kThrottle; ++count) step = RepeatRound(round);
  EXPECT_EQ(step, Step::kPause);
}

TEST_F(ConvergenceTest, ThrottleConvergesOnTheSlowestLinkWithoutAPause) {
  EXPECT_EQ(CopyWorkingSet(1024, /*link_pages_per_second=*/256), Step::kCut);
}

TEST_F(ConvergenceTest, ThrottleConvergesOnASlowLinkForASmallWorkingSet) {
  EXPECT_EQ(CopyWorkingSet(120, /*link_pages_per_second=*/180), Step::kCut);
  EXPECT_LT(final_time_, 60ms);
}

TEST_F(ConvergenceTest, WorkingSetWithinTheBudgetIsThrottledOnceItsHandoffHasTimedOut) {
  has_handoff_timed_out_ = true;
  EXPECT_EQ(CopyWorkingSet(30, /*link_pages_per_second=*/180), Step::kCut);
  EXPECT_LT(final_time_, 60ms);
}

TEST_F(ConvergenceTest, RoundsThatAFaultDelaysDoNotPassForASlowLink) {
  convergence_.ChooseStep({64 * kPageSize, 0, 4 * kMiB, 2s});
  for (int count = 0; count < 10; ++count) convergence_.OnPauseTimeout({0, 0, kPageSize, 1s});
  EXPECT_DOUBLE_EQ(convergence_.GetDirtyRateLimit(), 250);
}

TEST_F(ConvergenceTest, AccessesThatFinalCannotCarryInTimeAreNeverCut) {
  RoundResult round{0, 4 * kMiB, 4 * kMiB, 100ms};
  round.access_bytes = round.peer_bytes;
  round.max_access_bytes = kMiB;
  EXPECT_EQ(RepeatRound(round), Step::kContinue);
  round.max_access_bytes = round.access_bytes;
  EXPECT_EQ(RepeatRound(round), Step::kCut);
}

TEST_F(ConvergenceTest, PeerWritesAboveTheBudgetGrowItAndNeverThrottleTheGuest) {
  const RoundResult round{0, 4 * kMiB, 4 * kMiB, 100ms};
  EXPECT_FALSE(convergence_.ShouldForwardWrites(round.peer_bytes));
  EXPECT_EQ(RepeatRound(round), Step::kCut);
  EXPECT_TRUE(convergence_.ShouldForwardWrites(round.peer_bytes));
  EXPECT_EQ(convergence_.GetDirtyRateLimit(), 0);
}

}  // namespace
}  // namespace cutover

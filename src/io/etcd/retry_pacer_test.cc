#include "etcd/retry_pacer.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

class RetryPacerTest : public testing::Test {
 protected:
  // Offers a retry every 10 ms.
  int CountAdmitted(Duration duration) {
    int count = 0;
    for (const TimePoint end = clock_.Now() + duration; clock_.Now() < end; clock_.Advance(10ms)) {
      if (!pacer_.AdmitRetry(clock_.Now())) continue;
      pacer_.OnCall(clock_.Now());
      ++count;
    }
    return count;
  }

  ManualClock clock_;
  RetryPacer pacer_{1};
};

TEST_F(RetryPacerTest, SlowsDownWithTheSilenceButNeverStops) {
  EXPECT_EQ(CountAdmitted(200ms), 20);
  EXPECT_LE(CountAdmitted(5s), 9);
  const int count = CountAdmitted(100s);
  EXPECT_GE(count, 19);
  EXPECT_LE(count, 41);
}

TEST_F(RetryPacerTest, AnswerEndsThePacingAndAConnectionFailureRefundsOneRetry) {
  CountAdmitted(10s);
  pacer_.AllowNextRetry();
  EXPECT_EQ(CountAdmitted(200ms), 1);
  pacer_.OnAnswer();
  EXPECT_EQ(CountAdmitted(200ms), 20);
}

TEST(OverloadPauseTest, OnlyAnAnswerEndsThePauseAfterAnOverload) {
  const TimePoint now(100s);
  RetryPacer pacer(1);
  pacer.OnOverload(now);
  pacer.AllowNextRetry();
  EXPECT_FALSE(pacer.AdmitRetry(now));
  EXPECT_TRUE(pacer.AdmitRetry(now + RetryPacer::kMaxPause));
  pacer.OnOverload(now + RetryPacer::kMaxPause);
  pacer.OnAnswer();
  EXPECT_TRUE(pacer.AdmitRetry(now + RetryPacer::kMaxPause));
}

}  // namespace
}  // namespace cutover

#include "daemon/core_wait_estimator.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

class CoreWaitEstimatorTest : public testing::Test {
 protected:
  // Two seconds of a loop that wakes and flushes each millisecond.
  void RunLoop(Duration wake_delay, Duration run_queue_delay, Duration run_time = 100us) {
    for (int count = 0; count < 2000; ++count) {
      now_ += 1ms;
      times_.run_time += run_time;
      times_.run_queue_time += run_queue_delay;
      estimator_.OnWake(wake_delay);
      estimator_.OnFlush();
      if (!estimator_.IsSampleDue(now_)) continue;
      estimator_.AddSample(times_, now_);
      ++sample_count_;
    }
  }

  double GetWaitMicroseconds() const { return ToSeconds(estimator_.GetWait()) * 1e6; }

  CoreWaitEstimator estimator_;
  SchedulerTimes times_;
  TimePoint now_{1s};
  int sample_count_ = 0;
};

TEST_F(CoreWaitEstimatorTest, PunctualWakeUpsNeedNoSample) {
  RunLoop(60us, 10us);
  EXPECT_TRUE(estimator_.HasIdleCores());
  EXPECT_EQ(estimator_.GetWait(), 0us);
  EXPECT_EQ(sample_count_, 0);
}

TEST_F(CoreWaitEstimatorTest, LateWakeUpsCountOnlyAsFarAsTheRunQueueExplainsThem) {
  RunLoop(500us, 10us);
  EXPECT_FALSE(estimator_.HasIdleCores());
  EXPECT_NEAR(GetWaitMicroseconds(), 10, 1);
  RunLoop(500us, 600us);
  EXPECT_NEAR(GetWaitMicroseconds(), 400, 1);
}

TEST_F(CoreWaitEstimatorTest, WaitAfterAPreemptionCountsHalf) {
  RunLoop(120us, 600us);
  EXPECT_NEAR(GetWaitMicroseconds(), 300, 1);
}

TEST_F(CoreWaitEstimatorTest, LateWakeUpsCountInFullIfTheKernelRecordsNoTimes) {
  RunLoop(500us, 0us, /*run_time=*/0us);
  EXPECT_NEAR(GetWaitMicroseconds(), 400, 1);
}

TEST_F(CoreWaitEstimatorTest, OnePauseBarelyChangesTheEstimate) {
  RunLoop(60us, 10us);
  estimator_.OnWake(3s);
  EXPECT_EQ(estimator_.GetWait(), 0us);
}

}  // namespace
}  // namespace cutover

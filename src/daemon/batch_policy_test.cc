#include "daemon/batch_policy.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

constexpr Duration kRoundTrip = 100us;

class BatchPolicyTest : public testing::Test {
 protected:
  // Flushes `gap` after the last flush began, or as soon after as the policy allows.
  void Flush(Duration cost, Duration gap, Duration round_trip = kRoundTrip,
             bool is_saturated = false) {
    now_ = std::max(now_ + gap, policy_.GetNextFlush() + kWakeDelay);
    policy_.OnFlush(now_, now_ + cost, round_trip, core_wait_, is_saturated);
  }

  void BecomeBusy(Duration cost) {
    for (int count = 0; count < 200; ++count) Flush(cost, cost);
    ASSERT_TRUE(policy_.IsBatching());
  }

  double GetIntervalMicroseconds() const { return ToSeconds(policy_.GetNextFlush() - now_) * 1e6; }

  static constexpr Duration kWakeDelay = 50us;
  BatchPolicy policy_;
  Duration core_wait_{};
  TimePoint now_{1s};
};

TEST_F(BatchPolicyTest, CheapAndInfrequentFlushesNeverWait) {
  for (int count = 0; count < 1000; ++count) {
    Flush(10us, 60us);
    ASSERT_FALSE(policy_.IsBatching());
  }
}

TEST_F(BatchPolicyTest, CheapFlushesAreBatchedOnlyWhileManyPeersWakeTheHost) {
  policy_.SetActiveLinkCount(90);
  for (int count = 0; count < 100; ++count) Flush(10us, 60us);
  EXPECT_TRUE(policy_.IsBatching());
  EXPECT_NEAR(GetIntervalMicroseconds(), 180, 1);
  policy_.SetActiveLinkCount(2);
  for (int count = 0; count < 100; ++count) Flush(10us, 60us);
  EXPECT_FALSE(policy_.IsBatching());
}

TEST_F(BatchPolicyTest, LateWakeUpsDoNotEndBatching) {
  BecomeBusy(200us);
  for (int count = 0; count < 1000; ++count) {
    Flush(200us, 200us);
    ASSERT_TRUE(policy_.IsBatching());
  }
  EXPECT_NEAR(GetIntervalMicroseconds(), 300, 1);
}

TEST_F(BatchPolicyTest, BatchingEndsWhenOnlyAPingPongRemains) {
  BecomeBusy(200us);
  for (int count = 0; count < 100; ++count) Flush(10us, 60us);
  EXPECT_FALSE(policy_.IsBatching());
}

TEST_F(BatchPolicyTest, IntervalFollowsASlowNetworkABacklogAndTheWaitForACore) {
  BecomeBusy(200us);
  Flush(200us, 0us, /*round_trip=*/10ms);
  EXPECT_NEAR(GetIntervalMicroseconds(), 1500, 1);
  Flush(200us, 0us, kRoundTrip, /*is_saturated=*/true);
  EXPECT_NEAR(GetIntervalMicroseconds(), 1000, 1);
  core_wait_ = 80us;
  Flush(200us, 0us);
  EXPECT_NEAR(GetIntervalMicroseconds(), 1200, 1);
  EXPECT_FALSE(policy_.AreCoresShort());
}

TEST_F(BatchPolicyTest, ShortageOfCoresLengthensTheIntervalSlowly) {
  BecomeBusy(200us);
  core_wait_ = 370us;
  Flush(200us, 0us);
  EXPECT_TRUE(policy_.AreCoresShort());
  EXPECT_NEAR(GetIntervalMicroseconds(), 3550 - 50, 1);
  core_wait_ = 20ms;
  Flush(200us, 0us);
  EXPECT_NEAR(GetIntervalMicroseconds(), 5000 - 50, 1);
  core_wait_ = 50us;
  Flush(200us, 0us);
  EXPECT_TRUE(policy_.AreCoresShort());
  core_wait_ = 40us;
  Flush(200us, 0us);
  EXPECT_FALSE(policy_.AreCoresShort());
}

TEST_F(BatchPolicyTest, EmptyFlushIsChargedTheWaitForACoreOnlyWithManyPeers) {
  BecomeBusy(200us);
  core_wait_ = 80us;
  Flush(200us, 0us, /*round_trip=*/0us);
  EXPECT_NEAR(GetIntervalMicroseconds(), 300, 1);
  policy_.SetActiveLinkCount(90);
  Flush(200us, 0us, /*round_trip=*/0us);
  EXPECT_NEAR(GetIntervalMicroseconds(), 1200, 1);
}

TEST_F(BatchPolicyTest, LateFlushShortensTheNextIntervalByAtMostHalf) {
  core_wait_ = 20ms;
  BecomeBusy(200us);
  Flush(200us, 4950us + 1ms);
  EXPECT_NEAR(GetIntervalMicroseconds(), 4000, 1);
  Flush(200us, 1s);
  EXPECT_NEAR(GetIntervalMicroseconds(), 2500, 1);
}

TEST_F(BatchPolicyTest, ReadFollowsALongFlushUnlessCoresAreShort) {
  BecomeBusy(200us);
  EXPECT_TRUE(policy_.ShouldReadAfterFlush());
  Flush(20us, 0us);
  EXPECT_FALSE(policy_.ShouldReadAfterFlush());
  core_wait_ = 370us;
  Flush(200us, 0us);
  EXPECT_FALSE(policy_.ShouldReadAfterFlush());
}

TEST_F(BatchPolicyTest, OnePauseBarelyChangesTheInterval) {
  BecomeBusy(200us);
  Flush(3s, 0us);
  EXPECT_LT(GetIntervalMicroseconds(), 400);
}

}  // namespace
}  // namespace cutover

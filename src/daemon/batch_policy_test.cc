#include "daemon/batch_policy.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

constexpr FlushConditions kLoneExchange{.active_link_count = 1, .round_trip = 100us};
constexpr FlushConditions kManyLinks{.active_link_count = 90, .round_trip = 100us};

class BatchPolicyTest : public testing::Test {
 protected:
  // Flushes `count` times, `gap` apart or as soon as the policy allows, each time a little late.
  // Returns how many of the flushes left the host batching.
  int Flush(int count, Duration gap, const FlushConditions& conditions) {
    int batching_count = 0;
    for (int index = 0; index < count; ++index) {
      now_ = std::max(now_ + gap, policy_.GetNextFlushTime() + 50us);
      policy_.OnFlush(now_, conditions);
      if (policy_.IsBatching()) ++batching_count;
    }
    return batching_count;
  }

  BatchPolicy policy_;
  TimePoint now_{1s};
};

TEST_F(BatchPolicyTest, LoneExchangeNeverWaits) { EXPECT_EQ(Flush(1000, 20us, kLoneExchange), 0); }

TEST_F(BatchPolicyTest, InfrequentFlushesAndAShortBurstNeverWait) {
  EXPECT_EQ(Flush(1000, 200us, kManyLinks), 0);
  EXPECT_EQ(Flush(10, 10us, kManyLinks), 0);
}

TEST_F(BatchPolicyTest, LateWakeUpsDoNotEndBatching) {
  Flush(100, 10us, kManyLinks);
  EXPECT_EQ(Flush(1000, 10us, kManyLinks), 1000);
  EXPECT_EQ(policy_.GetNextFlushTime() - now_, 160us);
}

TEST_F(BatchPolicyTest, BatchingEndsWhenOnlyALoneExchangeRemains) {
  Flush(100, 10us, kManyLinks);
  Flush(100, 60us, kLoneExchange);
  EXPECT_FALSE(policy_.IsBatching());
}

TEST(FlushIntervalTest, FollowsTheRoundTripTheRunQueueDelayAndABacklog) {
  const auto get_interval = BatchPolicy::GetFlushInterval;
  EXPECT_EQ(get_interval({.active_link_count = 90, .round_trip = 6ms}), 500us);
  EXPECT_EQ(get_interval({.active_link_count = 90, .run_queue_delay = 200us}), 2400us);
  EXPECT_EQ(get_interval({.active_link_count = 90, .run_queue_delay = 1s}), 5ms);
  EXPECT_EQ(get_interval({.active_link_count = 1, .is_saturated = true}), 500us);
}

TEST(FlushIntervalTest, FewLinksBoundItLessOnAContendedCore) {
  const auto get_interval = BatchPolicy::GetFlushInterval;
  EXPECT_EQ(get_interval({.active_link_count = 5, .round_trip = 12ms}), 320us);
  EXPECT_EQ(get_interval({.active_link_count = 2, .run_queue_delay = 200us}), 880us);
  EXPECT_EQ(get_interval({.active_link_count = 1, .run_queue_delay = 1ms}), 0us);
}

TEST_F(BatchPolicyTest, LongIntervalMakesUpForALateFlush) {
  Flush(100, 10us, {.active_link_count = 90, .run_queue_delay = 200us});
  EXPECT_EQ(policy_.GetNextFlushTime() - now_, 2350us);
}

}  // namespace
}  // namespace cutover

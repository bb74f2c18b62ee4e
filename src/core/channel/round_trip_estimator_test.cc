#include "channel/round_trip_estimator.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

constexpr TimePoint kStart{10s};
constexpr ChannelOptions kOptions;

RoundTripEstimator CreateEstimator(Duration round_trip) {
  RoundTripEstimator estimator;
  estimator.AddSample(round_trip, kStart, kOptions);
  estimator.AddPong(kStart - round_trip, kStart);
  return estimator;
}

TEST(RoundTripEstimatorTest, PongsInOrderLeaveNoReorderWindow) {
  RoundTripEstimator estimator = CreateEstimator(10ms);
  EXPECT_TRUE(estimator.AddPong(kStart, kStart + 150ms));
  EXPECT_EQ(estimator.GetLatestRoundTrip(), 150ms);
  EXPECT_EQ(estimator.GetReorderWindow(), 0ms);
}

TEST(RoundTripEstimatorTest, ReorderWindowIsTheExtraDelayOfAnOvertakenPongAndDecays) {
  RoundTripEstimator estimator = CreateEstimator(10ms);
  EXPECT_FALSE(estimator.AddPong(kStart - 12ms, kStart + 6ms));
  EXPECT_EQ(estimator.GetReorderWindow(), 8ms);
  estimator.AddPong(kStart + 1500ms, kStart + 1510ms);
  EXPECT_EQ(estimator.GetReorderWindow(), 4ms);
}

TEST(RoundTripEstimatorTest, StragglerDoesNotRaiseTheReorderWindowAboveTheUsualRoundTrips) {
  RoundTripEstimator estimator = CreateEstimator(10ms);
  estimator.AddPong(kStart - 5s, kStart);
  EXPECT_EQ(estimator.GetReorderWindow(), 30ms);
}

TEST(RoundTripEstimatorTest, OnlyReorderingRaisesTheTimeoutsMarginAboveItsCap) {
  RoundTripEstimator estimator = CreateEstimator(20ms);
  estimator.AddSample(60ms, kStart, kOptions);
  const Duration round_trip = estimator.GetRoundTrip();
  EXPECT_EQ(estimator.GetRetransmitTimeout(kOptions), round_trip + kOptions.max_retransmit_timeout);
  estimator.AddPong(kStart - 65ms, kStart);
  EXPECT_EQ(estimator.GetRetransmitTimeout(kOptions), round_trip + 45ms);
}

}  // namespace
}  // namespace cutover

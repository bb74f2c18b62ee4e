#include "channel/congestion_window.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

constexpr uint64_t kSegmentBytes = 16'000;
constexpr uint64_t kFrameBytes = 1000;
constexpr uint64_t kRoundBytes = 400'000;

class CongestionWindowTest : public testing::Test {
 protected:
  // Sends `sent_bytes` and a ping, whose pong arrives after `round_trip`.
  bool RunRound(uint64_t sent_bytes, uint64_t delivered_bytes, Duration round_trip = 10ms) {
    window_.AddSentBytes(sent_bytes);
    received_bytes_ += delivered_bytes;
    const TimePoint ping_time = now_;
    now_ += round_trip;
    return AnswerPing(ping_time);
  }

  bool AnswerPing(TimePoint ping_time) {
    path_.AddSample(now_ - ping_time, now_, {});
    path_.AddPong(ping_time, now_);
    return window_.OnPong({ping_time, now_, window_.GetSentBytes(), received_bytes_}, path_);
  }

  void RunHealthyRounds(Duration round_trip = 10ms) {
    for (int index = 0; index < 30; ++index) RunRound(kFrameBytes, kFrameBytes, round_trip);
  }

  void Congest() {
    RunHealthyRounds();
    ASSERT_FALSE(RunRound(kRoundBytes, kRoundBytes / 4));
    ASSERT_TRUE(RunRound(kRoundBytes, kRoundBytes / 4));
  }

  uint64_t CountRoomBytes() const {
    CongestionWindow copy = window_;
    while (copy.HasRoom()) copy.AddSentBytes(kFrameBytes);
    return copy.GetSentBytes() - window_.GetSentBytes();
  }

  CongestionWindow window_{2 * kSegmentBytes};
  RoundTripEstimator path_;
  TimePoint now_{10s};
  uint64_t received_bytes_ = 0;
};

TEST_F(CongestionWindowTest, HasNoSlowStart) {
  window_.AddSentBytes(size_t{1} << 30);
  EXPECT_TRUE(window_.HasRoom());
}

TEST_F(CongestionWindowTest, TwoRoundsOfHeavyLossLimitItToWhatWasDelivered) {
  Congest();
  EXPECT_NEAR(CountRoomBytes(), kRoundBytes * 0.25, kFrameBytes);
}

TEST_F(CongestionWindowTest, RoundsOfHeavyLossNeedNotBeConsecutive) {
  RunHealthyRounds();
  EXPECT_FALSE(RunRound(kRoundBytes, kRoundBytes / 4));
  for (int index = 0; index < 4; ++index) RunHealthyRounds();
  EXPECT_FALSE(RunRound(kRoundBytes, kRoundBytes / 4));
  RunHealthyRounds();
  EXPECT_TRUE(RunRound(kRoundBytes, kRoundBytes / 4));
}

TEST_F(CongestionWindowTest, BurstThatAPingHasOvertakenIsNoLoss) {
  RunHealthyRounds();
  for (int index = 0; index < 3; ++index) {
    EXPECT_FALSE(RunRound(kRoundBytes, kRoundBytes / 4));
    EXPECT_FALSE(RunRound(kFrameBytes, kFrameBytes + (kRoundBytes * 3 / 4)));
  }
  EXPECT_FALSE(window_.IsLimited());
}

TEST_F(CongestionWindowTest, LimitIsSpreadOverTheRoundTrip) {
  Congest();
  const TimePoint start = now_;
  for (TimePoint time = now_; time != kNever; time = window_.GetNextRoomTime()) {
    window_.AdvancePacing(now_ = time, 10ms);
    ASSERT_LT(CountRoomBytes(), kSegmentBytes);
    ASSERT_GT(CountRoomBytes(), 0);
    window_.AddSentBytes(CountRoomBytes());
  }
  EXPECT_NEAR(ToSeconds(now_ - start), 0.007, 0.001);
}

TEST_F(CongestionWindowTest, LightLossSetsNoLimit) {
  RunHealthyRounds();
  for (int index = 0; index < 100; ++index) EXPECT_FALSE(RunRound(kRoundBytes, kRoundBytes * 0.9));
}

TEST_F(CongestionWindowTest, LossThatPersistsAtALowerRateStopsLoweringTheLimit) {
  Congest();
  for (int index = 0; index < 25; ++index) {
    window_.OnBlocked(now_);
    const uint64_t room_bytes = CountRoomBytes();
    RunRound(room_bytes, room_bytes * 0.7);
  }
  EXPECT_GT(CountRoomBytes(), kRoundBytes);
}

TEST_F(CongestionWindowTest, HostThatReportsNoReceivedBytesShowsNoLoss) {
  for (int index = 0; index < 10; ++index) EXPECT_FALSE(RunRound(kRoundBytes, 0));
}

TEST_F(CongestionWindowTest, GrowingQueueSetsALimit) {
  RunHealthyRounds();
  for (Duration delay = 10ms; delay < 80ms; delay += 5ms) {
    EXPECT_FALSE(delay < 50ms && window_.IsLimited());
    RunRound(kRoundBytes, kRoundBytes, delay);
  }
  EXPECT_TRUE(window_.IsLimited());
}

TEST_F(CongestionWindowTest, QueueThatGrowsWithTheBytesInFlightSetsALimit) {
  RunHealthyRounds();
  for (Duration delay = 10ms; delay < 80ms; delay += 5ms) {
    EXPECT_FALSE(delay < 50ms && window_.IsLimited());
    const uint64_t size_bytes = kRoundBytes * (delay / 5ms) / 2;
    RunRound(size_bytes, size_bytes, delay);
  }
  EXPECT_TRUE(window_.IsLimited());
}

TEST_F(CongestionWindowTest, RoundTripThatRisesAtASteadyRateSetsNoLimit) {
  for (int index = 0; index < 100; ++index) RunRound(kRoundBytes, kRoundBytes);
  // A round's bytes are sent while the previous pong is awaited.
  for (Duration delay = 10ms; delay < 80ms; delay += 5ms) {
    const uint64_t size_bytes = kRoundBytes * (std::max<Duration>(delay - 5ms, 10ms) / 5ms) / 2;
    RunRound(size_bytes, size_bytes, delay);
  }
  EXPECT_FALSE(window_.IsLimited());
}

TEST_F(CongestionWindowTest, PersistentRiseWithoutMoreBytesInFlightSetsALimit) {
  RunHealthyRounds();
  const TimePoint deadline = now_ + 2500ms;
  for (Duration delay = 10ms; now_ + delay < deadline; delay += 5ms)
    RunRound(kRoundBytes, kRoundBytes, delay);
  EXPECT_TRUE(window_.IsLimited());
}

TEST_F(CongestionWindowTest, RiseWithFewBytesInFlightSetsALimitOnlyIfItPersists) {
  constexpr uint64_t kSmallRoundBytes = kRoundBytes / 10;
  for (int index = 0; index < 100; ++index) RunRound(kSmallRoundBytes, kSmallRoundBytes);
  const TimePoint deadline = now_ + 2500ms;
  for (Duration delay = 10ms; now_ + delay < deadline; delay += 5ms) {
    EXPECT_FALSE(delay <= 80ms && window_.IsLimited());
    RunRound(kSmallRoundBytes, kSmallRoundBytes, delay);
  }
  EXPECT_TRUE(window_.IsLimited());
}

TEST_F(CongestionWindowTest, StepsOfTheRoundTripSetNoLimit) {
  for (const Duration round_trip : {10ms, 80ms, 150ms}) RunHealthyRounds(round_trip);
  EXPECT_FALSE(window_.IsLimited());
}

TEST_F(CongestionWindowTest, LimitIsRemovedOnceItIsNoLongerReached) {
  Congest();
  RunHealthyRounds();
  EXPECT_TRUE(window_.IsLimited());
  for (int index = 0; index < 3; ++index) RunHealthyRounds();
  EXPECT_FALSE(window_.IsLimited());
}

TEST_F(CongestionWindowTest, LimitIsRemovedIfTheLossWasReordering) {
  Congest();
  path_.AddPong(now_ - 40ms, now_);
  RunHealthyRounds();
  EXPECT_FALSE(window_.IsLimited());
}

TEST_F(CongestionWindowTest, PongConfirmsTheBytesBeforeItsPingAndNoMoreThanWereSent) {
  Congest();
  const uint64_t limit_bytes = CountRoomBytes();
  const uint64_t start_bytes = window_.GetSentBytes();
  window_.AddSentBytes(limit_bytes);
  window_.OnPong({now_ - 1ms, now_, start_bytes + kSegmentBytes}, path_);
  EXPECT_EQ(CountRoomBytes(), kSegmentBytes);
  window_.OnPong({now_ - 1ms, now_, UINT64_MAX, UINT64_MAX}, path_);
  EXPECT_EQ(CountRoomBytes(), limit_bytes);
}

TEST_F(CongestionWindowTest, OpensOneSegmentAfterAnOutageAndMoreWithAPong) {
  RunHealthyRounds();
  window_.Close();
  EXPECT_FALSE(window_.HasRoom());
  window_.Reopen(now_);
  EXPECT_EQ(CountRoomBytes(), kSegmentBytes);
  RunRound(kSegmentBytes, kSegmentBytes);
  EXPECT_EQ(CountRoomBytes(), 24 * kSegmentBytes);
}

TEST_F(CongestionWindowTest, FirstPongAfterAnOutageOpensFourSegmentsOnAShortLink) {
  RunHealthyRounds(100us);
  window_.Close();
  window_.Reopen(now_);
  RunRound(kSegmentBytes, kSegmentBytes, 1ms);
  EXPECT_EQ(CountRoomBytes(), 4 * kSegmentBytes);
}

// The round trip is 100 us before the outage, and the parameter, in microseconds, after it.
class OutageBacklogTest : public CongestionWindowTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(RoundTrips, OutageBacklogTest,
                         testing::Values(100, 1000, 6000, 10'000, 19'000, 30'000, 100'000),
                         testing::PrintToStringParamName());

TEST_P(OutageBacklogTest, LimitReaches44SegmentsWithinOneSecond) {
  constexpr uint64_t kExpectedBytes = 44 * kSegmentBytes;
  const Duration round_trip = GetParam() * 1us;
  RunHealthyRounds(100us);
  window_.Close();
  window_.Reopen(now_);
  RunRound(kSegmentBytes, kSegmentBytes, round_trip);
  const TimePoint deadline = now_ + 1s;
  while (now_ + round_trip <= deadline && CountRoomBytes() < kExpectedBytes) {
    window_.OnBlocked(now_);
    const uint64_t room_bytes = CountRoomBytes();
    RunRound(room_bytes, room_bytes, round_trip);
    ASSERT_TRUE(window_.IsLimited());
  }
  EXPECT_GE(CountRoomBytes(), kExpectedBytes);
}

}  // namespace
}  // namespace cutover

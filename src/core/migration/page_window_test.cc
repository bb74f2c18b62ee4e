#include "migration/page_window.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace cutover {
namespace {

class PageWindowTest : public testing::Test {
 protected:
  // Returns the window's size afterwards.
  uint64_t AcknowledgeBatches(int count, Duration latency, Duration round_trip,
                              bool is_window_full = true) {
    for (int index = 0; index < count; ++index) {
      network_.AddSample(round_trip);
      now_ += round_trip;
      window_.Adapt(now_, 128 * kKiB, latency, is_window_full, network_);
    }
    return window_.GetBytes();
  }

  TimePoint now_{};
  QueueEstimator network_;
  PageWindow window_;
  const uint64_t initial_bytes_ = window_.GetBytes();
};

TEST_F(PageWindowTest, GrowsOnlyWhileItIsFullAndUpToABound) {
  EXPECT_EQ(AcknowledgeBatches(100, 1ms, 1ms, /*is_window_full=*/false), initial_bytes_);
  const uint64_t largest_bytes = AcknowledgeBatches(1000, 1ms, 1ms);
  EXPECT_GT(largest_bytes, initial_bytes_);
  EXPECT_EQ(AcknowledgeBatches(1000, 1ms, 1ms), largest_bytes);
}

TEST_F(PageWindowTest, StandingNetworkQueueShrinksItButNotBelowEightPages) {
  AcknowledgeBatches(1, 1ms, 1ms);
  EXPECT_LT(AcknowledgeBatches(100, 1ms, 20ms), initial_bytes_);
  EXPECT_GE(window_.GetBytes(), 32 * kKiB) << "a batch is an eighth of the window";
}

TEST_F(PageWindowTest, BatchesAreLargeUntilTheNetworkHasShownAQueue) {
  AcknowledgeBatches(10, 1ms, 1ms);
  EXPECT_EQ(window_.GetBatchBytes(), window_.GetBytes() / 3);
  AcknowledgeBatches(100, 1ms, 20ms);
  AcknowledgeBatches(100, 1ms, 1ms);
  EXPECT_EQ(window_.GetBatchBytes(), window_.GetBytes() / 8);
}

TEST_F(PageWindowTest, OnlyALargeWindowSendsAHugePageInOneBatch) {
  ASSERT_LT(AcknowledgeBatches(200, 1ms, 1ms), 32 * kMiB);
  EXPECT_EQ(window_.GetBatchBytes(), kMiB);
  ASSERT_GT(AcknowledgeBatches(100, 1ms, 1ms), 32 * kMiB);
  EXPECT_EQ(window_.GetBatchBytes(), 2 * kMiB);
}

TEST_F(PageWindowTest, OneLateRoundTripSampleDoesNotShrinkIt) {
  const uint64_t size_bytes = AcknowledgeBatches(4, 1ms, 1ms);
  EXPECT_GE(AcknowledgeBatches(1, 1ms, 50ms), size_bytes);
}

TEST_F(PageWindowTest, BatchesThatWaitInTheTransportShrinkIt) {
  const uint64_t size_bytes = AcknowledgeBatches(100, 1ms, 1ms);
  EXPECT_LT(AcknowledgeBatches(10, 100ms, 1ms), size_bytes);
}

// Runs a window for 5 s on a path whose round trips suggest a queue of 5 ms whatever is sent.
uint64_t GetWindowUnderJitter(double link_bytes_per_second) {
  QueueEstimator network;
  network.AddSample(1ms);
  for (int sample = 0; sample < 4; ++sample) network.AddSample(6ms);
  PageWindow window;
  for (TimePoint now{}; now < TimePoint(5s);) {
    const uint64_t window_bytes = window.GetBytes();
    const Duration latency = std::max<Duration>(
        6ms, FromSeconds(static_cast<double>(window_bytes) / link_bytes_per_second));
    now += latency / 8;
    window.Adapt(now, window_bytes / 8, latency, /*is_window_full=*/true, network);
  }
  return window.GetBytes();
}

TEST(PageWindowJitterTest, StillFillsTheLinkUnderJitter) {
  EXPECT_GE(GetWindowUnderJitter(100e6), 100e6 * ToSeconds(6ms));
}

TEST(PageWindowJitterTest, ShrinksToTheMinimumOnASlowLink) {
  EXPECT_EQ(GetWindowUnderJitter(2e6), 128 * kKiB);
}

}  // namespace
}  // namespace cutover

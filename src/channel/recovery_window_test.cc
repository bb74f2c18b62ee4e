#include "channel/recovery_window.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

constexpr size_t kSegmentBytes = 1000;
constexpr TimePoint kStart{10s};

// Sends half segments while there is room, and returns the times of the pings.
std::vector<TimePoint> FillWindow(RecoveryWindow& window, TimePoint now) {
  std::vector<TimePoint> pings;
  while (window.HasRoom()) {
    if (const auto ping = window.AddSentBytes(kSegmentBytes / 2, now)) pings.push_back(*ping);
  }
  return pings;
}

size_t CountSegments(Duration round_trip, Duration time_since_opening) {
  RecoveryWindow window(round_trip, kSegmentBytes);
  window.OnPong(kStart, kStart);
  window.OnPong(kStart, kStart + time_since_opening);
  return FillWindow(window, kStart + time_since_opening).size();
}

TEST(RecoveryWindowTest, OpensOneSegmentWhenTheHostIsHeardAndTheRestWithAPong) {
  RecoveryWindow window(100us, kSegmentBytes);
  EXPECT_FALSE(window.HasRoom());
  window.OnHeard();
  EXPECT_EQ(FillWindow(window, kStart).size(), 1);
  window.OnPong(kStart, kStart + 1ms);
  EXPECT_EQ(FillWindow(window, kStart + 1ms).size(), 4);
}

TEST(RecoveryWindowTest, PongConfirmsTheSegmentsUpToItsPingWithinOneFlush) {
  RecoveryWindow window(100us, kSegmentBytes);
  window.OnPong(kStart, kStart);
  const std::vector<TimePoint> pings = FillWindow(window, kStart + 1ms);
  ASSERT_EQ(pings.size(), 4);
  window.OnPong(pings[1], kStart + 2ms);
  EXPECT_EQ(FillWindow(window, kStart + 2ms).size(), 2);
  window.OnPong(kStart + 3ms, kStart + 4ms);
  EXPECT_FALSE(window.HasUnansweredPings());
}

TEST(RecoveryWindowTest, GrowsWithTheRoundTripAndWithTime) {
  EXPECT_EQ(CountSegments(10ms, 0s), 24);
  EXPECT_EQ(CountSegments(100us, 1s), 44);
}

}  // namespace
}  // namespace cutover

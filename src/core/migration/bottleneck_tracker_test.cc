#include "migration/bottleneck_tracker.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

class BottleneckTrackerTest : public testing::Test {
 protected:
  void WaitOn(v1::Bottleneck bottleneck, Duration duration) {
    tracker_.SetCurrent(bottleneck, now_);
    now_ += duration;
    tracker_.SetCurrent(v1::BOTTLENECK_UNSPECIFIED, now_);
  }

  BottleneckTracker tracker_;
  TimePoint now_;
};

TEST_F(BottleneckTrackerTest, ShortWaitNamesNoRecentBottleneck) {
  WaitOn(v1::BOTTLENECK_DESTINATION, 5ms);
  WaitOn(v1::BOTTLENECK_UNSPECIFIED, 10s);
  EXPECT_EQ(tracker_.GetRecent(), v1::BOTTLENECK_UNSPECIFIED);
  WaitOn(v1::BOTTLENECK_DESTINATION, 500ms);
  EXPECT_EQ(tracker_.GetRecent(), v1::BOTTLENECK_DESTINATION);
}

TEST_F(BottleneckTrackerTest, ThreadThatWaitsForACoreBeforeAndAfterEachBatchNamesTheSource) {
  for (int batch = 0; batch < 100; ++batch) {
    WaitOn(v1::BOTTLENECK_SOURCE, 10ms);
    WaitOn(v1::BOTTLENECK_DESTINATION, 12ms);
  }
  EXPECT_EQ(tracker_.GetRecent(), v1::BOTTLENECK_SOURCE);
  EXPECT_EQ(tracker_.GetOverall(), v1::BOTTLENECK_SOURCE);
}

TEST_F(BottleneckTrackerTest, OccasionalLatenessDoesNotHideASlowDestination) {
  for (int batch = 0; batch < 100; ++batch) {
    WaitOn(v1::BOTTLENECK_SOURCE, 4ms);
    WaitOn(v1::BOTTLENECK_DESTINATION, 20ms);
  }
  EXPECT_EQ(tracker_.GetRecent(), v1::BOTTLENECK_DESTINATION);
}

}  // namespace
}  // namespace cutover

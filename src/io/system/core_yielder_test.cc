#include "system/core_yielder.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

constexpr TimePoint kStart{1s};

TEST(CoreYielderTest, YieldsOnlyWhileTheLastIntervalWasMostlyRunTime) {
  CoreYielder yielder;
  yielder.AddSample({.run_time = 100ms, .run_queue_time = 1ms}, kStart);
  EXPECT_TRUE(yielder.ShouldYield());
  yielder.AddSample({.run_time = 105ms, .run_queue_time = 16ms}, kStart + 1s);
  EXPECT_FALSE(yielder.ShouldYield());
  yielder.AddSample({.run_time = 110ms, .run_queue_time = 17ms}, kStart + 2s);
  EXPECT_TRUE(yielder.ShouldYield());
}

TEST(CoreYielderTest, ContentionLengthensTheSampleInterval) {
  CoreYielder yielder;
  EXPECT_TRUE(yielder.IsSampleDue(kStart));
  yielder.AddSample({.run_time = 10ms}, kStart);
  EXPECT_TRUE(yielder.IsSampleDue(kStart + 50ms));
  yielder.AddSample({.run_time = 10ms, .run_queue_time = 10ms}, kStart + 50ms);
  EXPECT_FALSE(yielder.IsSampleDue(kStart + 100ms));
}

TEST(CoreYielderTest, DoesNotYieldIfTheKernelReportsNoTimes) {
  CoreYielder yielder;
  yielder.AddSample({}, kStart);
  EXPECT_FALSE(yielder.ShouldYield());
}

}  // namespace
}  // namespace cutover

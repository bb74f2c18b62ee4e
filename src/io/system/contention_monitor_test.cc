#include "system/contention_monitor.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

TEST(ContentionMonitorTest, ContentionNeedsTwoSamplesAndEndsWithOne) {
  ContentionMonitor monitor;
  monitor.AddSample({.run_queue_time = 10ms, .timeslice_count = 10});
  EXPECT_FALSE(monitor.IsContended());
  monitor.AddSample({.run_queue_time = 30ms, .timeslice_count = 20});
  EXPECT_EQ(monitor.GetRunQueueDelay(), 1ms);
  EXPECT_TRUE(monitor.IsContended());
  monitor.AddSample({.run_queue_time = 31ms, .timeslice_count = 120});
  EXPECT_EQ(monitor.GetRunQueueDelay(), 10us);
  EXPECT_FALSE(monitor.IsContended());
}

TEST(ContentionMonitorTest, ThreadThatNeverLeftItsCoreHasNoDelay) {
  ContentionMonitor monitor;
  for (int count = 0; count < 2; ++count) {
    monitor.AddSample({.run_queue_time = 10ms, .timeslice_count = 1});
  }
  EXPECT_EQ(monitor.GetRunQueueDelay(), 0ms);
}

}  // namespace
}  // namespace cutover

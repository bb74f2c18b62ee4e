#include "channel/load_monitor.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

void AddSamples(LoadMonitor& monitor, int count, double utilization, uint32_t link_count) {
  for (; count > 0; --count) monitor.AddSample(utilization, link_count);
}

TEST(LoadMonitorTest, AsksForBatchesOnlyWhileTheLoopIsBusy) {
  LoadMonitor monitor;
  AddSamples(monitor, 100, 0.7, 40);
  EXPECT_EQ(monitor.GetBatchInterval(), 0us);
  AddSamples(monitor, 8, 0.9, 40);
  EXPECT_EQ(monitor.GetBatchInterval(), 1200us);
  AddSamples(monitor, 250, 0.7, 40);
  EXPECT_EQ(monitor.GetBatchInterval(), 0us);
}

TEST(LoadMonitorTest, IntervalOfOneLinkIsBelowARoundTrip) {
  LoadMonitor monitor;
  AddSamples(monitor, 100, 1, 1);
  EXPECT_EQ(monitor.GetBatchInterval(), 30us);
}

TEST(LoadMonitorTest, BatchesFramesOnlyWhileTheyAreManyAndTheLoopIsBusy) {
  LoadMonitor monitor;
  const auto send_frames = [&](int frame_count, double utilization) {
    for (int sample = 0; sample < 500; ++sample) {
      for (int index = 0; index < frame_count; ++index) monitor.OnFrameSent();
      monitor.AddSample(utilization, 1);
    }
    return monitor.GetSendInterval();
  };
  EXPECT_EQ(send_frames(500, 1), 0ms);
  EXPECT_EQ(send_frames(4000, 0.7), 0ms);
  EXPECT_EQ(send_frames(4000, 1), 3ms);
  EXPECT_EQ(monitor.GetBatchInterval(), 30us);
  EXPECT_EQ(send_frames(500, 1), 0ms);
}

TEST(LoadMonitorTest, AsksForLongBatchesWhileManyFramesArrive) {
  LoadMonitor monitor;
  for (int sample = 0; sample < 20; ++sample) {
    for (int index = 0; index < 4000; ++index) monitor.OnFrameReceived();
    monitor.AddSample(1, 1);
  }
  EXPECT_EQ(monitor.GetBatchInterval(), 3ms);
  EXPECT_EQ(monitor.GetSendInterval(), 0ms);
}

TEST(LoadMonitorTest, ReportsOnlyADelayThatEveryPacketOfASaturatedLoopHas) {
  LoadMonitor monitor;
  monitor.AddReceiveDelay(5ms);
  monitor.AddSample(0.5, 4);
  EXPECT_EQ(monitor.GetInputDelay(), 0ms);
  monitor.AddReceiveDelay(5ms);
  monitor.AddReceiveDelay(4ms);
  monitor.AddSample(1, 4);
  EXPECT_EQ(monitor.GetInputDelay(), 3ms);
  monitor.AddReceiveDelay(100us);
  EXPECT_EQ(monitor.GetInputDelay(), 0ms);
}

}  // namespace
}  // namespace cutover

#include "channel/backlog_window.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "channel/network.h"

namespace cutover {
namespace {

constexpr Duration kRoundTrip = 300us;
constexpr Duration kStep = 10us;
constexpr double kBytesPerSecond = 1.25e9;

// A link with an endless backlog, and one bottleneck.
class BacklogWindowTest : public testing::Test {
 protected:
  struct Measurement {
    double utilization = 0;
    Duration max_queue_delay{};
  };

  Measurement RunFor(Duration duration) {
    const Duration packet_time = FromSeconds(kMaxPacketBytes / kBytesPerSecond);
    Measurement measurement;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += kStep) {
      for (; !probes_.empty() && probes_.front().second <= now_; probes_.pop_front()) {
        const TimePoint send_time = probes_.front().first;
        estimator_.AddSample(send_time, now_ - send_time);
        window_.OnProbeReply({.send_time = send_time, .round_trip = now_ - send_time}, estimator_,
                             now_);
      }
      while (window_.HasRoom()) {
        window_.AddSentBytes(kMaxPacketBytes, /*is_late=*/true);
        idle_time_ = std::max(idle_time_, now_) + packet_time;
        measurement.utilization += ToSeconds(packet_time) / ToSeconds(duration);
        if (!window_.IsProbeDue()) continue;
        // Each probe has a distinct time.
        window_.OnProbeSent(now_ += Duration(1));
        probes_.emplace_back(now_, idle_time_ + kRoundTrip + foreign_delay_);
      }
      measurement.max_queue_delay = std::max(measurement.max_queue_delay, idle_time_ - now_);
    }
    return measurement;
  }

  TimePoint now_{1s};
  TimePoint idle_time_{};
  Duration foreign_delay_{};
  // Each has its send time and the arrival time of its reply.
  std::deque<std::pair<TimePoint, TimePoint>> probes_;
  QueueEstimator estimator_;
  BacklogWindow window_{0, kRoundTrip, now_};
};

TEST_F(BacklogWindowTest, FillsTheBottleneckWithAShortQueue) {
  const Measurement measurement = RunFor(100ms);
  EXPECT_GT(measurement.utilization, 0.9);
  EXPECT_LT(measurement.max_queue_delay, 1500us);
}

TEST_F(BacklogWindowTest, YieldsToAnotherSendersQueueOnlyForAWhile) {
  RunFor(100ms);
  foreign_delay_ = 3ms;
  RunFor(30ms);
  EXPECT_LT(RunFor(50ms).utilization, 0.05);
  RunFor(200ms);
  EXPECT_GT(RunFor(200ms).utilization, 0.6);
}

TEST_F(BacklogWindowTest, TimelyBytesInFlightAddToTheLimit) {
  window_.AddSentBytes(100'000, /*is_late=*/true);
  EXPECT_FALSE(window_.HasRoom());
  window_.AddSentBytes(100'000, /*is_late=*/false);
  EXPECT_TRUE(window_.HasRoom());
  window_.OnProbeSent(now_);
  window_.ConfirmBytes(now_);
  window_.AddSentBytes(100'000, /*is_late=*/true);
  EXPECT_FALSE(window_.HasRoom());
}

}  // namespace
}  // namespace cutover

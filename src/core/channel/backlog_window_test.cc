#include "channel/backlog_window.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "base/random.h"

namespace cutover {
namespace {

constexpr Duration kRoundTrip = 300us;
constexpr Duration kStep = 10us;
constexpr double kBytesPerSecond = 1.25e9;

// Links with endless backlogs, and one bottleneck.
class BacklogWindowTest : public testing::Test {
 protected:
  struct Measurement {
    double utilization = 0;
    Duration max_queue_delay{};
  };

  struct Sender {
    BacklogWindow window;
    QueueEstimator estimator{};
    // Each has its send time and the arrival time of its reply.
    std::deque<std::pair<TimePoint, TimePoint>> probes{};
    uint64_t sent_bytes = 0;
  };

  Sender& AddSender(Duration base_round_trip, size_t link_count = 1) {
    return senders_.emplace_back(BacklogWindow(0, base_round_trip, link_count, now_));
  }

  Measurement RunFor(Duration duration) {
    Measurement measurement;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += kStep) {
      for (Sender& sender : senders_) {
        ReceiveReplies(sender);
        measurement.utilization += ToSeconds(SendPackets(sender)) / ToSeconds(duration);
      }
      measurement.max_queue_delay = std::max(measurement.max_queue_delay, idle_time_ - now_);
    }
    return measurement;
  }

  void ReceiveReplies(Sender& sender) const {
    auto& probes = sender.probes;
    for (; !probes.empty() && probes.front().second <= now_; probes.pop_front()) {
      const TimePoint send_time = probes.front().first;
      sender.estimator.AddSample(send_time, now_ - send_time);
      sender.window.OnProbeReply({.send_time = send_time, .round_trip = now_ - send_time},
                                 sender.estimator, now_);
    }
  }

  // Returns the time that the bottleneck needs for them.
  Duration SendPackets(Sender& sender) {
    Duration busy_time{};
    while (sender.window.HasRoom()) {
      const uint32_t size_bytes = sender.window.GetFrameBytes();
      sender.window.AddSentBytes(size_bytes, /*is_late=*/true);
      sender.sent_bytes += size_bytes;
      const bool is_dropped = idle_time_ - now_ > buffer_delay_;
      if (is_dropped) {
        ++drop_count_;
      } else {
        const Duration packet_time = FromSeconds(size_bytes / kBytesPerSecond);
        idle_time_ = std::max(idle_time_, now_) + packet_time;
        busy_time += packet_time;
      }
      if (!sender.window.IsProbeDue()) continue;
      // Each probe has a distinct time.
      sender.window.OnProbeSent(now_ += Duration(1));
      sender.estimator.OnProbeSent(now_);
      if (!is_dropped) sender.probes.emplace_back(now_, idle_time_ + kRoundTrip + foreign_delay_);
    }
    return busy_time;
  }

  TimePoint now_{1s};
  TimePoint idle_time_{};
  Duration foreign_delay_{};
  Duration buffer_delay_ = 1s;
  uint64_t drop_count_ = 0;
  std::deque<Sender> senders_;
  BacklogWindow& window_ = AddSender(kRoundTrip).window;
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

// The delays are those of a host that loses half of its CPU time, and do not depend on the limit.
TEST_F(BacklogWindowTest, DelaysOfANoisyPathDoNotStarveALateStream) {
  Random random(1);
  QueueEstimator estimator;
  for (int index = 0; index < 400; ++index) {
    const Duration pause_delay = index % 100 < 50 ? 0ms : 40ms;
    const Duration round_trip = kRoundTrip + pause_delay + Duration(random.DrawBelow(20'000'000));
    now_ += 5ms;
    estimator.AddSample(now_, round_trip);
    window_.OnProbeReply({.send_time = now_, .round_trip = round_trip}, estimator,
                         now_ + round_trip);
  }
  window_.AddSentBytes(256 << 10, /*is_late=*/true);
  EXPECT_TRUE(window_.HasRoom());
}

// An open bug: the probes of one burst have the same delay, so the path counts as quiet.
TEST_F(BacklogWindowTest, WanderingDelayStarvesALateStream) {
  Random random(1);
  Sender& sender = senders_.front();
  uint64_t min_bytes = UINT64_MAX;
  for (int interval = 0; interval < 20; ++interval) {
    sender.sent_bytes = 0;
    for (int step = 0; step < 50; ++step) {
      foreign_delay_ = (interval < 5 ? 0ms : 40ms) + Duration(random.DrawBelow(20'000'000));
      RunFor(2ms);
    }
    if (interval >= 5) min_bytes = std::min(min_bytes, sender.sent_bytes);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(min_bytes, 256 << 10), "min_bytes");
}

TEST_F(BacklogWindowTest, LinkWhoseProbesAllQueuedStarvesNoOther) {
  constexpr size_t kStreamCount = 20;
  window_.SetWaitingStreamCount(kStreamCount);
  RunFor(50ms);
  Sender& first = senders_.front();
  first.sent_bytes = 0;
  Sender& second = AddSender(kRoundTrip + 100us);
  second.window.SetWaitingStreamCount(kStreamCount);
  const Measurement measurement = RunFor(300ms);
  EXPECT_GT(measurement.utilization, 0.9);
  EXPECT_LT(measurement.max_queue_delay, 2ms);
  EXPECT_LT(second.sent_bytes, 3 * first.sent_bytes);
  EXPECT_LT(first.sent_bytes, 3 * second.sent_bytes);
}

TEST_F(BacklogWindowTest, StopsOverflowingAShallowBuffer) {
  buffer_delay_ = 400us;
  window_.SetWaitingStreamCount(20);
  RunFor(50ms);
  EXPECT_GT(std::exchange(drop_count_, 0), 0);
  EXPECT_GT(RunFor(300ms).utilization, 0.9);
  EXPECT_EQ(drop_count_, 0);
}

TEST_F(BacklogWindowTest, LinksOfAWholeRackKeepTheQueueShort) {
  while (senders_.size() < 200) AddSender(kRoundTrip, /*link_count=*/80);
  RunFor(50ms);
  const Measurement measurement = RunFor(200ms);
  EXPECT_GT(measurement.utilization, 0.9);
  EXPECT_LT(measurement.max_queue_delay, 2ms);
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

#include "channel/backlog_window.h"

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

  struct Probe {
    TimePoint send_time;
    TimePoint reply_time;
    uint64_t sent_bytes;
  };

  struct Sender {
    BacklogWindow window;
    QueueEstimator estimator{};
    std::deque<Probe> probes{};
    uint64_t sent_bytes = 0;
    uint64_t confirmed_bytes = 0;
  };

  Sender& AddSender(Duration base_round_trip, double timely_bytes_per_second = 0) {
    return senders_.emplace_back(BacklogWindow(timely_bytes_per_second, base_round_trip, now_));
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
    for (; !probes.empty() && probes.front().reply_time <= now_; probes.pop_front()) {
      const TimePoint send_time = probes.front().send_time;
      sender.confirmed_bytes = probes.front().sent_bytes;
      sender.estimator.AddSample(send_time, now_ - send_time);
      sender.window.OnProbeReply({.send_time = send_time, .round_trip = now_ - send_time},
                                 sender.estimator, now_);
    }
  }

  // Returns the time that the bottleneck needs for them.
  Duration SendPackets(Sender& sender) {
    Duration busy_time{};
    while (sender.window.HasRoom() && sender.sent_bytes - sender.confirmed_bytes < log_bytes_) {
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
      if (!is_dropped)
        sender.probes.push_back(
            {now_, idle_time_ + kRoundTrip + foreign_delay_, sender.sent_bytes});
    }
    return busy_time;
  }

  TimePoint now_{1s};
  TimePoint idle_time_{};
  Duration foreign_delay_{};
  Duration buffer_delay_ = 1s;
  // The logs of a link's streams bound its bytes in flight if the window does not.
  uint64_t log_bytes_ = 16 << 20;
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

// The parameter bounds a uniform delay, which changes in every 2 ms and does not depend on the
// limit.
class WanderingDelayTest : public BacklogWindowTest, public testing::WithParamInterface<Duration> {
 protected:
  double MeasureBytesPerSecond(Duration duration) {
    const uint64_t start_bytes = senders_.front().sent_bytes;
    for (int step = 0; step < duration / 2ms; ++step) {
      foreign_delay_ = GetParam() - Duration(random_.DrawBelow(GetParam().count() / 3));
      RunFor(2ms);
    }
    return static_cast<double>(senders_.front().sent_bytes - start_bytes) / ToSeconds(duration);
  }

  Random random_{1};
};

INSTANTIATE_TEST_SUITE_P(Delays, WanderingDelayTest, testing::Values(1ms, 3ms, 10ms, 60ms));

TEST_P(WanderingDelayTest, LateStreamsKeepTheRateThatTheLinkCarriedOnTime) {
  senders_.clear();
  AddSender(kRoundTrip, /*timely_bytes_per_second=*/50e6);
  MeasureBytesPerSecond(100ms);
  for (int interval = 0; interval < 10; ++interval) EXPECT_GT(MeasureBytesPerSecond(200ms), 50e6);
}

TEST_P(WanderingDelayTest, RateOfAFormerlyIdleLinkGrows) {
  window_.SetWaitingStreamCount(1);
  EXPECT_GT(MeasureBytesPerSecond(2s), 20e6);
}

TEST_F(BacklogWindowTest, QueueDrainsOnceANoisyPathIsQuietAgain) {
  RunFor(10ms);
  foreign_delay_ = 20ms;
  RunFor(1s);
  foreign_delay_ = {};
  RunFor(1100ms);
  const Measurement measurement = RunFor(200ms);
  EXPECT_GT(measurement.utilization, 0.9);
  EXPECT_LT(measurement.max_queue_delay, 1500us);
}

TEST_F(BacklogWindowTest, QueueOfASuspensionDoesNotCauseTheNext) {
  senders_.clear();
  AddSender(kRoundTrip, 0.4 * kBytesPerSecond);
  log_bytes_ = 64 << 20;
  RunFor(10ms);
  for (int step = 0; step < 100; ++step) {
    foreign_delay_ = 10ms + (step % 7 * 1ms);
    RunFor(2ms);
  }
  foreign_delay_ = {};
  EXPECT_GT(RunFor(1300ms).max_queue_delay, 40ms);
  EXPECT_LT(RunFor(1s).max_queue_delay, 1500us);
}

TEST_F(BacklogWindowTest, CongestionLowersAGuaranteeThatThePathDoesNotCarry) {
  senders_.clear();
  BacklogWindow& window = AddSender(kRoundTrip, 1.5 * kBytesPerSecond).window;
  EXPECT_GT(RunFor(20ms).max_queue_delay, 10ms);
  window.OnCongestion(kBytesPerSecond);
  RunFor(200ms);
  const Measurement measurement = RunFor(100ms);
  EXPECT_GT(measurement.utilization, 0.9);
  EXPECT_LT(measurement.max_queue_delay, 1500us);
}

TEST_F(BacklogWindowTest, LinkWhoseProbesAllQueuedStarvesNoOther) {
  constexpr size_t kStreamCount = 20;
  window_.SetWaitingStreamCount(kStreamCount);
  RunFor(50ms);
  Sender& first = senders_.front();
  const uint64_t start_bytes = first.sent_bytes;
  Sender& second = AddSender(kRoundTrip + 100us);
  second.window.SetWaitingStreamCount(kStreamCount);
  const Measurement measurement = RunFor(300ms);
  EXPECT_GT(measurement.utilization, 0.9);
  EXPECT_LT(measurement.max_queue_delay, 2ms);
  EXPECT_LT(second.sent_bytes, 3 * (first.sent_bytes - start_bytes));
  EXPECT_LT(first.sent_bytes - start_bytes, 3 * second.sent_bytes);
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
  while (senders_.size() < 200) AddSender(kRoundTrip);
  RunFor(50ms);
  const Measurement measurement = RunFor(200ms);
  EXPECT_GT(measurement.utilization, 0.9);
  EXPECT_LT(measurement.max_queue_delay, 2ms);
}

TEST_F(BacklogWindowTest, LateStreamsGetWhatTimelyOnesLeaveOfTheGuarantee) {
  BacklogWindow window(/*bytes_per_second=*/100e6, 10ms, now_);
  QueueEstimator estimator;
  estimator.AddSample(now_, 10ms);
  window.OnProbeReply({.send_time = now_, .round_trip = 10ms}, estimator, now_ + 10ms);
  window.AddSentBytes(500'000, /*is_late=*/true);
  window.OnProbeSent(now_ + 10ms);
  EXPECT_TRUE(window.HasRoom());
  window.AddSentBytes(700'000, /*is_late=*/false);
  EXPECT_FALSE(window.HasRoom());
}

TEST_F(BacklogWindowTest, BytesThatNoProbeFollowsNeverCloseTheWindow) {
  window_.AddSentBytes(100'000, /*is_late=*/true);
  EXPECT_TRUE(window_.HasRoom());
  EXPECT_TRUE(window_.IsProbeDue());
}

}  // namespace
}  // namespace cutover

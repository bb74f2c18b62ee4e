#include "congestion/rate_controller.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/random.h"

namespace cutover {
namespace {

constexpr Duration kStep = 500us;
constexpr double kBufferBytes = 4 << 20;

// Senders that share one queue, as a fluid.
class RateControllerTest : public testing::Test {
 protected:
  struct Sender {
    QueueEstimator estimator;
    RateController controller{100us};
    double sent_bytes = 0;
  };

  struct Result {
    double utilization = 0;
    Duration mean_queue_delay{};
  };

  Result RunFor(Duration duration) {
    const int64_t step_count = duration / kStep;
    Result result;
    for (Sender& sender : senders_) sender.sent_bytes = 0;
    for (int64_t step = 0; step < step_count; ++step) {
      double rate = 0;
      for (const Sender& sender : senders_) rate += running_fraction_ * sender.controller.GetRate();
      queue_bytes_ =
          std::clamp(queue_bytes_ + (rate - capacity_) * ToSeconds(kStep), 0.0, kBufferBytes);
      const Duration delay = FromSeconds(queue_bytes_ / capacity_);
      for (Sender& sender : senders_) AdvanceSender(sender, std::min(capacity_ / rate, 1.0), delay);
      now_ += kStep;
      result.utilization += rate / capacity_ / static_cast<double>(step_count);
      result.mean_queue_delay += delay / step_count;
    }
    return result;
  }

  void AdvanceSender(Sender& sender, double delivered_fraction, Duration queue_delay) {
    const double size_bytes =
        sender.controller.GetRate() * ToSeconds(kStep) * running_fraction_ * delivered_fraction;
    sender.sent_bytes += size_bytes;
    sender.controller.AddDeliveredBytes(size_bytes);
    if (delivered_fraction < 0.5 || running_fraction_ < 1) sender.controller.OnWindowFull();
    if (now_.time_since_epoch() % probe_interval_ != Duration::zero()) return;
    sender.estimator.OnProbeSent(now_);
    if (random_.DrawBool(loss_probability_)) return;
    const Duration jitter(random_.DrawBelow(jitter_.count()));
    sender.estimator.AddSample(now_, 100us + queue_delay + foreign_delay_ + jitter);
    sender.controller.OnSignal(sender.estimator.GetSignal(), false, now_ + kStep);
  }

  std::vector<Sender> senders_{1};
  double capacity_ = 1e9;
  // For the rest of the time a sender waits for a full window.
  double running_fraction_ = 1;
  double queue_bytes_ = 0;
  double loss_probability_ = 0;
  Duration foreign_delay_{};
  Duration jitter_ = 20us;
  Duration probe_interval_ = kStep;
  TimePoint now_ = TimePoint() + 1000s;
  Random random_{1};
};

TEST_F(RateControllerTest, FindsAnyCapacityWithAlmostNoQueue) {
  for (const double capacity : {1e10, 1e8, 1e9}) {
    capacity_ = capacity;
    RunFor(3s);
    const Result result = RunFor(2s);
    EXPECT_GT(result.utilization, 0.95) << capacity;
    EXPECT_LT(result.mean_queue_delay, 100us) << capacity;
  }
}

TEST_F(RateControllerTest, LatecomerGetsAnEqualShare) {
  RunFor(1s);
  senders_.emplace_back();
  RunFor(2s);
  EXPECT_GT(RunFor(2s).utilization, 0.85);
  EXPECT_NEAR(senders_[0].sent_bytes / senders_[1].sent_bytes, 1, 0.3);
}

TEST_F(RateControllerTest, SharesFollowTheWeightsAndALoneSenderFillsTheLinkWithAny) {
  senders_[0].controller.SetWeight(0.25);
  RunFor(1s);
  EXPECT_GT(RunFor(1s).utilization, 0.85);
  senders_.emplace_back().controller.SetWeight(1);
  RunFor(2s);
  EXPECT_GT(RunFor(2s).utilization, 0.85);
  EXPECT_NEAR(senders_[1].sent_bytes / senders_[0].sent_bytes, 8, 2);
}

TEST_F(RateControllerTest, JitterIsNotAQueue) {
  jitter_ = 3ms;
  RunFor(2s);
  EXPECT_GT(RunFor(2s).utilization, 0.7);
}

TEST_F(RateControllerTest, PausesOfANoisyPathAreNotAQueueAtAnyWeight) {
  capacity_ = 170e6;
  jitter_ = 8ms;
  probe_interval_ = 2ms;
  for (const double weight : {1.0, 0.25}) {
    senders_ = std::vector<Sender>(1);
    senders_[0].controller.SetWeight(weight);
    RunFor(10s);
    double utilization = 0;
    for (int period = 0; period < 200; ++period) {
      foreign_delay_ = 20ms;
      RunFor(30ms);
      foreign_delay_ = {};
      utilization += RunFor(170ms).utilization / 200;
    }
    EXPECT_GT(utilization, 0.8) << weight;
  }
}

TEST_F(RateControllerTest, RateGrowsAlthoughPausesFillTheWindowOfAnEmptyPath) {
  running_fraction_ = 0.6;
  RunFor(1s);
  EXPECT_GT(RunFor(1s).utilization, 0.85);
}

TEST_F(RateControllerTest, RateOfWhichAFifthIsDeliveredDoesNotGrow) {
  running_fraction_ = 0.2;
  const double initial_rate = senders_[0].controller.GetRate();
  RunFor(1s);
  EXPECT_EQ(senders_[0].controller.GetRate(), initial_rate);
}

TEST_F(RateControllerTest, QueueThatOutlastsADecreaseBrieflyLowersTheRateOnce) {
  RunFor(1s);
  RateController& controller = senders_[0].controller;
  const auto report_queue = [&](Duration queue_delay) {
    const TimePoint start_time = std::exchange(now_, now_ + 4ms);
    controller.OnSignal({.start_time = start_time, .queue_delay = queue_delay}, false, now_);
    return controller.GetRate();
  };
  const double start_rate = report_queue({});
  const double lowered_rate = report_queue(300us);
  EXPECT_LT(lowered_rate, 0.95 * start_rate);
  EXPECT_DOUBLE_EQ(report_queue(300us), lowered_rate);
  const double corrected_rate = report_queue(600us);
  EXPECT_LT(corrected_rate, lowered_rate);
  EXPECT_GT(corrected_rate, 0.8 * start_rate);
  EXPECT_LT(report_queue(600us), 0.9 * corrected_rate);
}

TEST_F(RateControllerTest, RareLossCostsLittle) {
  loss_probability_ = 0.001;
  RunFor(2s);
  EXPECT_GT(RunFor(2s).utilization, 0.8);
}

TEST_F(RateControllerTest, AnotherSendersStandingQueueDoesNotStarveIt) {
  RunFor(1s);
  foreign_delay_ = 3ms;
  RunFor(1s);
  EXPECT_GT(RunFor(5s).utilization, 0.4);
}

TEST_F(RateControllerTest, SuddenQueuePausesTheSenderForALimitedTime) {
  RunFor(1s);
  const RateController& controller = senders_[0].controller;
  EXPECT_LT(controller.GetPauseEnd(), now_ - 500ms);
  foreign_delay_ = 3ms;
  RunFor(5ms);
  EXPECT_GT(controller.GetPauseEnd(), now_);
  RunFor(20ms);
  EXPECT_LE(controller.GetPauseEnd(), now_);
}

TEST_F(RateControllerTest, NoisyPathDoesNotPauseTheSender) {
  jitter_ = 3ms;
  RunFor(1s);
  foreign_delay_ = 10ms;
  RunFor(10ms);
  EXPECT_TRUE(senders_[0].controller.HasQueue());
  EXPECT_LT(senders_[0].controller.GetPauseEnd(), now_);
}

TEST_F(RateControllerTest, LongQueueMustStandLongerToCountAsForeign) {
  RunFor(1s);
  foreign_delay_ = 30ms;
  RunFor(500ms);
  EXPECT_EQ(senders_[0].controller.GetForeignDelay(), Duration::zero());
  RunFor(500ms);
  EXPECT_GT(senders_[0].controller.GetForeignDelay(), Duration::zero());
}

TEST_F(RateControllerTest, KeepsTheRequiredRateBesideAQueueThatGrowsAndOverflows) {
  senders_[0].controller.SetRequiredRate(0.6 * capacity_);
  RunFor(1s);
  foreign_delay_ = 3ms;
  RunFor(1s);
  foreign_delay_ = 9ms;
  loss_probability_ = 0.05;
  EXPECT_GT(RunFor(1s).utilization, 0.6);
}

TEST_F(RateControllerTest, KeepsTheRequiredRateBesideAQueueThatOftenEmpties) {
  senders_[0].controller.SetRequiredRate(0.5 * capacity_);
  RunFor(1s);
  double utilization = 0;
  for (int cycle = 0; cycle < 40; ++cycle) {
    foreign_delay_ = 3ms;
    utilization += RunFor(95ms).utilization / 40;
    foreign_delay_ = {};
    RunFor(5ms);
  }
  EXPECT_GT(utilization, 0.5);
}

TEST_F(RateControllerTest, QueueOfManySendersReturnsToItsBaselineAfterForeignTraffic) {
  senders_.resize(40);
  probe_interval_ = 4ms;
  RunFor(3s);
  const Duration baseline_delay = RunFor(2s).mean_queue_delay;
  ASSERT_LT(baseline_delay, 600us);
  foreign_delay_ = 3ms;
  RunFor(2500ms);
  foreign_delay_ = {};
  RunFor(3s);
  EXPECT_LT(RunFor(2s).mean_queue_delay, baseline_delay + 50us);
}

TEST_F(RateControllerTest, RequiredRateDoesNotExcuseItsOwnQueue) {
  senders_[0].controller.SetRequiredRate(2 * capacity_);
  RunFor(1s);
  EXPECT_LT(RunFor(2s).mean_queue_delay, 100us);
}

}  // namespace
}  // namespace cutover

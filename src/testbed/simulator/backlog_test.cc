// A backend's stream carries a whole link's traffic over a path that is long, or has jitter and
// loss.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "simulator/guest_calls.h"
#include "simulator/host_noise.h"
#include "simulator/testbed.h"

namespace cutover::simulator {
namespace {

// 5,000 writes and 50,000 notifications a second, or about 11 MB/s.
constexpr Duration kWriteInterval = 200us;
constexpr uint64_t kCallsPerWrite = 11;
// A write has half a page on average, and each call a record of 40 bytes.
constexpr uint64_t kCallsPerMebibyte = kCallsPerWrite * (1 << 20) / (2048 + (40 * kCallsPerWrite));

// Calls on port 1 and mapping 1 in an open loop, from the first signal on. A call's latency counts
// from its scheduled time, so it includes the wait for room in the send log.
class BackendProgram final : public GuestProgram {
 public:
  void OnSignal(Vcpu& vcpu, Cookie /*value*/) override {
    start_time_ = vcpu.GetTime();
    IssueDueCalls(vcpu);
  }
  void OnTimer(Vcpu& vcpu) override { IssueDueCalls(vcpu); }
  void OnWritable(Vcpu& vcpu) override { IssueDueCalls(vcpu); }
  void OnInterrupt(Vcpu& /*vcpu*/) override {}
  void OnCompletions(Vcpu& /*vcpu*/, std::span<const Completion> completions) override {
    completed_count_ += completions.size();
    issue_times_.erase(issue_times_.begin(), issue_times_.begin() + std::ssize(completions));
  }

  // When the host accepted the oldest incomplete call; kNever if there is none.
  TimePoint GetOldestIssueTime() const {
    return issue_times_.empty() ? kNever : issue_times_.front();
  }

  uint64_t GetIncompleteCount() const { return issued_count_ - completed_count_; }
  TimePoint GetOldestIncompleteTime() const { return GetScheduledTime(completed_count_); }

 private:
  TimePoint GetScheduledTime(uint64_t call_index) const {
    return start_time_ + static_cast<int64_t>(call_index / kCallsPerWrite) * kWriteInterval;
  }

  void IssueDueCalls(Vcpu& vcpu) {
    for (; GetScheduledTime(issued_count_) <= vcpu.GetTime(); ++issued_count_) {
      const CallResult result =
          issued_count_ % kCallsPerWrite == 0
              ? vcpu.WriteGrant(1, 0, ByteSpan(page_).first(1 + random_.DrawBelow(kPageSize)), {})
              : vcpu.Notify(1, {});
      if (result.code != ResultCode::kOk) return;
      issue_times_.push_back(vcpu.GetTime());
    }
    vcpu.SetTimer(GetScheduledTime(issued_count_));
  }

  std::array<uint8_t, kPageSize> page_{};
  Random random_{1};
  TimePoint start_time_{};
  std::deque<TimePoint> issue_times_;
  uint64_t issued_count_ = 0;
  uint64_t completed_count_ = 0;
};

WorldOptions CreateSeededWorldOptions(uint64_t seed) {
  WorldOptions options = CreateWorldOptions(2);
  options.seed = seed;
  return options;
}

class BacklogTest : public testing::Test {
 protected:
  explicit BacklogTest(uint64_t seed = 1) : testbed_(CreateSeededWorldOptions(seed), &program_) {}

  void SetUp() override {
    v1::VmSpec spec;
    spec.set_memory_bytes(kPageSize);
    spec.set_has_program(true);
    const VmId backend = testbed_.CreateVm(0, spec);
    const VmId guest = testbed_.CreateVm(1, 1);
    const uint32_t port = testbed_.Call(guest, calls::AllocatePort(backend)).port();
    ASSERT_EQ(testbed_.Call(backend, calls::Bind(guest, port)).port(), 1);
    const uint32_t ref = testbed_.Call(guest, calls::Grant(backend, 0)).ref();
    ASSERT_EQ(testbed_.Call(backend, calls::Map(guest, ref)).handle(), 1);
    testbed_.GetFabric().SetOptions({.latency = 1500us});
    VirtualHost& host = testbed_.GetHost(0);
    host.GetProcess().Post([&host, backend] { host.GetCore().SignalVm(backend, {}); });
    testbed_.GetWorld().RunFor(500ms);
  }
  void TearDown() override {
    EXPECT_THAT(testbed_.GetViolations().GetMessages(), testing::IsEmpty());
  }

  // Runs for `duration`, and returns the greatest age of an incomplete call in milliseconds.
  int64_t MeasureMaxLatencyMs(Duration duration) {
    const Process& process = testbed_.GetHost(0).GetProcess();
    Duration max_latency{};
    for (; duration > 0s; duration -= 1ms) {
      testbed_.GetWorld().RunFor(1ms);
      max_latency = std::max(max_latency, process.Now() - program_.GetOldestIncompleteTime());
    }
    return max_latency / 1ms;
  }

  // Moves the one-way latency linearly to `latency`, and returns as MeasureMaxLatencyMs.
  int64_t RampLatency(Duration latency, Duration duration) {
    LinkOptions options = testbed_.GetFabric().GetOptions();
    int64_t max_latency_ms = 0;
    for (; duration > 0s; duration -= 1ms) {
      options.latency += (latency - options.latency) / (duration / 1ms);
      testbed_.GetFabric().SetOptions(options);
      max_latency_ms = std::max(max_latency_ms, MeasureMaxLatencyMs(1ms));
    }
    return max_latency_ms;
  }

  // The stream then needs 2.5 MB in flight.
  void UseLongPath() {
    RampLatency(100ms, 1s);
    testbed_.GetWorld().RunFor(8s);
  }

  void ExpectRecoveryFromPause(Duration timeout) {
    EXPECT_LT(MeasureMaxLatencyMs(1s), 200);
    testbed_.GetHost(0).GetProcess().Pause();
    EXPECT_GE(MeasureMaxLatencyMs(400ms), 400);
    testbed_.GetHost(0).GetProcess().Resume();
    testbed_.GetWorld().RunFor(timeout);
    EXPECT_LT(MeasureMaxLatencyMs(2s), 200);
  }

  BackendProgram program_;
  Testbed testbed_;
};

TEST_F(BacklogTest, StreamKeepsItsRateAfterARiseOfTheRoundTrip) {
  testbed_.GetFabric().SetOptions({.latency = 15ms});
  EXPECT_THAT(MeasureMaxLatencyMs(3s), testing::AllOf(testing::Ge(30), testing::Lt(60)));
}

TEST_F(BacklogTest, BacklogOfAPauseEndsDespiteJitterAndLoss) {
  testbed_.GetFabric().SetOptions({.latency = 5ms, .jitter = 10ms, .loss_probability = 0.01});
  ExpectRecoveryFromPause(1s);
}

class SeededBacklogTest : public BacklogTest, public testing::WithParamInterface<uint64_t> {
 protected:
  SeededBacklogTest() : BacklogTest(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, SeededBacklogTest, testing::Range<uint64_t>(1, 17),
                         testing::PrintToStringParamName());

TEST_P(SeededBacklogTest, BacklogOfAPauseEndsBehindAShallowQueueWithJitter) {
  testbed_.GetFabric().SetOptions({.latency = 10ms,
                                   .jitter = 5ms,
                                   .egress_bytes_per_second = 25'000'000,
                                   .egress_queue_bytes = 200'000});
  ExpectRecoveryFromPause(2s);
}

// The parameters are the seed, and the noise of both hosts. It starts after the link has measured
// its base round trip.
class NoisyBacklogTest : public BacklogTest,
                         public testing::WithParamInterface<std::tuple<uint64_t, HostNoise>> {
 protected:
  NoisyBacklogTest() : BacklogTest(std::get<0>(GetParam())) {}
};

INSTANTIATE_TEST_SUITE_P(Hosts, NoisyBacklogTest,
                         testing::Combine(testing::Range<uint64_t>(1, 5),
                                          testing::Values(HostNoise{.median_delay = 8ms},
                                                          HostNoise{30ms, 20ms, 3ms},
                                                          HostNoise{2ms, 3ms, 4ms})));

TEST_P(NoisyBacklogTest, DelaysThatTheLinkDoesNotCauseStarveNoLateStream) {
  testbed_.GetFabric().SetOptions({.latency = 150us});
  testbed_.GetWorld().RunFor(500ms);
  testbed_.GetHost(0).GetProcess().Pause();
  testbed_.GetWorld().RunFor(2s);
  testbed_.GetHost(0).GetProcess().Resume();
  for (const uint32_t index : {0, 1})
    StartHostNoise(testbed_.GetWorld(), index, std::get<1>(GetParam()));
  // Without a limit on late streams, this takes up to 0.8 s.
  Duration elapsed_time{};
  while (MeasureMaxLatencyMs(10ms) > 200) ASSERT_LT((elapsed_time += 10ms) / 1ms, 1500);
}

// As measured on machines whose links were full of pages.
TEST_P(SeededBacklogTest, LossAndNoiseTogetherStarveNoLateStream) {
  testbed_.GetFabric().SetOptions({.latency = 150us});
  testbed_.GetWorld().RunFor(500ms);
  testbed_.GetFabric().SetOptions({.latency = 150us, .loss_probability = 0.05});
  StartHostNoise(testbed_.GetWorld(), 1, {40ms, 10ms, 10ms});
  // Without a limit on late streams, the longest takes 750 ms.
  EXPECT_LT(MeasureMaxLatencyMs(10s), 1500);
}

// The calls that were due during the pause wait in the guest, and none waits long in the host.
TEST_F(BacklogTest, AcceptedCallsMeetTheBoundAfterALongPause) {
  testbed_.GetFabric().SetOptions(
      {.latency = 1500us, .egress_bytes_per_second = 25'000'000, .egress_queue_bytes = 3'000'000});
  Process& process = testbed_.GetHost(0).GetProcess();
  process.Pause();
  testbed_.GetWorld().RunFor(5s);
  process.Resume();
  EXPECT_GT(MeasureMaxLatencyMs(50ms), 5000);
  for (int step = 0; step < 6000; ++step) {
    testbed_.GetWorld().RunFor(1ms);
    ASSERT_GT(program_.GetOldestIssueTime(), process.Now() - 200ms) << step;
  }
  EXPECT_LT(MeasureMaxLatencyMs(100ms), 20);
}

// 11 MB/s for the longest round trip, of 163 ms, is more than `send_log_bytes`.
TEST_F(BacklogTest, BusyStreamKeepsItsRateUnderHeavyJitter) {
  testbed_.GetFabric().SetOptions({.latency = 1500us, .jitter = 80ms});
  EXPECT_LT(MeasureMaxLatencyMs(3s), 200);
}

TEST_F(BacklogTest, LogFollowsTheBandwidthDelayProduct) {
  UseLongPath();
  EXPECT_LT(MeasureMaxLatencyMs(1s), 220);
}

TEST_F(BacklogTest, LogTowardAHostWithoutLargeWindowsKeepsItsSize) {
  testbed_.GetHost(1).GetNetwork().SetFeatures({});
  UseLongPath();
  EXPECT_GT(MeasureMaxLatencyMs(1s), 2000);
  EXPECT_LT(program_.GetIncompleteCount(), kCallsPerMebibyte * 11 / 10);
}

TEST_F(BacklogTest, LogStopsGrowingTowardASilentHost) {
  testbed_.GetHost(1).GetProcess().Pause();
  testbed_.GetWorld().RunFor(2s);
  EXPECT_NEAR(program_.GetIncompleteCount(), kCallsPerMebibyte, kCallsPerMebibyte / 10.0);
}

TEST_F(BacklogTest, LogGrowsOnlyWithinTheHostsMemory) {
  testbed_.GetHost(0).SetChargeFilter(
      [](uint64_t size_bytes, MemoryUse /*use*/) { return size_bytes > (512 << 10); });
  UseLongPath();
  EXPECT_GT(MeasureMaxLatencyMs(1s), 2000);
  EXPECT_LT(program_.GetIncompleteCount(), kCallsPerMebibyte);
}

TEST_F(BacklogTest, RoundTripThatRisesWithoutAQueueCausesNoBacklog) {
  for (int index = 0; index < 3; ++index) {
    EXPECT_LT(RampLatency(40ms, 200ms), 120);
    EXPECT_LT(MeasureMaxLatencyMs(100ms), 120);
    EXPECT_LT(RampLatency(1500us, 200ms), 120);
  }
  EXPECT_EQ(testbed_.GetHost(0).GetCounters().Get(Counter::kCongestionEvents), 0);
}

}  // namespace
}  // namespace cutover::simulator

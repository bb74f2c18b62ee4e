#include "workload/latency_recorder.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/random.h"

namespace cutover {
namespace {

constexpr VmIndex kTarget = 2;

TEST(LatencyRecorderTest, AFewSamplesGiveTheLongestOperationOfAnyWindowAroundAnEpochChange) {
  Scenario scenario{.guests = {{.name = "web"}}, .steps = {{.racks = {0}}}};
  const Topology topology = *Topology::Create(scenario);
  Random random(1);
  for (int round = 0; round < 50; ++round) {
    Ledger ledger;
    LatencyRecorder recorder(topology, ledger);
    constexpr int64_t kChangeTime = 3'000'000'000;
    std::vector<AcknowledgedCall> calls;
    for (int64_t end = kChangeTime - 400'000'000; end < kChangeTime + 400'000'000; end += 80'000) {
      const auto latency = 1000 * static_cast<int64_t>(1 + random.DrawExponential(500));
      calls.push_back({0, kTarget, end < kChangeTime ? 1U : 2U, end - latency, end});
      recorder.RecordCall(calls.back());
    }
    recorder.AggregateRecentCalls();
    const LedgerReader reader = *LedgerReader::Parse(ledger.Export());
    std::vector<StallSample> samples;
    reader.CopyRecords(samples);
    EXPECT_LT(samples.size(), 40);

    const int64_t begin = kChangeTime - static_cast<int64_t>(random.DrawBelow(2'000'000));
    const int64_t end = kChangeTime + static_cast<int64_t>(random.DrawBelow(200'000'000));
    int64_t expected = 0;
    for (const AcknowledgedCall& call : calls) {
      if (call.end_time >= begin && call.scheduled_time <= end) {
        expected = std::max(expected, call.end_time - call.scheduled_time);
      }
    }
    int64_t actual = 0;
    for (const StallSample& sample : samples) {
      const int64_t end_time = sample.point.end_tick * kTickDuration.count();
      const int64_t latency = int64_t{sample.point.latency_us} * 1000;
      if (end_time >= begin && end_time - latency <= end) actual = std::max(actual, latency);
    }
    EXPECT_GE(actual, expected);
    EXPECT_LE(actual, expected + (expected / 200));
  }
}

TEST(LatencyRecorderTest, BacklogInTheWarmupTakesOneRecordForEachWindow) {
  Scenario scenario{.guests = {{.name = "web"}}, .steps = {{.racks = {0}}}};
  const Topology topology = *Topology::Create(scenario);
  const int64_t warmup = scenario.traffic.warmup.count();
  Ledger ledger;
  LatencyRecorder recorder(topology, ledger);
  // Each is outstanding in every window, and the last is the longest.
  for (int64_t index = 1; index <= 10'000; ++index) {
    recorder.RecordCall({0, kTarget, 1, 0, warmup + (index * 1000)});
  }
  recorder.AggregateRecentCalls();
  std::vector<BaselineWindow> windows;
  LedgerReader::Parse(ledger.Export())->CopyRecords(windows);
  // The last window is still open.
  ASSERT_EQ(windows.size(), (scenario.traffic.warmup / 2 / kSliceDuration) - 1);
  for (const BaselineWindow& window : windows) {
    EXPECT_EQ(window.latency_us, (warmup / 1000) + 10'000);
  }
}

TEST(LatencyRecorderTest, ABatchOfCompletionsDoesNotCarryAnOldMaximumForward) {
  Scenario scenario{.guests = {{.name = "web"}}, .steps = {{.racks = {0}}}};
  const Topology topology = *Topology::Create(scenario);
  for (const int64_t spacing : {0, 10'000}) {
    Ledger ledger;
    LatencyRecorder recorder(topology, ledger);
    constexpr int64_t kMillisecond = 1'000'000;
    recorder.RecordCall({0, kTarget, 1, 0, 80 * kMillisecond});
    for (int64_t time = 81 * kMillisecond; time < 3000 * kMillisecond; time += kMillisecond) {
      for (int64_t index = 0; index < 50; ++index) {
        const int64_t end = time + (index * spacing);
        recorder.RecordCall({0, kTarget, 1, end - kMillisecond + (index * 15'000), end});
      }
    }
    recorder.AggregateRecentCalls();
    std::vector<TargetTrack> tracks;
    LedgerReader::Parse(ledger.Export())->CopyRecords(tracks);
    ASSERT_EQ(tracks.size(), 1);
    const LatencyPoint longest = tracks[0].suffix_maxima[0];
    EXPECT_EQ(longest.latency_us, 80'000);
    EXPECT_LT(longest.end_tick * kTickDuration, 100ms);
  }
}

TEST(LatencyRecorderTest, ASlowNetworkFillsABoundedLogAndLongOperationsAreStillLogged) {
  const Scenario scenario{.guests = {{.name = "web"}},
                          .steps = {{.racks = {0}}},
                          .faults = {{.action = FaultAction::kPause}},
                          .has_unplanned_faults = true};
  const Topology topology = *Topology::Create(scenario);
  Ledger ledger;
  LatencyRecorder recorder(topology, ledger);
  int64_t time = scenario.traffic.warmup.count();
  const auto record_call = [&](Duration latency) {
    time += Duration(2ms).count();
    recorder.RecordCall({0, kTarget, 1, time, time + latency.count()});
  };
  for (int index = 0; index < 100'000; ++index) record_call(12ms);
  record_call(150ms);
  recorder.AggregateRecentCalls();

  std::vector<SlowOperations> records;
  LedgerReader::Parse(ledger.Export())->CopyRecords(records);
  EXPECT_EQ(records.size(), 20'001);
  EXPECT_EQ(Duration(records.back().max_latency), 150ms);
}

TEST(CoarseHistogramTest, ErrsUpwardAndKeepsTheMaximum) {
  for (const uint32_t value : {0U, 1U, 31U, 32U, 100U, 999U, 123'456U, 4'000'000U}) {
    CoarseHistogram<5> coarse{};
    coarse.Record(value);
    coarse.Record(value);
    coarse.Record(60'000'000);
    Histogram histogram;
    coarse.AddTo(histogram);
    EXPECT_EQ(histogram.GetMax(), 60'000'000'000);
    const uint64_t bound = (histogram.GetSum() - histogram.GetMax()) / 2000;
    EXPECT_GE(bound, value);
    EXPECT_LE(bound, value + (value / 32));
  }
}

}  // namespace
}  // namespace cutover

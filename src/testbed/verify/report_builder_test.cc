#include "verify/report_builder.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "report/render.h"
#include "report/verdict.h"
#include "verify/test_fleet.h"

namespace cutover::test {
namespace {

constexpr VmIndex kGuest = 2;
// Of the test hypervisor.
constexpr double kRoundTripMs = 0.2;

TEST(ReportBuilderTest, OperationsFollowTheScenarioRates) {
  TestFleet fleet(MakeSmallScenario());
  fleet.world.RunFor(4600ms);
  fleet.StopTraffic();
  const OperationCounts counts = fleet.Check().operations;
  constexpr double kHostSeconds = 4 * 5;
  EXPECT_NEAR(counts.notifications / kHostSeconds, 4000, 120);
  EXPECT_NEAR(counts.grant_writes / kHostSeconds, 500, 20);
  EXPECT_NEAR(counts.ring_requests / kHostSeconds, 500, 20);
  EXPECT_NEAR(counts.rebinds / kHostSeconds, 100, 8);
}

TEST(ReportBuilderTest, RebindsOfOneChannelDoNotQueueBehindEachOther) {
  Scenario scenario = MakeSmallScenario();
  scenario.traffic.rebinds_per_host = 10000;
  scenario.traffic.zipf_exponent = 3;
  const Report report = TestFleet(scenario).Finish();
  EXPECT_NEAR(report.peer_latency_ms.max, kRoundTripMs, 0.002);
  EXPECT_EQ(report.violations.GetTotal(), 0);
}

TEST(ReportBuilderTest, BurstsMultiplyTheRates) {
  Scenario scenario = MakeSmallScenario();
  scenario.traffic.burst_factor = 5;
  scenario.traffic.burst_duration = 200ms;
  scenario.traffic.burst_period = 500ms;
  TestFleet fleet(scenario);
  fleet.world.RunFor(1s);
  const Report report = fleet.Finish();
  const auto baseline_count = static_cast<double>(report.latency_series[1].latency_ms.count);
  for (const LatencySample& sample : std::span(report.latency_series).subspan(4, 10)) {
    const bool is_in_burst = std::llround(sample.start_seconds * 10) % 5 < 2;
    EXPECT_NEAR(sample.latency_ms.count / baseline_count, is_in_burst ? 5 : 1, 0.6)
        << "at " << sample.start_seconds << " s";
  }
}

TEST(ReportBuilderTest, EachMigrationHasItsOwnStallAndBlackout) {
  TestFleet fleet(MakeSmallScenario());
  const std::vector<std::pair<HostIndex, int>> moves = {{3, 30}, {0, 3}, {2, 12}};
  for (const auto& [host, blackout_ms] : moves) {
    fleet.Migrate(kGuest, host, blackout_ms * 1ms);
    fleet.world.RunFor(110ms);
  }
  const Report report = fleet.Finish();
  ASSERT_EQ(report.timelines.size(), moves.size());
  for (size_t index = 0; index < moves.size(); ++index) {
    const MigrationTimeline& timeline = report.timelines[index];
    const double blackout_ms = moves[index].second;
    EXPECT_EQ(timeline.outcome, "completed");
    EXPECT_DOUBLE_EQ(timeline.blackout_ms, blackout_ms);
    EXPECT_DOUBLE_EQ(timeline.handoff_ms, blackout_ms);
    EXPECT_DOUBLE_EQ(timeline.precopy_ms, 41);
    EXPECT_GE(timeline.stall_ms, blackout_ms);
    EXPECT_LE(timeline.stall_ms, blackout_ms + kRoundTripMs + 0.002);
  }
  EXPECT_EQ(report.migrations.completed, 3);
  EXPECT_EQ(report.migrations.max_in_flight, 1);
  EXPECT_EQ(report.transfer.guest_bytes, 512 * kKiB);
  EXPECT_NEAR(report.baseline_stall_ms.p50, kRoundTripMs, 0.002);
  EXPECT_EQ(report.baseline_stall_ms.count, 14 * 2);
  EXPECT_NEAR(report.baseline_latency_ms.p50, kRoundTripMs, 0.005);
  EXPECT_NEAR(report.delivery_latency_ms.p50, kRoundTripMs / 2, 0.005);
  EXPECT_NEAR(report.ring_latency_ms.p50, 3 * kRoundTripMs, 0.02);
  EXPECT_LT(report.bystander_latency_ms.max, 1);
  EXPECT_GE(report.peer_latency_ms.max, 30);
  EXPECT_NEAR(report.worst_backend.bystander_p99_ms, kRoundTripMs, 0.01);
  EXPECT_NEAR(report.worst_backend.baseline_p99_ms, kRoundTripMs, 0.01);
  EXPECT_EQ(report.worst_backend.peak_channels_cut_per_second, 3 * 3);
}

TEST(ReportBuilderTest, AStallEnds100MillisecondsAfterTheVmRunsAgain) {
  for (const Duration wait : {90ms, 110ms}) {
    TestFleet fleet(MakeSmallScenario());
    fleet.Migrate(kGuest, 3, 1ms);
    fleet.world.RunFor(wait);
    fleet.GetVm(kGuest).Freeze();
    fleet.world.RunFor(50ms);
    fleet.GetVm(kGuest).Thaw();
    EXPECT_EQ(fleet.Finish().switchover_stall_ms.max > 40, wait < 100ms);
  }
}

TEST(ReportBuilderTest, ThrottledStoresLowerTheProgressRatio) {
  TestFleet fleet(MakeSmallScenario());
  fleet.GetVm(kGuest).is_throttled = true;
  fleet.Migrate(kGuest, 3, 1ms, [&] { fleet.GetVm(kGuest).is_throttled = false; });
  fleet.Migrate(kGuest + 1, 3, 1ms);
  const Report report = fleet.Finish();
  EXPECT_EQ(report.timelines[0].progress_ratio, 0);
  EXPECT_EQ(report.timelines[1].progress_ratio, 1);
  EXPECT_NEAR(report.guest_progress_ratio, 0.5, 0.05);
  EXPECT_EQ(report.violations.GetTotal(), 0);
}

TEST(ReportBuilderTest, CountsVmsLeftOnDrainedHosts) {
  TestFleet fleet(MakeSmallScenario());
  fleet.facts.drained_hosts = {0};
  fleet.Migrate(kGuest, 3, 1ms);
  const Report report = fleet.Finish();
  EXPECT_EQ(report.vms.left_on_drained_hosts, 2);
  EXPECT_THAT(report.notes, ::testing::Contains(::testing::StartsWith("5 VMs that a step")));
}

TEST(ReportBuilderTest, OnlyAFaultOfAnOwnerExemptsASlowOperation) {
  Scenario scenario = MakeSmallScenario();
  scenario.faults = {{.action = FaultAction::kPause}};
  for (const HostIndex paused_host : {0, 3}) {
    TestFleet fleet(scenario);
    const TimePoint start = fleet.world.clock.Now();
    fleet.GetVm(kGuest).Freeze();
    fleet.world.RunFor(300ms);
    fleet.GetVm(kGuest).Thaw();
    fleet.facts.faults = {{FaultAction::kPause, paused_host, {}, start, fleet.world.clock.Now()}};
    const Report report = fleet.Finish();
    EXPECT_GT(report.peer_latency_ms.max, 290);
    EXPECT_EQ(report.healthy_latency_ms.max > 290, paused_host == 3);
    EXPECT_EQ(report.healthy_latency_ms.count == report.peer_latency_ms.count, paused_host == 3);
    EXPECT_EQ(GetExitStatus(report), paused_host == 3 ? 3 : 0);
  }
}

TEST(ReportBuilderTest, SlowOperationsBeforeTheFirstFaultAreAggregatedWithTheSameResult) {
  Scenario scenario = MakeSmallScenario();
  scenario.faults = {{.action = FaultAction::kPause}};
  TestFleet fleet(scenario);
  TimePoint start;
  // Only the last pause is a fault.
  for (const Duration pause : {150ms, 100ms, 300ms}) {
    fleet.world.RunFor(50ms);
    start = fleet.world.clock.Now();
    fleet.GetVm(kGuest).Freeze();
    fleet.world.RunFor(pause);
    fleet.GetVm(kGuest).Thaw();
  }
  fleet.facts.faults = {{FaultAction::kPause, 0, {}, start, fleet.world.clock.Now()}};
  fleet.world.RunFor(200ms);
  fleet.StopTraffic();
  RunRecord full(fleet.topology);
  RunRecord aggregated(fleet.topology);
  aggregated.SetFirstFaultTime(start);
  const Report report = fleet.Check(aggregated);
  EXPECT_EQ(RenderJson(report), RenderJson(fleet.Check(full)));
  EXPECT_NEAR(report.healthy_latency_ms.max, 150, 10);
  // The last pause has 55% of the slow operations.
  EXPECT_LT(aggregated.GetRecords().slow_operations.size(),
            full.GetRecords().slow_operations.size() * 6 / 10);
}

TEST(ReportBuilderTest, TheSameSeedGivesTheSameReport) {
  const auto render_run = [](uint64_t seed) {
    Scenario scenario = MakeSmallScenario();
    scenario.seed = seed;
    TestFleet fleet(scenario);
    fleet.Migrate(kGuest, 3, 1ms);
    Report report = fleet.Finish();
    report.seed = 0;
    return RenderJson(report);
  };
  EXPECT_EQ(render_run(7), render_run(7));
  EXPECT_NE(render_run(7), render_run(8));
}

}  // namespace
}  // namespace cutover::test

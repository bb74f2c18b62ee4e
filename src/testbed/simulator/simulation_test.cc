#include "simulator/simulation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "report/render.h"
#include "report/verdict.h"
#include "scenario/parser.h"

namespace cutover::simulator {
namespace {

Scenario LoadExample(const std::string& name) {
  return LoadScenario(CUTOVER_SOURCE_DIR "/scenarios/" + name + ".toml").value();
}

TEST(SimulationTest, SmokeDrainsWithoutAViolationAndRepeatsExactly) {
  const Report report = Simulate(LoadExample("smoke"), {}).value();
  EXPECT_EQ(GetExitStatus(report), 0) << RenderText(report, false);
  EXPECT_EQ(report.migrations.completed, 40);
  EXPECT_EQ(RenderJson(report), RenderJson(Simulate(LoadExample("smoke"), {}).value()));
}

TEST(SimulationTest, DrainStepMayAllowMoreInFlightThanADrainCanHave) {
  Scenario scenario = LoadExample("smoke");
  scenario.steps.front().max_in_flight_per_host = 100'000;
  const Report report = Simulate(scenario, {.traffic_scale = 0.02}).value();
  EXPECT_EQ(GetExitStatus(report), 0) << RenderText(report, false);
}

TEST(SimulationTest, OneSidedCutLosesChanges) {
  const Report report = Simulate(LoadExample("smoke"), {.cut_mode = CutMode::kOneSided}).value();
  EXPECT_GT(report.violations.GetTotal(), 0);
  EXPECT_EQ(GetExitStatus(report), 1);
}

TEST(SimulationTest, EachDroppedNotificationAndWrongMapCountFailsTheRun) {
  Scenario scenario = LoadExample("smoke");
  scenario.cluster.migration_bandwidth = 64 * kMiB;
  scenario.traffic.warmup = scenario.traffic.cooldown = 200ms;
  Report report = Simulate(scenario, {.mutation = Mutation::kDropNotifications}).value();
  EXPECT_THAT(report.violation_details, testing::Contains(testing::HasSubstr("it took")));
  EXPECT_EQ(GetExitStatus(report), 1);
  report = Simulate(scenario, {.mutation = Mutation::kWrongMapCount}).value();
  EXPECT_EQ(report.violations.channel_state, report.migrations.completed);
  EXPECT_EQ(GetExitStatus(report), 1);
  EXPECT_GT(report.migrations.max_copying, 0);
  EXPECT_LT(report.migrations.max_copying, report.migrations.max_in_flight);
}

TEST(SimulationTest, OverlappingRebindsHangNoRing) {
  constexpr std::string_view kText = R"(
    name = "rebinds"
    cluster = {racks = 2, hosts_per_rack = 1, round_trip = "20ms"}
    guests = [{name = "web", per_host = 3}]
    [traffic]
    notifications_per_host = 2000
    grant_writes_per_host = 200
    ring_requests_per_host = 200
    rebinds_per_host = 2000
  )";
  Scenario scenario = ParseScenario(kText, "rebinds.toml").value();
  for (scenario.seed = 1; scenario.seed <= 8; ++scenario.seed) {
    const Report report = Simulate(scenario, {}).value();
    EXPECT_EQ(report.violations.GetTotal(), 0) << RenderText(report, false);
  }
}

TEST(SimulationTest, BlackoutIncludesTheTimeBehindTheGate) {
  Scenario scenario = LoadExample("smoke");
  scenario.cluster.round_trip = 10ms;
  const Report report = Simulate(scenario, {.traffic_scale = 0.02}).value();
  // FINAL, READY, RELEASE, RESUMED and CONFIRM take 5 ms each.
  EXPECT_NEAR(report.blackout_ms.p50, 25, 2);
}

TEST(SimulationTest, EveryFaultAtPeakIsInjectedAndTheScaleIsStated) {
  const Report report = Simulate(LoadExample("faults-at-peak"), {.traffic_scale = 0.02}).value();
  EXPECT_EQ(GetExitStatus(report), 0) << RenderText(report, false);
  EXPECT_EQ(report.faults.done, 6);
  EXPECT_THAT(report.notes, testing::Contains(testing::HasSubstr("0.02 times")));
}

TEST(SimulationTest, RackFaultsAffectOnlyTheLinksThatLeaveTheRack) {
  constexpr std::string_view kText = R"(
    name = "rack-faults"
    cluster = {racks = 2, hosts_per_rack = 2, backend_hosts = 0}
    backends = {count = 0}
    guests = [{name = "web", racks = [0, 1], per_host = 2}]
    steps = [{action = "wait"}]
    faults = [{action = "loss", target = "rack:1", fraction = 0.5, duration = "500ms"}]
    traffic = {notifications_per_host = 2000, warmup = "200ms", cooldown = "200ms"}
  )";
  Scenario scenario = ParseScenario(kText, "rack-faults.toml").value();
  for (const auto& [action, min_latency_ms] :
       {std::pair(FaultAction::kLoss, 10), std::pair(FaultAction::kPartition, 490)}) {
    scenario.faults[0].action = action;
    scenario.guests[0].sibling_scope = SiblingScope::kRack;
    EXPECT_LT(Simulate(scenario, {}).value().peer_latency_ms.max, 2);
    scenario.guests[0].sibling_scope = SiblingScope::kFleet;
    const Report report = Simulate(scenario, {}).value();
    EXPECT_GT(report.peer_latency_ms.max, min_latency_ms);
    EXPECT_EQ(GetExitStatus(report), 0) << RenderText(report, false);
  }
}

// r0h0 has 64 MiB that is not zero, and r1h0 has 16 MiB.
Scenario CreateUnevenScenario() {
  constexpr std::string_view kText = R"(
    name = "uneven"
    cluster = {racks = 4, hosts_per_rack = 1, backend_hosts = 0, host_rate = "64MiB/s"}
    backends = {count = 0}
    guests = [{name = "large", per_host = 8, resident_fraction = 0.5, sibling_channels = 2},
              {name = "small", racks = [1], per_host = 1, sibling_channels = 0}]
    steps = [{action = "drain", racks = [0, 1]}]
    traffic = {warmup = "100ms", cooldown = "100ms"}
  )";
  return ParseScenario(kText, "uneven.toml").value();
}

TEST(SimulationTest, ReportNamesTheLimitAndTheLastSource) {
  const Report report = Simulate(CreateUnevenScenario(), {.traffic_scale = 0.01}).value();
  const v1::TimeBreakdown& breakdown = report.time_breakdown;
  EXPECT_DOUBLE_EQ(breakdown.limit_seconds(), 1);
  EXPECT_NEAR(breakdown.finish().max(), report.drain_seconds, 0.2);
  EXPECT_NEAR(breakdown.tightest_link_use(), 1 / breakdown.finish().max(), 0.03);
  ASSERT_EQ(breakdown.last_hosts_size(), 1);
  EXPECT_EQ(breakdown.last_hosts(0).host(), "r0h0");
  EXPECT_EQ(report.migrations.moves_per_vm, 1);
  EXPECT_EQ(report.placement.colocated_pairs, 8);
}

TEST(SimulationTest, DrainThatTimesOutStillHasItsTable) {
  Scenario scenario = CreateUnevenScenario();
  scenario.timeout = 800ms;
  const Report report = Simulate(scenario, {.traffic_scale = 0.01}).value();
  const v1::TimeBreakdown& breakdown = report.time_breakdown;
  EXPECT_EQ(GetExitStatus(report), 1);
  EXPECT_FALSE(breakdown.finish().has_max());
  EXPECT_NEAR(breakdown.measured_seconds(), 0.8, 0.01);
  EXPECT_GT(breakdown.tightest_link_use(), 0.3);
  EXPECT_EQ(breakdown.last_hosts(0).host(), "r0h0");
  EXPECT_GT(breakdown.last_hosts(0).remaining_vm_count(), 0);
  EXPECT_LT(report.placement.colocated_pair_ratio, 1);
}

TEST(SimulationTest, ReportDoesNotDependOnTheThreadCount) {
  Scenario scenario = LoadExample("smoke");
  scenario.cluster.racks = 32;
  scenario.traffic.warmup = scenario.traffic.cooldown = 200ms;
  const Report report = Simulate(scenario, {.thread_count = 2}).value();
  EXPECT_EQ(GetExitStatus(report), 0) << RenderText(report, false);
  EXPECT_EQ(RenderJson(report), RenderJson(Simulate(scenario, {.thread_count = 1}).value()));
}

TEST(SimulationTest, RefusesAScenarioThatDoesNotFitTheMachine) {
  Scenario scenario = LoadExample("fleet-2000");
  scenario.guests.back().memory_bytes = kTiB;
  const absl::Status status = Simulate(scenario, {}).status();
  EXPECT_TRUE(absl::IsInvalidArgument(status));
  EXPECT_THAT(status.message(), testing::HasSubstr("--memory-scale"));
}

}  // namespace
}  // namespace cutover::simulator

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

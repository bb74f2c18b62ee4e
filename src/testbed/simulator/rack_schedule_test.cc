// The rack scheduler with the real rate control, on links with queues. All times are virtual.
#include <gtest/gtest.h>

#include "report/render.h"
#include "report/verdict.h"
#include "scenario/parser.h"
#include "simulator/simulation.h"

namespace cutover::simulator {
namespace {

constexpr uint64_t kGigabit = 125'000'000;

constexpr const char* kQuietDrainOfRackZero = R"(
name = "schedule"
backends = { count = 0 }
steps = [{ action = "drain", racks = [0] }]
[traffic]
notifications_per_host = 0
grant_writes_per_host = 0
ring_requests_per_host = 0
rebinds_per_host = 0
warmup = "100ms"
cooldown = "100ms"
)";

Report SimulateDrain(const std::string& fleet, const FabricOptions& fabric) {
  const Scenario scenario = ParseScenario(fleet + kQuietDrainOfRackZero, "test").value();
  Report report = Simulate(scenario, {.fabric = fabric}).value();
  EXPECT_EQ(GetExitStatus(report), 0) << RenderText(report, false);
  return report;
}

double GetSeconds(uint64_t size_bytes, uint64_t bytes_per_second) {
  return static_cast<double>(size_bytes) / static_cast<double>(bytes_per_second);
}

TEST(RackScheduleTest, LargeSourceEndsWithTheOthersOnTheirSharedLink) {
  Scenario scenario = ParseScenario(std::string(R"(
cluster = { racks = 5, hosts_per_rack = 1, backend_hosts = 0 }
guests = [
  { name = "large", racks = [0], per_host = 24, memory = "32MiB", sibling_channels = 0 },
  { name = "small", racks = [1, 2, 3], per_host = 8, memory = "32MiB", sibling_channels = 0 },
])") + kQuietDrainOfRackZero,
                                    "test")
                          .value();
  scenario.steps.front().racks = {0, 1, 2, 3};
  const FabricOptions fabric{.host_rate = kGigabit, .slow_host_rates = {{"r4h0", 2 * kGigabit}}};
  // With equal shares it takes 1.6 times the limit.
  EXPECT_LT(Simulate(scenario, {.fabric = fabric}).value().drain_seconds,
            1.25 * GetSeconds(24 * 32 * kMiB, kGigabit));
}

TEST(RackScheduleTest, RunsOfZeroPagesNeverIdleALink) {
  const Report report = SimulateDrain(R"(
cluster = { racks = 2, hosts_per_rack = 4, backend_hosts = 0 }
guests = [
  { name = "sparse", racks = [0], per_host = 6, memory = "256MiB", resident_fraction = 0.5 },
])",
                                      {.host_rate = 5 * kGigabit / 2, .uplink_rate = 8 * kGigabit});
  EXPECT_LT(report.drain_seconds, 1.5 * GetSeconds(4 * 6 * 128 * kMiB, 8 * kGigabit));
}

// The uplink's buffer holds 0.17 ms, so it drops probes before their delay shows a queue.
TEST(RackScheduleTest, LossesAtAShallowUplinkSlowNoSinglePath) {
  Scenario scenario = ParseScenario(std::string(R"(
cluster = { racks = 6, hosts_per_rack = 40, backend_hosts = 0, host_memory = "275MiB" }
racks = [{ racks = [0], host_memory = "2GiB" }]
guests = [
  { name = "a", racks = [0], per_host = 2, memory = "128MiB", sibling_scope = "host" },
  { name = "b", racks = [0], per_host = 4, memory = "64MiB", sibling_scope = "host" },
  { name = "c", racks = [0], per_host = 8, memory = "32MiB", sibling_scope = "host" },
  { name = "d", racks = [0], per_host = 16, memory = "16MiB", sibling_scope = "host" },
])") + kQuietDrainOfRackZero,
                                    "test")
                          .value();
  for (GuestGroup& group : scenario.guests) group.sibling_channels = 2;
  scenario.traffic.notifications_per_host = 500;
  scenario.traffic.warmup = 500ms;
  const FabricOptions fabric{
      .host_rate = 12 * kGigabit, .uplink_rate = 100 * kGigabit, .queue_bytes = 2 << 20};
  const Report report = Simulate(scenario, {.fabric = fabric}).value();
  const auto& shares = report.time_breakdown.bottlenecks();
  // It is 0.4 if each loss counts for its own path.
  EXPECT_LT(std::ranges::find(shares, "path", &v1::TimeBreakdown::Share::name)->fraction(), 0.2);
  EXPECT_GT(report.placement.colocated_pair_ratio, 0.98);
}

TEST(RackScheduleTest, SourceThatRunsHalfOfTheTimeRepeatsNoCopy) {
  const Report report = SimulateDrain(R"(
cluster = { racks = 2, hosts_per_rack = 4, backend_hosts = 0, stolen_fraction = 0.1 }
hosts = [{ hosts = ["r0h0"], stolen_fraction = 0.5 }]
guests = [{ name = "idle", racks = [0], per_host = 8, memory = "128MiB", sibling_channels = 0 }])",
                                      {.host_rate = kGigabit});
  EXPECT_GT(report.drain_seconds, 1.15 * GetSeconds(kGiB, kGigabit));
  EXPECT_LT(report.drain_seconds, 2 * GetSeconds(kGiB, kGigabit));
  EXPECT_EQ(report.migrations.aborted, 0);
}

TEST(RackScheduleTest, RateOfALateSourceKeepsGrowingOnANoisyPath) {
  Scenario scenario = ParseScenario(std::string(R"(
cluster = { racks = 2, hosts_per_rack = 1, backend_hosts = 0 }
hosts = [{ hosts = ["r0h0"], stolen_fraction = 0.45 }]
guests = [{ name = "idle", racks = [0], per_host = 8, memory = "256MiB", sibling_channels = 0 }])") +
                                        kQuietDrainOfRackZero,
                                    "test")
                          .value();
  constexpr uint64_t kSeedCount = 8;
  double total_seconds = 0;
  for (scenario.seed = 1; scenario.seed <= kSeedCount; ++scenario.seed) {
    total_seconds += Simulate(scenario, {.fabric = {.host_rate = 5 * kGigabit / 2, .noise = 4ms}})
                         .value()
                         .drain_seconds;
  }
  // It is 22 s, and 34 s if a round that lateness has lengthened increases the rate only once.
  EXPECT_LT(total_seconds / kSeedCount, 28);
}

TEST(RackScheduleTest, SourceOfASlowDestinationSpreadsOverTheOthers) {
  const Report report =
      SimulateDrain(R"(
cluster = { racks = 2, hosts_per_rack = 12, backend_hosts = 0, host_memory = "1536MiB" }
guests = [{ name = "idle", racks = [0], per_host = 40, memory = "32MiB", sibling_channels = 0 }])",
                    {.host_rate = kGigabit, .slow_host_rates = {{"r1h0", kGigabit / 25}}});
  // Seeds take 1.32 to 1.44 times the limit.
  EXPECT_LT(report.drain_seconds, 1.5 * GetSeconds(12 * 1280 * kMiB, 11 * kGigabit));
  EXPECT_EQ(report.migrations.refused, 0);
}

}  // namespace
}  // namespace cutover::simulator

// Drains through links with queues, with no limit set by hand. All times are virtual.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "report/render.h"
#include "report/verdict.h"
#include "scenario/parser.h"
#include "simulator/simulation.h"

namespace cutover::simulator {
namespace {

constexpr uint64_t kGigabit = 125'000'000;
constexpr uint32_t kSourceCount = 4;
constexpr uint32_t kGuestsPerHost = 40;

struct PacingCase {
  const char* name;
  FabricOptions fabric;
  // Of all sources together, in bytes per second.
  uint64_t capacity;
  double min_utilization = 0.8;
};

Report SimulateDrain(const PacingCase& test_case) {
  Scenario scenario = LoadScenario(CUTOVER_SOURCE_DIR "/scenarios/fabric-rack.toml").value();
  scenario.guests.front().per_host = kGuestsPerHost;
  scenario.guests.front().memory_bytes = 64 * kMiB;
  scenario.traffic.warmup = scenario.traffic.cooldown = 300ms;
  return Simulate(scenario, {.fabric = test_case.fabric, .traffic_scale = 0.1}).value();
}

class PagePacingTest : public testing::TestWithParam<PacingCase> {};

TEST_P(PagePacingTest, DrainFillsTheBottleneckAndLeavesItsQueueShort) {
  const Report report = SimulateDrain(GetParam());
  EXPECT_EQ(GetExitStatus(report), 0);
  EXPECT_EQ(report.migrations.aborted, 0);
  EXPECT_LT(report.peer_latency_ms.p50, 1.5 * report.baseline_latency_ms.p50);
  EXPECT_LT(report.peer_latency_ms.p99, 3 * report.baseline_latency_ms.p99);
  EXPECT_LT(report.switchover_stall_ms.p50, 3 * report.baseline_stall_ms.p50);
  EXPECT_LT(report.blackout_ms.p99, 2);
  const double floor_seconds = static_cast<double>(kSourceCount * kGuestsPerHost * 64 * kMiB) /
                               static_cast<double>(GetParam().capacity);
  EXPECT_GT(floor_seconds / report.drain_seconds, GetParam().min_utilization);
}

INSTANTIATE_TEST_SUITE_P(
    Fabrics, PagePacingTest,
    testing::Values(
        PacingCase{"HostLinks", {.host_rate = 10 * kGigabit}, 40 * kGigabit},
        PacingCase{
            "Uplink", {.host_rate = 10 * kGigabit, .uplink_rate = 10 * kGigabit}, 10 * kGigabit},
        PacingCase{
            "ShallowUplink",
            {.host_rate = 10 * kGigabit, .uplink_rate = 10 * kGigabit, .queue_bytes = 512 << 10},
            10 * kGigabit,
            0.7},
        PacingCase{"SlowDestination",
                   {.host_rate = 10 * kGigabit, .slow_host_rates = {{"r1h0", kGigabit}}},
                   31 * kGigabit,
                   0.6}),
    [](const auto& info) { return info.param.name; });

// The source's channels need a large part of its link, and its probes can show little.
Report SimulateSlowSource(int megabits, int jitter_ms, int queue_ms, uint64_t seed = 1,
                          uint32_t guest_count = 8, double traffic_scale = 1) {
  const uint64_t rate = megabits * kGigabit / 1000;
  Scenario scenario = LoadScenario(CUTOVER_SOURCE_DIR "/scenarios/fabric-rack.toml").value();
  scenario.seed = seed;
  scenario.cluster.hosts_per_rack = 2;
  scenario.guests.front().per_host = guest_count;
  scenario.guests.front().memory_bytes = 64 * kMiB / guest_count;
  scenario.guests.front().dirty_rate = 64 << 10;
  scenario.traffic.warmup = 2s;
  scenario.traffic.cooldown = 300ms;
  const FabricOptions fabric{.host_rate = kGigabit,
                             .slow_host_rates = {{"r0h0", rate}},
                             .queue_bytes = rate * queue_ms / 1000,
                             .slow_host_jitter = jitter_ms * 1ms};
  return Simulate(scenario, {.fabric = fabric, .traffic_scale = traffic_scale}).value();
}

constexpr int kHeavyJitterMs = 60;

// An operation can wait for one packet of the source, and then for the three of a handoff.
int GetLatencyLimitMs(int jitter_ms) { return 4 * jitter_ms + 60; }

class SlowSourceTest : public testing::TestWithParam<std::tuple<int, int, int>> {};

TEST_P(SlowSourceTest, PagesYieldToChannels) {
  const auto [megabits, jitter_ms, queue_ms] = GetParam();
  const Report report = SimulateSlowSource(megabits, jitter_ms, queue_ms);
  EXPECT_EQ(report.migrations.completed, 16);
  EXPECT_EQ(report.migrations.aborted, 0);
  EXPECT_LT(report.peer_latency_ms.p99, jitter_ms + 40);
  EXPECT_LT(report.peer_latency_ms.max, GetLatencyLimitMs(jitter_ms));
}

// An open bug: an operation waits for more than three delays of up to 60 ms.
TEST(JitteredSourceTest, SwitchoverExceedsTheLatencyBound) {
  const int limit_ms = 200;
  double max_latency_ms = 0;
  for (uint64_t seed = 1; seed <= 24 && max_latency_ms < limit_ms; ++seed) {
    max_latency_ms = SimulateSlowSource(140, kHeavyJitterMs, 50, seed).peer_latency_ms.max;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_latency_ms, limit_ms), "max_latency_ms");
}

// An open bug, in over half of the seeds with these larger and busier guests.
TEST(JitteredSourceTest, AttemptIsAbortedAndRepeated) {
  uint64_t aborted_count = 0;
  for (uint64_t seed = 1; seed <= 16 && aborted_count == 0; ++seed) {
    const Report report = SimulateSlowSource(140, kHeavyJitterMs, 50, seed, /*guest_count=*/4,
                                             /*traffic_scale=*/1.3);
    EXPECT_EQ(report.migrations.completed, 8);
    aborted_count = report.migrations.aborted;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(aborted_count, 0), "aborted_count");
}

INSTANTIATE_TEST_SUITE_P(Links, SlowSourceTest,
                         testing::Combine(testing::Values(140, 300),
                                          testing::Values(0, 20, kHeavyJitterMs),
                                          testing::Values(50, 200)));

}  // namespace
}  // namespace cutover::simulator

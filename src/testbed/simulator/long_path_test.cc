// One stream carries 80 MB/s over a round trip of 20 ms, while one of its ends moves.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "report/render.h"
#include "scenario/parser.h"
#include "simulator/simulation.h"

namespace cutover::simulator {
namespace {

constexpr const char* kScenario = R"(
name = "long-path"
timeout = "40s"
steps = [{ action = "migrate", group = "web" }]
cluster = { racks = 2, hosts_per_rack = 1, round_trip = "20ms", host_rate = "2500Mbit/s" }
backends = { count = 1 }

[[guests]]
name = "web"
per_host = 1
memory = "4MiB"
backend_channels = 8
sibling_channels = 0

[traffic]
notifications_per_host = 500
grant_writes_per_host = 20000
grant_write_bytes = [4096, 4096]
ring_requests_per_host = 50
warmup = "1500ms"
cooldown = "300ms"
)";

TEST(LongPathTest, StreamKeepsItsWindowWhenItsReceiverMoves) {
  const Scenario scenario = ParseScenario(kScenario, "long-path.toml").value();
  const Report report = Simulate(scenario, {}).value();
  SCOPED_TRACE(RenderText(report, false));
  EXPECT_EQ(report.migrations.completed, 1);
  EXPECT_LT(report.peer_latency_ms.p50, 25);
  EXPECT_LT(report.peer_latency_ms.max, 150);
}

// A migration limits its VM's unexported log bytes, and so its rate on a long path.
TEST(LongPathTest, SenderIsCutSoonAfterItsLogIsLimited) {
  Scenario scenario = ParseScenario(kScenario, "long-path.toml").value();
  scenario.steps.front().group = "backends";
  scenario.traffic.grant_writes_per_host *= 2;
  const Report report = Simulate(scenario, {}).value();
  EXPECT_EQ(report.migrations.completed, 1);
  EXPECT_EQ(report.violations.GetTotal(), 0);
  EXPECT_LT(report.peer_latency_ms.max, 200);
}

// An open bug: FINAL takes four round trips, and the backlog of that time drains only at the link's
// spare rate.
TEST(LongPathTest, SenderFallsBehindWhileItMoves) {
  Scenario scenario = ParseScenario(kScenario, "long-path.toml").value();
  scenario.steps.front().group = "backends";
  scenario.traffic.grant_writes_per_host *= 2;
  double max_latency_ms = 0;
  for (scenario.seed = 1; scenario.seed <= 12 && max_latency_ms < 200; ++scenario.seed)
    max_latency_ms = Simulate(scenario, {}).value().peer_latency_ms.max;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_latency_ms, 200), "max_latency_ms");
}

}  // namespace
}  // namespace cutover::simulator

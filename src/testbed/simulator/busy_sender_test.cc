// A backend moves while it writes 2 GB/s, so its send logs hold more than a round can export.
#include <gtest/gtest.h>

#include "report/render.h"
#include "scenario/parser.h"
#include "simulator/simulation.h"

namespace cutover::simulator {
namespace {

constexpr const char* kScenario = R"(
name = "busy-sender"
timeout = "20s"
steps = [{ action = "migrate", group = "backends" }]
cluster = { racks = 1, hosts_per_rack = 4, backend_hosts = 2, round_trip = "1ms" }
backends = { count = 1, memory = "32MiB" }

[[guests]]
name = "web"
per_host = 25
memory = "2MiB"
sibling_channels = 0

[traffic]
notifications_per_host = 0
grant_writes_per_host = 122000
grant_write_bytes = [4096, 4096]
ring_requests_per_host = 0
rebinds_per_host = 0
zipf_exponent = 0
warmup = "100ms"
cooldown = "100ms"
)";

// With many channels, the backend's record of refused calls dirties more than FINAL can carry.
TEST(BusySenderTest, LogLimitDelaysNoCallBy20Ms) {
  Scenario scenario = ParseScenario(kScenario, "busy-sender.toml").value();
  for (const uint32_t channel_count : {4, 50}) {
    scenario.guests.front().backend_channels = channel_count;
    const Report report = Simulate(scenario, {}).value();
    SCOPED_TRACE(RenderText(report, false));
    EXPECT_EQ(report.migrations.completed, 1);
    EXPECT_EQ(report.violations.GetTotal(), 0);
    EXPECT_LT(report.peer_latency_ms.max, 20);
  }
}

// The first limit is above what FINAL can carry, and acknowledgments then remove most of the logs.
// A pass of their former size would delay the next limit, and calls would wait for 180 ms.
TEST(BusySenderTest, PassEndsEarlyIfAcknowledgmentsShrinkTheLogs) {
  Scenario scenario = ParseScenario(kScenario, "busy-sender.toml").value();
  scenario.cluster.round_trip = 5ms;
  scenario.guests.front().per_host = 3;
  scenario.guests.front().backend_channels = 4;
  const Report report = Simulate(scenario, {}).value();
  SCOPED_TRACE(RenderText(report, false));
  EXPECT_EQ(report.migrations.completed, 1);
  EXPECT_EQ(report.violations.GetTotal(), 0);
  EXPECT_LT(report.peer_latency_ms.max, 160);
}

}  // namespace
}  // namespace cutover::simulator

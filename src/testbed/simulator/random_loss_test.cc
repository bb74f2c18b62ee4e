// Busy streams on a fast path that loses packets at random. All times are virtual.
#include <gtest/gtest.h>

#include "scenario/parser.h"
#include "simulator/simulation.h"

namespace cutover::simulator {
namespace {

constexpr const char* kScenario = R"(
name = "random-loss"
steps = [{ action = "wait", duration = "1s" }]
cluster = { racks = 1, hosts_per_rack = 2, round_trip = "300us", host_rate = "10Gbit/s" }
backends = { count = 1 }
guests = [{ name = "web", per_host = 20, memory = "2MiB" }]
traffic = { grant_writes_per_host = 20000, warmup = "300ms", cooldown = "300ms" }
)";

Distribution MeasureLatencyMs(double packet_loss) {
  Scenario scenario = ParseScenario(kScenario, "random-loss.toml").value();
  scenario.cluster.packet_loss = packet_loss;
  return Simulate(scenario, {}).value().peer_latency_ms;
}

// The least timeout is 10 ms.
TEST(RandomLossTest, PongShowsTheLossOfAStreamsLastFrameBeforeItsTimeout) {
  EXPECT_LT(MeasureLatencyMs(0.001).max, 10);
}

TEST(RandomLossTest, LostRetransmissionsAreRepeatedBeforeTheTimeout) {
  EXPECT_LT(MeasureLatencyMs(0.1).p99, 10);
}

}  // namespace
}  // namespace cutover::simulator

// A drain with no fault, on links of 200 Mbit/s behind uplinks of 400. All times are virtual.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "scenario/parser.h"
#include "simulator/simulation.h"

namespace cutover::simulator {
namespace {

constexpr std::string_view kScenario = R"(
    name = "slow-rack"
    timeout = "5m"
    [cluster]
    racks = 4
    hosts_per_rack = 6
    host_memory = "116MiB"
    host_rate = "200Mbit/s"
    uplink_rate = "400Mbit/s"
    round_trip = "0ms"
    [[hosts]]
    hosts = ["r3h0"]
    host_rate = "100Mbit/s"
    [backends]
    count = 1
    memory = "8MiB"
    [[guests]]
    name = "big"
    per_host = 1
    memory = "32MiB"
    dirty_rate = "8MiB/s"
    working_set_fraction = 0.1
    backend_channels = 2
    sibling_channels = 0
    anti_affinity_size = 2
    [[guests]]
    name = "small"
    racks = [0]
    per_host = 10
    memory = "4MiB"
    backend_channels = 2
    sibling_channels = 2
    [[guests]]
    name = "idle"
    racks = [1,2,3]
    per_host = 3
    memory = "4MiB"
    backend_channels = 1
    sibling_channels = 0
    [traffic]
    notifications_per_host = 300
    grant_writes_per_host = 30
    ring_requests_per_host = 10
    rebinds_per_host = 2
    warmup = "300ms"
    cooldown = "300ms"
    [[steps]]
    action = "drain"
    racks = [0]
)";

// An open bug, in about every third seed. The others have a longest send of about 50 ms.
TEST(SlowRackTest, DrainThroughAFullUplinkHoldsSendsLongerThanTheBound) {
  Scenario scenario = ParseScenario(kScenario, "slow-rack.toml").value();
  double max_latency_ms = 0;
  for (scenario.seed = 1; scenario.seed <= 24 && max_latency_ms < 200; ++scenario.seed)
    max_latency_ms = Simulate(scenario, {}).value().peer_latency_ms.max;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_latency_ms, 200), "max_latency_ms");
}

}  // namespace
}  // namespace cutover::simulator

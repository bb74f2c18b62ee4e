// The start of a drain with no fault, whose sources together overload a slow uplink. All times are
// virtual.
#include <absl/strings/substitute.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "scenario/parser.h"
#include "simulator/simulation.h"

namespace cutover::simulator {
namespace {

constexpr const char* kScenario = R"(
    name = "slow-rack"
    timeout = "5m"
    [cluster]
    racks = 4
    hosts_per_rack = $0
    host_memory = "512MiB"
    host_rate = "$1Mbit/s"
    uplink_rate = "$2Mbit/s"
    round_trip = "$3ms"
    [[hosts]]
    hosts = ["r3h0"]
    host_rate = "100Mbit/s"
    [backends]
    count = 1
    memory = "8MiB"
    [[guests]]
    name = "big"
    per_host = 1
    memory = "$4MiB"
    dirty_rate = "1MiB/s"
    working_set_fraction = 0.1
    backend_channels = 2
    sibling_channels = 0
    anti_affinity_size = 2
    [[guests]]
    name = "small"
    racks = [0]
    per_host = 4
    memory = "$5KiB"
    backend_channels = 2
    sibling_channels = 2
    [[guests]]
    name = "idle"
    racks = [1,2,3]
    per_host = 1
    memory = "4MiB"
    backend_channels = 1
    sibling_channels = 0
    [traffic]
    notifications_per_host = 100
    grant_writes_per_host = 10
    ring_requests_per_host = 10
    rebinds_per_host = 2
    warmup = "300ms"
    cooldown = "300ms"
    [[steps]]
    action = "drain"
    racks = [0]
)";

struct SlowRack {
  const char* name;
  int source_count;
  int host_megabits;
  int uplink_megabits;
  int round_trip_ms;
  int max_latency_ms;
};

// The guests' sizes follow the source's share of the uplink, so each drain takes about 3 s.
Report SimulateDrain(const SlowRack& rack, uint64_t seed, const FabricOptions& fabric = {}) {
  const int quarter_mib = std::max(3 * rack.uplink_megabits / rack.source_count / 40, 2);
  const std::string text =
      absl::Substitute(kScenario, rack.source_count, rack.host_megabits, rack.uplink_megabits,
                       rack.round_trip_ms, 2 * quarter_mib, 512 * quarter_mib);
  Scenario scenario = ParseScenario(text, "slow-rack.toml").value();
  scenario.seed = seed;
  return Simulate(scenario, {.fabric = fabric}).value();
}

class SlowRackTest : public testing::TestWithParam<SlowRack> {};

TEST_P(SlowRackTest, DrainThroughAFullUplinkKeepsTheLatencyBound) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    const Report report = SimulateDrain(GetParam(), seed);
    EXPECT_LT(report.peer_latency_ms.max, GetParam().max_latency_ms) << "seed " << seed;
    EXPECT_EQ(report.migrations.aborted, 0) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Racks, SlowRackTest,
                         testing::Values(SlowRack{"SixSources", 6, 200, 400, 0, 90},
                                         SlowRack{"SixteenSources", 16, 200, 400, 0, 150},
                                         SlowRack{"SlowerUplink", 10, 100, 200, 0, 200},
                                         SlowRack{"LongPath", 6, 200, 400, 25, 200}),
                         [](const auto& info) { return info.param.name; });

// Stops at the first seed that exceeds `rack.max_latency_ms`.
double FindMaxLatencyMs(const SlowRack& rack, const FabricOptions& fabric = {}) {
  double max_latency_ms = 0;
  for (uint64_t seed = 1; seed <= 32 && max_latency_ms < rack.max_latency_ms; ++seed)
    max_latency_ms = SimulateDrain(rack, seed, fabric).peer_latency_ms.max;
  return max_latency_ms;
}

// An open bug: a source whose base round trip includes the queue keeps that queue, and the others
// take it for foreign traffic.
TEST(NarrowUplinkTest, SourcesNearTheirLeastRateDelaySendsLongerThanTheBound) {
  const double max_latency_ms = FindMaxLatencyMs({"SixteenSources", 16, 100, 200, 0, 200});
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_latency_ms, 200), "max_latency_ms");
}

// An open bug: two senders' segments fill the buffer, and channels lose packets.
TEST(ShallowBufferTest, PagesDelaySendsLongerThanTheBound) {
  const double max_latency_ms =
      FindMaxLatencyMs({"SixSources", 6, 200, 400, 0, 200}, {.queue_bytes = 128 << 10});
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_latency_ms, 200), "max_latency_ms");
}

}  // namespace
}  // namespace cutover::simulator

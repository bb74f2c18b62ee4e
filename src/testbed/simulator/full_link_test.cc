// Channel traffic rises suddenly on a link. All times are virtual.
#include <absl/strings/substitute.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "scenario/parser.h"
#include "simulator/simulation.h"

namespace cutover::simulator {
namespace {

// Without the drain, no operation takes over 1 ms at 1 Gbit/s.
constexpr const char* kBurstScenario = R"(
name = "burst"
timeout = "60s"
steps = [{ action = "drain", racks = [0] }]
cluster = { racks = 2, hosts_per_rack = 4, backend_hosts = 2, round_trip = "300us", host_rate = "$0Gbit/s", uplink_rate = "$0Gbit/s" }
backends = { count = 2 }
[[guests]]
name = "moving"
racks = [0]
per_host = 2
memory = "$1MiB"
backend_channels = 0
sibling_channels = 0
[[guests]]
name = "tenants"
racks = [1]
per_host = 10
memory = "1MiB"
sibling_channels = 0
[traffic]
notifications_per_host = 2000
grant_writes_per_host = $2
grant_write_bytes = [2048, 4096]
ring_requests_per_host = 0
rebinds_per_host = 0
burst_factor = 3.0
burst_duration = "200ms"
burst_period = "700ms"
warmup = "300ms"
cooldown = "100ms"
)";

// Each burst offers the noisy guests' host about twice its link.
constexpr std::string_view kFloodScenario = R"(
name = "overload"
timeout = "60s"
steps = [{ action = "wait", duration = "5s" }, { action = "migrate", group = "noisy" }]
cluster = { racks = 2, hosts_per_rack = 1, backend_hosts = 4, round_trip = "300us", host_rate = "1000Mbit/s" }
backends = { count = 4, per_guest = 4 }
[[guests]]
name = "quiet"
racks = [0, 1]
per_host = 10
memory = "2MiB"
backend_channels = 0
sibling_channels = 10
sibling_scope = "fleet"
traffic_factor = 0.02
[[guests]]
name = "noisy"
racks = [0]
per_host = 6
memory = "2MiB"
backend_channels = 16
sibling_channels = 0
[traffic]
notifications_per_host = 5000
grant_writes_per_host = 7600
grant_write_bytes = [4096, 4096]
ring_requests_per_host = 0
rebinds_per_host = 0
zipf_exponent = 0.5
burst_factor = 8.0
burst_duration = "1s"
burst_period = "5s"
warmup = "500ms"
cooldown = "300ms"
)";

Report SimulateScenario(std::string_view text) {
  return Simulate(ParseScenario(text, "full-link.toml").value(), {}).value();
}

Report SimulateBursts(int gigabits) {
  return SimulateScenario(
      absl::Substitute(kBurstScenario, gigabits, 24 * gigabits, 2000 * gigabits));
}

// The buffer holds 3.4 ms.
TEST(FullLinkTest, PagesPauseBeforeABurstOverflowsTheBuffer) {
  EXPECT_LT(SimulateBursts(10).peer_latency_ms.p99, 5);
}

// An open bug: on this slower link the queue still grows faster than the pages yield.
TEST(FullLinkTest, BurstWaitsBehindPages) {
  const double max_latency_ms = SimulateBursts(1).peer_latency_ms.max;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_latency_ms, 10), "max_latency_ms");
  EXPECT_LT(max_latency_ms, 200);
}

// An open bug: the flood fills the buffer before its streams are late.
TEST(FullLinkTest, QuietVmsWaitBehindAFlood) {
  const Report report = SimulateScenario(kFloodScenario);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(report.bystander_latency_ms.p99, 10), "bystander_latency_ms");
  EXPECT_LT(report.bystander_latency_ms.max, 200);
}

}  // namespace
}  // namespace cutover::simulator

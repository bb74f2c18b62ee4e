// A whole rack fails and returns, while the others share a backend with it. All times are virtual.
#include <absl/strings/substitute.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "report/render.h"
#include "scenario/parser.h"
#include "simulator/simulation.h"

namespace cutover::simulator {
namespace {

constexpr const char* kScenario = R"(
name = "rack-fault"
timeout = "60s"
steps = [{ action = "wait", duration = "4s" }]
faults = [{ target = "rack:1", at = "100ms", duration = "3s", $0 }]

[cluster]
racks = 3
hosts_per_rack = 2
backend_hosts = 1
round_trip = "$1"
host_rate = "1Gbit/s"
uplink_rate = "1Gbit/s"

[backends]
count = 1
per_guest = 1

[[guests]]
name = "web"
racks = [0, 1, 2]
per_host = 10
memory = "1MiB"
backend_channels = 8
sibling_channels = 4
sibling_scope = "fleet"

[traffic]
notifications_per_host = 2000
grant_writes_per_host = 3000
grant_write_bytes = [2048, 4096]
ring_requests_per_host = 100
warmup = "300ms"
cooldown = "300ms"
)";

Report SimulateFault(const char* action, uint64_t seed, uint64_t queue_bytes = 512 << 10,
                     const char* round_trip = "300us") {
  Scenario scenario =
      ParseScenario(absl::Substitute(kScenario, action, round_trip), "rack-fault.toml").value();
  scenario.seed = seed;
  return Simulate(scenario, {.fabric = {.queue_bytes = queue_bytes}}).value();
}

// An open bug: the rack's backlog takes longer than the bound to pass the backend's link.
TEST(RackBacklogTest, NewCallsWaitBehindTheirStreamsBacklog) {
  const double max_latency_ms = SimulateFault(R"(action = "partition")", 1).healthy_latency_ms.max;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_latency_ms, 200), "max_latency_ms");
}

// An open bug: late streams are not paced, and the buffer holds a quarter of the round trip.
TEST(RackBacklogTest, BacklogOverflowsABufferBelowTheRoundTrip) {
  double max_latency_ms = 0;
  for (uint64_t seed = 1; seed <= 24 && max_latency_ms < 50; ++seed) {
    max_latency_ms =
        SimulateFault(R"(action = "partition")", seed, 128 << 10, "4ms").untouched_latency_ms.max;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_latency_ms, 50), "max_latency_ms");
}

class RackFaultTest : public testing::TestWithParam<uint64_t> {
 protected:
  static void ExpectOtherStreamsOnTime(const char* action) {
    const Report report = SimulateFault(action, GetParam());
    SCOPED_TRACE(RenderText(report, false));
    EXPECT_GT(report.peer_latency_ms.max, 100);
    EXPECT_LT(report.untouched_latency_ms.p999, 10);
    EXPECT_LT(report.untouched_latency_ms.max, 20);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, RackFaultTest, testing::Range<uint64_t>(1, 4),
                         testing::PrintToStringParamName());

TEST_P(RackFaultTest, BacklogOfAPartitionYieldsToOtherStreams) {
  ExpectOtherStreamsOnTime(R"(action = "partition")");
}

TEST_P(RackFaultTest, BacklogOfHeavyLossYieldsToOtherStreams) {
  ExpectOtherStreamsOnTime(R"(action = "loss", fraction = 0.5)");
}

TEST_P(RackFaultTest, LossOfPowerDelaysNoOtherStream) {
  const Report report = SimulateFault(R"(action = "kill")", GetParam());
  SCOPED_TRACE(RenderText(report, false));
  EXPECT_EQ(report.vms.lost, 20);
  EXPECT_LT(report.healthy_latency_ms.max, 10);
}

// The buffer holds 1 ms, which is less than the queue that late streams otherwise keep.
TEST_P(RackFaultTest, BacklogYieldsBehindAShallowBuffer) {
  const Report report = SimulateFault(R"(action = "partition")", GetParam(), 128 << 10);
  SCOPED_TRACE(RenderText(report, false));
  EXPECT_LT(report.untouched_latency_ms.max, 50);
}

}  // namespace
}  // namespace cutover::simulator

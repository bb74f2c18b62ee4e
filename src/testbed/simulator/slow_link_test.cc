// One write-heavy guest on a link of a few Mbit/s. All times are virtual.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "scenario/parser.h"
#include "simulator/simulation.h"

namespace cutover::simulator {
namespace {

// The link carries the guest's memory in 14 s, and 0.8 times its rate of dirty pages.
constexpr std::string_view kScenario = R"(
    name = "slow-link"
    timeout = "70s"
    [cluster]
    racks = 2
    hosts_per_rack = 1
    backend_hosts = 0
    host_rate = "2.4Mbit/s"
    [backends]
    count = 0
    [[guests]]
    name = "hot"
    racks = [0]
    per_host = 1
    memory = "4MiB"
    dirty_rate = "380KiB/s"
    working_set_fraction = 0.5
    backend_channels = 0
    sibling_channels = 0
    [traffic]
    notifications_per_host = 0
    grant_writes_per_host = 0
    ring_requests_per_host = 0
    rebinds_per_host = 0
    [[steps]]
    action = "drain"
    racks = [0]
)";

// An open bug.
TEST(SlowLinkConvergenceTest, WriteHeavyGuestTakesOverThreeTimesItsLimit) {
  const Scenario scenario = ParseScenario(kScenario, "slow-link.toml").value();
  const double drain_seconds = Simulate(scenario, {}).value().drain_seconds;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(drain_seconds, 3 * 14), "drain_seconds");
}

}  // namespace
}  // namespace cutover::simulator

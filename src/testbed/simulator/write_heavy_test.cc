// Guests and peers that write faster than pages are copied. All times are virtual.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "report/render.h"
#include "report/verdict.h"
#include "scenario/parser.h"
#include "simulator/simulation.h"

namespace cutover::simulator {
namespace {

// 64 MiB over 64 MiB/s.
constexpr double kLimitSeconds = 1;

Report Drain(std::string_view guest_keys, std::string_view traffic_keys = "",
             std::string_view step_keys = "") {
  constexpr std::string_view kScenario = R"(
    name = "write-heavy"
    [cluster]
    racks = 2
    hosts_per_rack = 1
    migration_bandwidth = "64MiB/s"
    [[guests]]
    name = "guest"
    racks = [0]
    per_host = 1
    memory = "64MiB"
    sibling_channels = 0
    {}
    [traffic]
    notifications_per_host = 1000
    ring_requests_per_host = 50
    warmup = "100ms"
    cooldown = "100ms"
    {}
    [[steps]]
    action = "drain"
    racks = [0]
    {}
  )";
  const Scenario scenario =
      ParseScenario(fmt::format(kScenario, guest_keys, traffic_keys, step_keys), "test").value();
  const Report report = Simulate(scenario, {}).value();
  EXPECT_EQ(GetExitStatus(report), 0) << RenderText(report, false);
  EXPECT_EQ(report.migrations.completed, 1);
  return report;
}

Report DrainWriter(int mebibytes_per_second, double working_set_fraction = 0.9) {
  return Drain(fmt::format("dirty_rate = '{}MiB/s'\nworking_set_fraction = {}\n",
                           mebibytes_per_second, working_set_fraction),
               "grant_writes_per_host = 100");
}

TEST(WriteHeavyTest, GuestThatOutrunsItsLinkMovesInTwiceTheLimit) {
  for (const int mebibytes_per_second : {64, 128, 512}) {
    const Report report = DrainWriter(mebibytes_per_second);
    EXPECT_LT(report.drain_seconds, 2 * kLimitSeconds) << mebibytes_per_second;
    EXPECT_LT((1 - report.guest_progress_ratio) * report.drain_seconds, 1.2 * kLimitSeconds);
    EXPECT_LT(report.blackout_ms.max, 10);
  }
}

TEST(WriteHeavyTest, GuestIsNotSlowedThroughoutAWaitForARequiredPeer) {
  const Report report = Drain("dirty_rate = '128MiB/s'\nworking_set_fraction = 0.9", "", R"(
    require_peers = true
    [[faults]]
    action = "pause"
    target = "b0"
    at = "10ms"
    duration = "4500ms"
  )");
  EXPECT_GT(report.drain_seconds, 4.5);
  // Three times the loss without the wait. A limit throughout would cost 4 s.
  EXPECT_LT((1 - report.guest_progress_ratio) * report.drain_seconds, 3 * kLimitSeconds);
}

TEST(WriteHeavyTest, GuestThatConvergesByItselfIsNotSlowed) {
  const Report report = DrainWriter(40);
  EXPECT_LT(report.drain_seconds, 2 * kLimitSeconds);
  EXPECT_GT(report.guest_progress_ratio, 0.999);
}

TEST(WriteHeavyTest, GuestIsNotSlowedWhileItsColdPagesAreCopied) {
  const Report report = DrainWriter(128, 0.1);
  EXPECT_LT(report.drain_seconds, 1.2 * kLimitSeconds);
  EXPECT_GT(report.guest_progress_ratio, 0.85);
}

TEST(WriteHeavyTest, PeersThatOutrunTheBandwidthLimitAreNotSlowed) {
  for (const std::string_view sizes : {"[64, 256]", "[4096, 4096]"}) {
    const Report report = Drain(
        "backend_channels = 40\ngranted_pages_per_channel = 256",
        fmt::format("grant_writes_per_host = 30000\nzipf_exponent = 0.0\ngrant_write_bytes = {}",
                    sizes));
    EXPECT_LT(report.drain_seconds, 1.3 * kLimitSeconds) << sizes;
    EXPECT_LT(report.peer_latency_ms.max, 20) << sizes;
  }
}

// The uplinks carry 2.5 Gbit/s, or 76,000 writes a second.
Report DrainOverLongPath(int writes_per_second, int pages_per_channel, uint64_t seed = 1,
                         FabricOptions fabric = {.uplink_rate = 312'500'000}) {
  constexpr std::string_view kScenario = R"(
    name = "long-path"
    timeout = "10s"
    [cluster]
    racks = 2
    hosts_per_rack = 1
    round_trip = "5ms"
    [[guests]]
    name = "guest"
    racks = [0]
    per_host = 1
    memory = "64MiB"
    sibling_channels = 0
    granted_pages_per_channel = {}
    dirty_rate = "20MiB/s"
    working_set_fraction = 0.01
    [traffic]
    grant_writes_per_host = {}
    grant_write_bytes = [4096, 4096]
    notifications_per_host = 1000
    ring_requests_per_host = 50
    zipf_exponent = 0.0
    warmup = "100ms"
    cooldown = "100ms"
    [[steps]]
    action = "drain"
    racks = [0]
  )";
  Scenario scenario =
      ParseScenario(fmt::format(kScenario, pages_per_channel, writes_per_second), "test").value();
  scenario.seed = seed;
  return Simulate(scenario, {.fabric = std::move(fabric)}).value();
}

TEST(WriteHeavyTest, FastPeersAreNotSlowedOnAPathWithALongRoundTrip) {
  const Report report = DrainOverLongPath(40'000, 256);
  EXPECT_EQ(GetExitStatus(report), 0) << RenderText(report, false);
  EXPECT_EQ(report.migrations.completed, 1);
  EXPECT_LT(report.peer_latency_ms.max, 100);
}

// The peers' backlog stays just small enough for FINAL, and larger than the guest's dirty pages.
TEST(WriteHeavyTest, GuestsPagesDoNotWaitForABacklogThatNothingReduces) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    const Report report = DrainOverLongPath(61'000, 32, seed);
    EXPECT_EQ(report.migrations.completed, 1) << seed;
    EXPECT_LT(report.drain_seconds, 5) << seed;
  }
}

// The peers have only a fifth of their link to make up for the handoff.
TEST(WriteHeavyTest, PeersThatNearlyFillTheirLinkWaitOnlyForTheHandoff) {
  for (uint64_t seed = 1; seed <= 2; ++seed) {
    EXPECT_LT(DrainOverLongPath(61'000, 32, seed).peer_latency_ms.max, 100) << seed;
  }
}

TEST(WriteHeavyTest, PeersThatWriteTwiceAsFastAsTheSourceCanSendAreNotSlowed) {
  const Report report =
      DrainOverLongPath(30'000, 256, 1, {.uplink_rate = 62'500'000, .limits_only_egress = true});
  EXPECT_EQ(GetExitStatus(report), 0) << RenderText(report, false);
  EXPECT_EQ(report.migrations.completed, 1);
  EXPECT_LT(report.peer_latency_ms.max, 100);
}

}  // namespace
}  // namespace cutover::simulator

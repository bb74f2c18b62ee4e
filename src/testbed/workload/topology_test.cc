#include "workload/topology.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <map>
#include <set>
#include <tuple>

#include "base/random.h"
#include "scenario/parser.h"

namespace cutover {
namespace {

using ::testing::HasSubstr;

Scenario MakeScenario() {
  Scenario scenario{.name = "test"};
  scenario.guests = {{.name = "web", .per_host = 5}};
  scenario.steps = {{.action = StepAction::kDrain, .racks = {0}}};
  return scenario;
}

Scenario DrawScenario(Random& random) {
  const auto draw = [&](uint32_t min, uint32_t max) {
    return min + static_cast<uint32_t>(random.DrawBelow(max - min + 1));
  };
  Scenario scenario = MakeScenario();
  scenario.seed = random.DrawBits();
  scenario.cluster = {.racks = 2, .hosts_per_rack = draw(1, 3), .backend_hosts = draw(0, 2)};
  scenario.backends = {.count = draw(0, 5),
                       .per_guest = draw(0, 3),
                       .affinity = static_cast<BackendAffinity>(draw(0, 1))};
  scenario.guests.clear();
  for (const char* name : {"web", "db"}) {
    scenario.guests.push_back({.name = name,
                               .racks = draw(0, 1) == 0 ? std::vector{0U} : std::vector{0U, 1U},
                               .per_host = draw(1, 4),
                               .memory_bytes = draw(40, 60) * uint64_t{kPageSize},
                               .backend_channels = draw(0, 7),
                               .sibling_channels = draw(0, 7),
                               .sibling_scope = static_cast<SiblingScope>(draw(0, 2)),
                               .granted_pages_per_channel = draw(0, 2)});
  }
  scenario.steps.push_back({.action = StepAction::kMigrate, .group = "backends", .count = 1});
  return scenario;
}

TEST(TopologyTest, BothEndsAgreeOnEveryChannel) {
  Random random(1);
  for (int round = 0; round < 300; ++round) {
    const Topology topology = *Topology::Create(DrawScenario(random));
    std::multiset<std::tuple<VmIndex, VmIndex, uint32_t, double>> inbound;
    std::multiset<std::tuple<VmIndex, VmIndex, uint32_t, double>> outbound;
    for (VmIndex vm = 0; vm < topology.GetVmCount(); ++vm) {
      std::set<VmIndex> peers;
      for (const auto& [initiator, target, index, share] : topology.ListInboundChannels(vm)) {
        inbound.emplace(initiator, target, index, share);
        peers.insert(initiator);
      }
      for (const auto& [initiator, target, index, share] : topology.ListOutboundChannels(vm)) {
        outbound.emplace(initiator, target, index, share);
        peers.insert(target);
      }
      ASSERT_FALSE(peers.contains(vm));
      ASSERT_THAT(topology.ListPeers(vm), ::testing::ElementsAreArray(peers));
      const VmLayout layout = topology.GetLayout(vm);
      ASSERT_LE(layout.GetTableBytes(), uint64_t{layout.first_channel_page} * kPageSize);
      ASSERT_LE(layout.GetFirstBulkPage(), layout.page_count);
    }
    ASSERT_EQ(inbound, outbound) << "round " << round;
  }
}

TEST(TopologyTest, AGuestHasTheChannelsOfItsGroup) {
  Scenario scenario = MakeScenario();
  scenario.guests[0].sibling_channels = 7;
  const Topology topology = *Topology::Create(scenario);
  for (VmIndex vm = 2; vm < topology.GetVmCount(); ++vm) {
    const VmLayout layout = topology.GetLayout(vm);
    EXPECT_EQ(layout.inbound.regular_count + layout.regular_outbound_count, 40 + 7);
    EXPECT_EQ(topology.CountBackendChannels(0, vm), 20);
    EXPECT_EQ(layout.inbound.probe_count, kMaxProbeCount);
  }
  EXPECT_EQ(topology.GetVmSpec(0).pool(), "backend");
  EXPECT_EQ(topology.GetHosts()[topology.GetStartHost(0)].name, "b0");
  EXPECT_FALSE(topology.MayMigrate(0));
}

TEST(TopologyTest, AHostsSharesFollowZipfAndSumToTheTrafficFactor) {
  Scenario scenario = MakeScenario();
  scenario.guests[0].traffic_factor = 0.5;
  const Topology topology = *Topology::Create(scenario);
  std::vector<double> shares;
  for (const VmIndex vm : topology.GetHosts()[1].vms) {
    for (const ChannelPlan& channel : topology.ListInboundChannels(vm)) {
      shares.push_back(channel.traffic_share);
    }
  }
  std::ranges::sort(shares, std::greater());
  EXPECT_NEAR(std::accumulate(shares.begin(), shares.end(), 0.0), 0.5, 1e-9);
  for (size_t rank = 1; rank <= 250; ++rank) EXPECT_NEAR(shares[0] / shares[rank - 1], rank, 1e-6);
}

TEST(TopologyTest, RackAffinityKeepsARackOnFewBackends) {
  Scenario scenario = MakeScenario();
  scenario.backends = {.count = 4, .affinity = BackendAffinity::kRack};
  scenario.guests[0].racks = {0, 1};
  const Topology topology = *Topology::Create(scenario);
  for (VmIndex backend = 0; backend < 4; ++backend) {
    EXPECT_EQ(topology.GetBackendGuests(backend).size(), 20);
    for (const VmIndex guest : topology.GetBackendGuests(backend)) {
      EXPECT_EQ(topology.GetHosts()[topology.GetStartHost(guest)].rack, backend / 2);
    }
  }
}

TEST(TopologyTest, AntiAffinitySetsStartOnDistinctHosts) {
  Scenario scenario = MakeScenario();
  scenario.guests[0].anti_affinity_size = 3;
  const Topology topology = *Topology::Create(scenario);
  std::map<std::string, std::set<HostIndex>> hosts;
  for (VmIndex vm = 2; vm < topology.GetVmCount(); ++vm) {
    EXPECT_TRUE(hosts[topology.GetVmSpec(vm).anti_affinity_group()]
                    .insert(topology.GetStartHost(vm))
                    .second);
  }
  EXPECT_EQ(hosts.size(), 7);
}

TEST(TopologyTest, AnImpossibleScenarioIsRefusedWithItsCause) {
  const auto get_error = [](const auto& modify) {
    Scenario scenario = MakeScenario();
    modify(scenario);
    return std::string(Topology::Create(scenario).status().message());
  };
  EXPECT_THAT(get_error([](Scenario& scenario) { scenario.guests[0].memory_bytes = 256 * kKiB; }),
              HasSubstr("VM web-0 has 256 KiB of memory"));
  EXPECT_THAT(get_error([](Scenario& scenario) { scenario.cluster.host_memory_bytes = 64 * kMiB; }),
              HasSubstr("host_memory"));
  EXPECT_THAT(get_error([](Scenario& scenario) { scenario.guests[0].anti_affinity_size = 5; }),
              HasSubstr("anti_affinity_size"));
  EXPECT_THAT(get_error([](Scenario& scenario) { scenario.guests[0].backend_channels = 20000; }),
              HasSubstr("VM backends-0 needs"));
}

TEST(TopologyTest, EveryBundledScenarioFits) {
  for (const auto& entry : std::filesystem::directory_iterator(CUTOVER_SOURCE_DIR "/scenarios")) {
    if (entry.path().extension() != ".toml") continue;
    const absl::StatusOr<Scenario> scenario = LoadScenario(entry.path());
    ASSERT_TRUE(scenario.ok()) << scenario.status();
    EXPECT_EQ(Topology::Create(*scenario).status(), absl::OkStatus()) << entry.path();
  }
}

}  // namespace
}  // namespace cutover

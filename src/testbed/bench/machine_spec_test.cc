#include "bench/machine_spec.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>
#include <sstream>

#include "base/toml_reader.h"
#include "bench/demo_scenario.h"
#include "bench/memory_fit.h"
#include "bench/process_usage.h"
#include "memory/memory_reserve.h"

namespace cutover {
namespace {

using testing::HasSubstr;

Topology LoadTopology(const std::string& name) {
  return *CreateTopology(
      {.text = *ReadTomlFile(CUTOVER_SOURCE_DIR "/scenarios/" + name + ".toml")});
}

MachineSettings CreateMachines(uint32_t count) {
  MachineSettings machines{.listen_address = "127.0.0.1"};
  for (uint32_t index = 0; index < count; ++index) {
    machines.addresses.push_back({"node" + std::to_string(index), 7000});
  }
  return machines;
}

TEST(MachineSpecTest, StartsEachNodeOnExactlyOneMachine) {
  const Topology topology = LoadTopology("fleet-2000");
  BenchSettings settings{.machines = CreateMachines(500)};
  settings.machines.is_first_dedicated = true;
  std::set<std::string> names;
  std::set<std::string> addresses;
  for (uint32_t index = 0; index < 500; ++index) {
    settings.machines.index = index;
    const ClusterSpec spec = CreateMachineSpec(topology, settings, 0s);
    EXPECT_EQ(spec.hosts.empty(), index == 0);
    EXPECT_LE(spec.hosts.size(), 5);
    for (const MemberSpec& member : spec.members) EXPECT_EQ(member.is_local, index == 0);
    for (const HostSpec& host : spec.hosts) {
      EXPECT_TRUE(names.insert(host.config.name).second);
      EXPECT_TRUE(
          addresses.insert(host.config.listen.advertise_host + host.config.listen.peer).second);
    }
  }
  EXPECT_EQ(names.size(), 2160);
}

TEST(MachineSpecTest, RefusesPortsPastTheLast) {
  MachineSettings machines = CreateMachines(2);
  machines.addresses[0].port = 65500;
  EXPECT_THAT(ValidateMachines(LoadTopology("rack-drain"), machines).ToString(),
              HasSubstr("lower --port"));
}

TEST(MachineListTest, ParsesHostsWithOptionalPorts) {
  const std::vector<HostPort> addresses = *ParseMachineList("a, b:9000\nc", 7000);
  ASSERT_EQ(addresses.size(), 3);
  EXPECT_EQ(addresses[1].host, "b");
  EXPECT_EQ(addresses[1].port, 9000);
  EXPECT_EQ(addresses[2].port, 7000);
}

TEST(MachineListTest, RefusesBadEntries) {
  for (const char* text : {"", ":80", "a:", "a:0", "a:65536", "a:port", "a,a:7000"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(ParseMachineList(text, 7000).status())) << text;
  }
}

TEST(MemoryFitTest, CountsOnlyTheCopiesInFlight) {
  const Topology topology = LoadTopology("host-drain-2gib");
  EXPECT_TRUE(CheckMemoryFit(topology, {}, 100 * kGiB).ok());
  EXPECT_THAT(CheckMemoryFit(topology, {}, 82 * kGiB).ToString(), HasSubstr("82 GiB is available"));
}

TEST(MemoryFitTest, CountsOnlyThisMachinesShare) {
  const Topology topology = LoadTopology("fleet-2000");
  EXPECT_FALSE(CheckMemoryFit(topology, {}, 128 * kGiB).ok());
  EXPECT_TRUE(CheckMemoryFit(topology, CreateMachines(500), 3 * kGiB).ok());
}

TEST(MemoryFitTest, CountsArrivingGuestsOnlyOnTheirDestinations) {
  const Topology topology = LoadTopology("rack-3200gib");
  MachineSettings machines = CreateMachines(256);
  machines.is_first_dedicated = true;
  EXPECT_LT(EstimatePeakMemory(topology, machines), kGiB);
  machines.index = 1;
  EXPECT_EQ(EstimatePeakMemory(topology, machines) / kGiB, 28U);
  machines.index = 200;
  EXPECT_EQ(EstimatePeakMemory(topology, machines) / kGiB, 3200U / 127);
}

TEST(MemoryReserveSizeTest, OnlyDestinationsHaveOneAndNoneExceedsTheDefault) {
  for (const char* name : {"rack-drain", "host-drain-2gib"}) {
    const Topology topology = LoadTopology(name);
    const std::vector<uint64_t> sizes = DivideMemoryReserve(topology, {}, kTiB);
    for (HostIndex host = 0; host < topology.GetHosts().size(); ++host) {
      EXPECT_EQ(sizes.at(host) > 0, topology.GetHosts()[host].rack == 1);
      EXPECT_LE(sizes.at(host), GetDefaultReserveBytes());
    }
  }
}

TEST(MemoryReserveSizeTest, StaysWithinTheSpareMemory) {
  const Topology topology = LoadTopology("host-drain-2gib");
  const uint64_t available_bytes = EstimatePeakMemory(topology, {}) + 3 * kMiB;
  EXPECT_EQ(DivideMemoryReserve(topology, {}, available_bytes).at(1), 2 * kMiB);
}

TEST(DemoScenarioTest, FitsSmallAndLargeMachines) {
  for (const auto& [core_count, available_bytes] :
       {std::pair(1U, 2 * kGiB), std::pair(32U, 4 * kGiB), std::pair(256U, kTiB)}) {
    const absl::StatusOr<Topology> topology = CreateTopology(
        {.text = CreateDemoScenario(core_count, available_bytes, /*is_native=*/true)});
    ASSERT_TRUE(topology.ok()) << topology.status();
    EXPECT_TRUE(CheckMemoryFit(*topology, {}, available_bytes).ok()) << core_count;
  }
}

TEST(OverheadTest, LeavesOutGuestMappings) {
  std::istringstream smaps(
      "Rss: 100 kB\nVmFlags: rd wr mr\nRss: 4096 kB\nVmFlags: rd wr dd hg\nRss: 8 kB\nVmFlags: rd "
      "dd\n");
  EXPECT_EQ(ParseOverheadBytes(smaps), 108 * kKiB);
}

}  // namespace
}  // namespace cutover

#include "scenario/parser.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

namespace cutover {
namespace {

using ::testing::ElementsAre;
using ::testing::StartsWith;

// The text that follows it starts on line 4, inside the group's table.
constexpr std::string_view kPrefix = "name = \"s\"\n[[guests]]\nname = \"web\"\n";

absl::StatusOr<Scenario> ParseAfterPrefix(std::string_view text) {
  return ParseScenario(std::string(kPrefix).append(text), "s.toml");
}

TEST(ScenarioParserTest, LoadsEveryBundledScenario) {
  size_t file_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(CUTOVER_SOURCE_DIR "/scenarios")) {
    if (entry.path().extension() != ".toml") continue;
    EXPECT_EQ(LoadScenario(entry.path()).status(), absl::OkStatus());
    ++file_count;
  }
  EXPECT_GT(file_count, 0);
}

TEST(ScenarioParserTest, ReadsStepsAndFaults) {
  const absl::StatusOr<Scenario> scenario = ParseAfterPrefix(R"(
    [[steps]]
    action = "drain"
    racks = [1]
    hosts = ["b0", "r1h2"]
    wait = false
    [[steps]]
    action = "migrate"
    group = "web"
    [[faults]]
    action = "partition_outbound"
    target = "r0h1"
    between = "directory_all"
    phase = "ready"
    duration = "3s"
    [[faults]]
    action = "kill"
    target = "peer"
    between = "source"
  )");
  ASSERT_EQ(scenario.status(), absl::OkStatus());
  EXPECT_THAT(GetStepHosts(scenario->cluster, scenario->steps[0]),
              ElementsAre("r1h0", "r1h1", "r1h2", "r1h3", "b0"));
  EXPECT_FALSE(scenario->steps[0].wait);
  EXPECT_EQ(scenario->steps[1].count, 160);

  const ScenarioFault& partition = scenario->faults[0];
  EXPECT_EQ(partition.action, FaultAction::kPartitionOutbound);
  EXPECT_EQ(partition.target.host, "r0h1");
  EXPECT_EQ(partition.between.value_or(FaultTarget{}).role, FaultRole::kDirectoryAll);
  EXPECT_EQ(partition.phase, FaultPhase::kReady);
  EXPECT_EQ(partition.duration, 3s);
  const ScenarioFault& kill = scenario->faults[1];
  EXPECT_FALSE(kill.between || kill.phase || kill.duration);
}

TEST(ScenarioParserTest, AppliesRackOverridesInOrder) {
  const absl::StatusOr<Scenario> scenario = ParseAfterPrefix(R"(
    racks = [1]
    per_host = 1
    memory = "512GiB"
    priority = -3
    [cluster]
    racks = 3
    host_rate = "8Gbit/s"
    [[racks]]
    racks = [1, 2]
    host_memory = "1TiB"
    [[racks]]
    racks = [2]
    migration_bandwidth = "1GiB/s"
  )");
  ASSERT_EQ(scenario.status(), absl::OkStatus());
  const ScenarioCluster& cluster = scenario->cluster;
  EXPECT_EQ(scenario->guests[0].priority, -3);
  EXPECT_EQ(cluster.GetRackSettings(0).host_memory_bytes, 256 * kGiB);
  EXPECT_EQ(cluster.GetRackSettings(1).migration_bandwidth, 0);
  EXPECT_EQ(cluster.GetRackSettings(2).migration_bandwidth, kGiB);
  EXPECT_EQ(cluster.GetRackSettings(2).host_memory_bytes, kTiB);
  EXPECT_EQ(cluster.GetRackSettings(2).host_rate, 1'000'000'000);
}

TEST(ScenarioParserTest, PlacesGuestsAndOverridesSettingsByHost) {
  const absl::StatusOr<Scenario> scenario = ParseAfterPrefix(R"(
    hosts = ["r1h3", "r0h2"]
    per_host = 2
    memory = "200GiB"
    [[racks]]
    racks = [1]
    uplink_rate = "2GB/s"
    host_rate = "1GB/s"
    [[hosts]]
    hosts = ["r0h2", "r1h3"]
    host_memory = "400GiB"
  )");
  ASSERT_EQ(scenario.status(), absl::OkStatus());
  EXPECT_EQ(CountGuests(scenario->cluster, scenario->guests[0]), 4);
  const RackSettings settings = scenario->cluster.GetHostSettings("r1h3");
  EXPECT_EQ(settings.host_memory_bytes, 400 * kGiB);
  EXPECT_EQ(settings.host_rate, 1'000'000'000);
  EXPECT_EQ(settings.uplink_rate, 2'000'000'000);
  EXPECT_EQ(scenario->cluster.GetHostSettings("r1h2").host_memory_bytes, 256 * kGiB);
}

TEST(ScenarioTest, FindsExactlyTheNamesOfItsHosts) {
  const ScenarioCluster cluster{.racks = 11, .hosts_per_rack = 12, .backend_hosts = 2};
  const std::vector<std::string> names = GetHostNames(cluster);
  for (uint32_t index = 0; index < names.size(); ++index) {
    EXPECT_EQ(FindScenarioHost(cluster, names[index]).value_or(ScenarioHost{999}).index, index);
  }
  for (const char* name :
       {"", "h", "h0", "b", "b2", "b01", "r11h0", "r0h12", "r0h+1", "x0h0", "r0b0"}) {
    EXPECT_FALSE(FindScenarioHost(cluster, name).has_value()) << name;
  }
}

TEST(ScenarioParserTest, ListsTheCorpusRelativeToTheScenario) {
  const std::filesystem::path directory =
      std::filesystem::path(testing::TempDir()) / ("corpus-" + std::to_string(getpid()));
  std::filesystem::create_directories(directory / "pages" / "nested");
  const auto parse = [&] {
    return ParseScenario(std::string(kPrefix).append("memory_corpus = 'pages'"),
                         (directory / "s.toml").string());
  };
  std::ofstream(directory / "pages" / "short.txt") << "less than a page";
  EXPECT_THAT(std::string(parse().status().message()), testing::EndsWith("it has none"));

  for (const char* name : {"b.raw", "a.raw"}) {
    std::ofstream(directory / "pages" / name) << std::string(4096, 'x');
  }
  const absl::StatusOr<Scenario> scenario = parse();
  std::filesystem::remove_all(directory);
  ASSERT_EQ(scenario.status(), absl::OkStatus());
  EXPECT_THAT(scenario->guests[0].memory_corpus_files,
              ElementsAre(directory / "pages/a.raw", directory / "pages/b.raw"));
}

TEST(ScenarioParserTest, ReadsQuotedAndDottedTargetKeys) {
  const absl::StatusOr<Scenario> scenario = ParseAfterPrefix(R"(
    [targets]
    at_most = { "blackout_ms.p99" = 5, peer_latency_ms.max = 20.5 }
    at_least = { guest_progress_ratio = 0.9 }
  )");
  ASSERT_EQ(scenario.status(), absl::OkStatus());
  ASSERT_EQ(scenario->targets.size(), 3);
  EXPECT_EQ(scenario->targets[1].key, "peer_latency_ms.max");
  EXPECT_EQ(scenario->targets[1].limit, 20.5);
  EXPECT_EQ(scenario->targets[2].bound, TargetBound::kAtLeast);
}

TEST(ScenarioParserTest, FitsDefaultsToTheOtherKeys) {
  const absl::StatusOr<Scenario> scenario =
      ParseAfterPrefix("memory = \"2 GB\"\n[backends]\ncount = 0");
  ASSERT_EQ(scenario.status(), absl::OkStatus());
  EXPECT_EQ(scenario->guests[0].memory_bytes, 2'000'003'072);
  EXPECT_EQ(scenario->backends.per_guest, 0);
  EXPECT_EQ(scenario->guests[0].backend_channels, 0);
}

TEST(ScenarioParserTest, NamesTheLineAndKeyOfEachError) {
  const std::vector<std::pair<std::string_view, std::string>> cases = {
      {"per_hots = 1", "4: guests[0].per_hots: unknown key"},
      {"per_host = \"40\"", "4: guests[0].per_host: expected an integer"},
      {"memory = \"900 TiB\"", "4: guests[0].memory: 900 TiB is outside"},
      {"memory = \"64KiB\"", "4: guests[0].memory: 64 KiB cannot hold"},
      {"memory = \"64GiB\"", "2: guests[0].per_host: guests need 2.5 TiB"},
      {"resident_fraction = nan", "4: guests[0].resident_fraction: expected a number"},
      {"racks = [2]", "4: guests[0].racks: expected integers from 0 to 1"},
      {"racks = [1, 1]", "4: guests[0].racks: a rack is listed twice"},
      {"anti_affinity_size = 5", "4: guests[0].anti_affinity_size: 5 exceeds"},
      {"sibling_scope = \"zone\"", "4: guests[0].sibling_scope: expected one of"},
      {"[[guests]]\nname = \"web\"", "5: guests[1].name: another group"},
      {"[[guests]]\nname = \"a/b\"", "5: guests[1].name: "},
      {"[[guests]]", "4: guests[1].name: this key is required"},
      {"[cluster]\nracks = 10000\nhosts_per_rack = 1000", "5: cluster.racks: 10000001 hosts"},
      {"[backends]\nper_guest = 3", "5: backends.per_guest: 3 exceeds"},
      {"[traffic]\ngrant_write_bytes = [9, 8]", "5: traffic.grant_write_bytes: expected [min"},
      {"[steps]", "4: steps: expected [[steps]] tables"},
      {"[[steps]]\naction = \"drain\"", "4: steps[0].racks: this action requires"},
      {"[[steps]]\naction = \"drain\"\nhosts = [\"r0h4\"]", "6: steps[0].hosts: expected hosts"},
      {"[[steps]]\naction = \"migrate\"\ngroup = \"db\"", "6: steps[0].group: expected one of"},
      {"[[steps]]\naction = \"migrate\"\ngroup = \"backends\"\ncount = 3", "7: steps[0].count"},
      {"[[faults]]\naction = \"kill\"\ntarget = \"b1\"", "6: faults[0].target: expected one of"},
      {"[[faults]]\naction = 'kill'\ntarget = 'rack:2'", "6: faults[0].target: expected one of"},
      {"[[faults]]\naction = 'loss'\ntarget = 'rack:1'", "4: faults[0].fraction: this key is"},
      {"[[faults]]\naction = 'loss'\ntarget = 'directory_all'\nfraction = 1",
       "5: faults[0].action"},
      {"[[racks]]\nhost_memory = '1GiB'", "4: racks[0].racks: expected at least one"},
      {"[[racks]]\nracks = [0]\nhost_memory = '64MiB'", "2: guests[0].per_host: guests need"},
      {"hosts = ['r0h0', 'r0h0']", "4: guests[0].hosts: expected one or more distinct"},
      {"hosts = ['b0']", "4: guests[0].hosts: expected one or more distinct"},
      {"[[hosts]]\nhosts = ['r9h0']", "5: hosts[0].hosts: expected hosts from"},
      {"[[hosts]]\nhosts = ['r0h0']\nuplink_rate = 1", "6: hosts[0].uplink_rate: unknown key"},
      {"memory_corpus = 'absent'", "4: guests[0].memory_corpus: expected a directory"},
      {"memory_corpus = ''", "4: guests[0].memory_corpus: expected a directory"},
      {"[targets]\nat_most = { \"stall.p99\" = 1 }", "5: targets.at_most.stall.p99: expected the"},
  };
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(std::string(ParseAfterPrefix(text).status().message()),
                StartsWith("s.toml:" + expected));
  }
}

TEST(ScenarioParserTest, RequiresANameAndAGuestGroup) {
  EXPECT_EQ(ParseScenario("", "s.toml").status().message(), "s.toml:1: name: this key is required");
  EXPECT_EQ(ParseScenario("name = \"s\"", "s.toml").status().message(),
            "s.toml:1: guests: expected at least one [[guests]] table");
}

}  // namespace
}  // namespace cutover

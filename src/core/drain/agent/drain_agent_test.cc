#include <set>

#include "drain/commands/drain_operation.h"
#include "drain/drain_fixture.h"
#include "drain/drain_snapshot.h"

namespace cutover {
namespace {

using testing::HasSubstr;
using DrainAgentTest = DrainFixture;

TEST_F(DrainAgentTest, AdmissionCountsReservations) {
  fleet_.StartHost("a");
  fleet_.StartHost("b", {.capacity_bytes = 100 * kMiB});
  ASSERT_TRUE(fleet_.CreateVm("a", 64 * kMiB, "db").ok());
  StartDrain(SelectHosts({"a"}));
  fleet_.RunFor(100ms);

  EXPECT_TRUE(absl::IsResourceExhausted(fleet_.CreateVm("b", 37 * kMiB).status()));
  EXPECT_THAT(std::string(fleet_.CreateVm("b", kMiB, "db").status().message()),
              HasSubstr("anti-affinity group 'db'"));
  EXPECT_TRUE(fleet_.CreateVm("b", 36 * kMiB).ok());
}

TEST_F(DrainAgentTest, MovesNoVmUntilTheManifestIsRecorded) {
  FakeFleet::Host& host = fleet_.StartHost("a");
  fleet_.StartHost("b");
  fleet_.CreateVms("a", 1, kMiB);
  fleet_.RunFor(1s);
  host.store.SetFault(MemoryStore::Fault::kLoseRequests);
  const uint64_t id = StartDrain(SelectHosts({"a"}));
  fleet_.RunFor(500ms);
  EXPECT_TRUE(fleet_.GetAttempts().empty() && fleet_.GetHistory().empty());

  host.store.SetFault(MemoryStore::Fault::kNone);
  EXPECT_EQ(WaitForDrain(id).state(), v1::DRAIN_STATE_COMPLETED);
}

TEST_F(DrainAgentTest, SealedCopyConflictsWithItsGroupButNotWithItself) {
  FakeFleet::Host& host = fleet_.StartHost("a");
  auto& [spec, residency] = host.vms.at(fleet_.CreateVm("a", kMiB, "db").value());
  residency = Residency::kSealed;

  EXPECT_TRUE(host.agent->Admit(spec).ok());
  EXPECT_FALSE(fleet_.CreateVm("a", kMiB, "db").ok());
}

TEST_F(DrainAgentTest, HostWithPoolAdmitsOnlyThatPool) {
  fleet_.StartHost("general");
  fleet_.StartHost("storage", {.pool = "backend"});

  EXPECT_FALSE(fleet_.CreateVm("storage", kMiB).ok());
  EXPECT_TRUE(fleet_.CreateVm("storage", kMiB, "", "backend").ok());
  EXPECT_TRUE(fleet_.CreateVm("general", kMiB, "", "backend").ok());
}

TEST_F(DrainAgentTest, CordonAppliesBeforeTheCallReturnsAndSurvivesRestart) {
  fleet_.StartHost("a");
  ASSERT_TRUE(fleet_.SetCordon({"a"}, true).ok());
  EXPECT_FALSE(fleet_.CreateVm("a", kMiB).ok());

  EXPECT_TRUE(fleet_.StartHost("a").agent->IsSafeToReboot());
  EXPECT_FALSE(fleet_.CreateVm("a", kMiB).ok());

  ASSERT_TRUE(fleet_.SetCordon({"a"}, false).ok());
  EXPECT_FALSE(fleet_.GetHost("a").agent->IsSafeToReboot());
  EXPECT_TRUE(fleet_.CreateVm("a", kMiB).ok());
}

TEST_F(DrainAgentTest, DirectiveWithNewerFormatBlocksAdmission) {
  fleet_.StartHost("a");
  records::HostDirective directive;
  directive.set_format_version(kRecordFormatVersion + 1);
  const auto put = StoreOperation::Put(GetDirectiveKey("a"), directive.SerializeAsString());
  ASSERT_TRUE(fleet_.GetDatabase().Execute({.on_success = {put}}).ok());
  fleet_.RunFor(10ms);

  EXPECT_TRUE(absl::IsFailedPrecondition(fleet_.CreateVm("a", kMiB).status()));
}

TEST_F(DrainAgentTest, NeverOverwritesAUsageRecordOfANewerFormat) {
  fleet_.AddRack(0, 1);
  records::HostUsage usage;
  usage.set_format_version(kRecordFormatVersion + 1);
  const auto put = StoreOperation::Put(GetUsageKey("r0h0"), usage.SerializeAsString());
  ASSERT_TRUE(fleet_.GetDatabase().Execute({.on_success = {put}}).ok());
  fleet_.CreateVms("r0h0", 1, kMiB);
  fleet_.RunFor(10s);
  EXPECT_EQ(fleet_.GetDatabase().Get(put.key).value_or(KeyValue()).value, put.value);
}

TEST_F(DrainAgentTest, IsNotSafeUntilPeersHaveFenced) {
  fleet_.AddRack(0, 2);
  fleet_.CreateVms("r0h0", 1, kMiB);
  fleet_.GetHost("r0h0").has_unfenced_peer = true;
  const uint64_t id = StartDrain(SelectHosts({"r0h0"}));
  fleet_.RunFor(30s);
  EXPECT_EQ(CountVms("r0h0"), 0);
  EXPECT_EQ(GetStatus(id).hosts(0).state(), v1::HOST_DRAIN_STATE_DRAINING);

  fleet_.GetHost("r0h0").has_unfenced_peer = false;
  EXPECT_TRUE(WaitForDrain(id).hosts(0).safe_to_reboot());
}

TEST_F(DrainAgentTest, ReportFromEarlierCordonDoesNotMakeHostSafe) {
  fleet_.AddRack(0, 2);
  WaitForDrain(StartDrain(SelectHosts({"r0h0"})));
  fleet_.GetHost("r0h0").store.SetFault(MemoryStore::Fault::kLoseRequests);
  ASSERT_TRUE(IsUnconfirmed(fleet_.SetCordon({"r0h0"}, false)));
  fleet_.CreateVms("r0h0", 1, kGiB);

  const v1::DrainStatus status = GetStatus(StartDrain(SelectHosts({"r0h0"})));
  EXPECT_FALSE(status.hosts(0).safe_to_reboot());
  EXPECT_EQ(status.state(), v1::DRAIN_STATE_RUNNING);
}

TEST_F(DrainAgentTest, ConfirmsSafeToRebootOnlyUnderTheLatestCordon) {
  FakeFleet::Host& host = fleet_.StartHost("a");
  ASSERT_TRUE(fleet_.SetCordon({"a"}, true).ok());
  const auto confirm_safety = [&] {
    std::optional<bool> result;
    const RequestHandle request =
        host.agent->ConfirmSafeToReboot([&](bool is_safe) { result = is_safe; });
    fleet_.RunUntil([&] { return result.has_value(); });
    return result.value();
  };
  EXPECT_TRUE(confirm_safety());

  // The directive of an uncordon and a second cordon, which the watch has not yet delivered.
  records::HostDirective directive;
  directive.set_format_version(kRecordFormatVersion);
  const uint64_t applied_generation = host.agent->GetDirectiveGeneration();
  directive.set_generation(applied_generation + 2);
  directive.set_cordon_generation(applied_generation + 2);
  const auto put = StoreOperation::Put(GetDirectiveKey("a"), directive.SerializeAsString());
  ASSERT_TRUE(fleet_.GetDatabase().Execute({.on_success = {put}}).ok());
  host.store.SetLatency(1us);
  EXPECT_FALSE(confirm_safety());
  EXPECT_EQ(host.agent->GetDirectiveGeneration(), applied_generation);

  fleet_.RunFor(1s);
  EXPECT_TRUE(confirm_safety());
  host.store.SetFault(MemoryStore::Fault::kLoseRequests);
  EXPECT_FALSE(confirm_safety());
}

TEST_F(DrainAgentTest, IdleAndDrainedHostsSendNothingToTheDirectory) {
  fleet_.AddRack(0, 2);
  fleet_.CreateVms("r0h0", 3, kMiB);
  WaitForDrain(StartDrain(SelectHosts({"r0h0"})));
  fleet_.RunFor(2s);
  const auto count_commits = [&] {
    return fleet_.GetHost("r0h0").store.GetCommitCount() +
           fleet_.GetHost("r0h1").store.GetCommitCount();
  };
  const uint64_t commit_count = count_commits();

  fleet_.RunFor(600s);
  EXPECT_EQ(count_commits(), commit_count);
}

TEST_F(DrainAgentTest, RewritesUsageThatARestoreRemoved) {
  fleet_.StartHost("a");
  ASSERT_TRUE(fleet_.SetCordon({"a"}, true).ok());
  fleet_.RunFor(2s);
  MemoryDatabase& database = fleet_.GetDatabase();
  const KeyValue directive = database.Get(GetDirectiveKey("a")).value();
  const Transaction restore = {.on_success = {StoreOperation::Delete(GetUsageKey("a")),
                                              StoreOperation::Put(directive.key, directive.value)}};
  ASSERT_TRUE(database.Execute(restore).ok());

  EXPECT_TRUE(fleet_.RunUntil([&] { return database.Get(GetUsageKey("a")).has_value(); }, 2s));
}

TEST_F(DrainAgentTest, MigrateRetriesOnAnotherDestination) {
  fleet_.AddRack(0, 3);
  const VmId vm = fleet_.CreateVm("r0h0", kMiB).value();
  fleet_.should_abort = [&](const auto&) { return fleet_.GetHistory().empty(); };

  const v1::AttemptSummary summary = fleet_.MigrateVm("r0h0", {.vm = vm}).value();
  EXPECT_EQ(summary.outcome(), v1::MIGRATION_OUTCOME_COMPLETED);
  EXPECT_NE(summary.destination(), fleet_.GetHistory().front().destination());
}

class ConcurrentMigrationTest : public DrainFixture {
 protected:
  // Rack 1 has the destinations, and its last host has the most memory.
  void AddHosts(int source_count, int destination_count) {
    fleet_.AddRack(0, source_count);
    fleet_.AddRack(1, destination_count - 1, {.capacity_bytes = 60 * kMiB});
    fleet_.StartHost("largest", {.rack = 1, .capacity_bytes = 64 * kMiB});
  }

  static std::vector<std::string> ListSourceNames(size_t source_count) {
    std::vector<std::string> names(source_count);
    for (size_t index = 0; index < source_count; ++index)
      names[index] = "r0h" + std::to_string(index);
    return names;
  }

  // Moves one new VM from each source at once, and returns the destinations.
  std::set<std::string> MigrateFrom(const std::vector<std::string>& sources) {
    std::vector<VmId> vms;
    for (const std::string& source : sources) {
      vms.push_back(fleet_.CreateVm(source, 4 * kMiB).value());
    }
    EXPECT_TRUE(fleet_.SetCordon(sources, true).ok());
    fleet_.RunFor(1s);
    std::set<std::string> destinations;
    for (size_t index = 0; index < vms.size(); ++index) {
      fleet_.GetHost(sources[index]).agent->MigrateVm({.vm = vms[index]}, [&](const auto& summary) {
        destinations.insert(summary.value().destination());
      });
    }
    fleet_.RunFor(10s);
    EXPECT_EQ(CountAttempts(v1::MIGRATION_OUTCOME_COMPLETED), sources.size());
    return destinations;
  }
};

TEST_F(ConcurrentMigrationTest, OneSourceGivesEachVmItsOwnDestination) {
  AddHosts(1, 8);
  EXPECT_EQ(MigrateFrom(std::vector<std::string>(8, "r0h0")).size(), 8);
}

TEST_F(ConcurrentMigrationTest, SourcesThatReadTheSameUsageSpreadOut) {
  AddHosts(12, 12);
  EXPECT_GE(MigrateFrom(ListSourceNames(12)).size(), 4);
}

TEST_F(ConcurrentMigrationTest, AFreeLinkDoesNotAttractVmsToAFullerHost) {
  AddHosts(1, 2);
  fleet_.StartHost("fuller", {.capacity_bytes = 16 * kMiB});
  EXPECT_THAT(MigrateFrom(std::vector<std::string>(6, "r0h0")),
              testing::ElementsAre("largest", "r1h0"));
}

TEST_F(ConcurrentMigrationTest, PatchedHostIsPreferredForFourCopies) {
  AddHosts(1, 4);
  fleet_.StartHost("patched", {.version = "2.0"});
  MigrateFrom(std::vector<std::string>(8, "r0h0"));
  EXPECT_EQ(CountVms("patched"), 4);
}

TEST_F(ConcurrentMigrationTest, SourcesDoNotAllChooseALonePatchedHost) {
  AddHosts(12, 12);
  fleet_.StartHost("patched", {.version = "2.0"});
  EXPECT_GE(MigrateFrom(ListSourceNames(12)).size(), 4);
}

TEST_F(DrainAgentTest, MigrateFillsADestinationWhoseUsageShowsAnEarlierAttempt) {
  fleet_.AddRack(0, 1);
  fleet_.AddRack(1, 1, {.capacity_bytes = 8 * kMiB, .bandwidth_bytes_per_second = kMiB});
  const VmId first = fleet_.CreateVm("r0h0", 4 * kMiB).value();
  const VmId second = fleet_.CreateVm("r0h0", 4 * kMiB).value();
  fleet_.GetHost("r0h0").agent->MigrateVm({.vm = first}, [](const auto& /*summary*/) {});
  fleet_.RunFor(2s);
  ASSERT_EQ(fleet_.GetAttempts().size(), 1);
  EXPECT_EQ(fleet_.MigrateVm("r0h0", {.vm = second}).status(), absl::OkStatus());
  EXPECT_EQ(CountVms("r1h0"), 2);
}

TEST_F(DrainAgentTest, MigratePagesThroughTheFleet) {
  fleet_.AddRack(0, 300, {.capacity_bytes = kMiB});
  fleet_.AddRack(1, 2);
  const VmId vm = fleet_.CreateVm("r1h0", 2 * kMiB).value();

  EXPECT_EQ(fleet_.MigrateVm("r1h0", {.vm = vm}).value().destination(), "r1h1");
}

TEST_F(DrainAgentTest, MigrateNamesWhyItCannotStart) {
  fleet_.StartHost("a");
  fleet_.StartHost("small", {.capacity_bytes = kMiB});
  fleet_.StartHost("dead");
  fleet_.FenceHost("dead");
  const VmId vm = fleet_.CreateVm("a", 2 * kMiB).value();
  const auto migrate = [&](const std::string& to) { return fleet_.MigrateVm("a", {vm, to}); };

  EXPECT_THAT(std::string(migrate("").status().message()), HasSubstr("too little memory"));
  EXPECT_TRUE(absl::IsNotFound(migrate("unknown").status()));
  EXPECT_TRUE(absl::IsInvalidArgument(migrate("a/b").status()));
  EXPECT_TRUE(absl::IsFailedPrecondition(migrate("a").status()));
  EXPECT_TRUE(absl::IsFailedPrecondition(migrate("dead").status()));
  EXPECT_EQ(migrate("small").value().outcome(), v1::MIGRATION_OUTCOME_REFUSED);
  EXPECT_TRUE(absl::IsUnavailable(fleet_.MigrateVm("small", {.vm = vm}).status()));
}

TEST_F(DrainAgentTest, MigrateIsRetryableIfTheVmLeavesWhileItReadsTheDirectory) {
  fleet_.AddRack(0, 2);
  for (const char* destination : {"", "r0h1"}) {
    const VmId vm = fleet_.CreateVm("r0h0", kMiB).value();
    std::optional<absl::Status> status;
    fleet_.GetHost("r0h0").agent->MigrateVm(
        {vm, destination}, [&](const auto& summary) { status = summary.status(); });
    fleet_.RunFor(1us);
    ASSERT_EQ(status, std::nullopt);
    fleet_.GetHost("r0h0").vms.erase(vm);
    fleet_.RunFor(1s);

    EXPECT_TRUE(absl::IsUnavailable(status.value())) << *status;
  }
}

}  // namespace
}  // namespace cutover

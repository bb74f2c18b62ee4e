#include <fmt/format.h>

#include <set>

#include "drain/commands/drain_operation.h"
#include "drain/drain_fixture.h"
#include "drain/drain_snapshot.h"

namespace cutover {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using DrainClientTest = DrainFixture;

TEST_F(DrainClientTest, DryRunNamesMovesBlockersAndTimeAndWritesNothing) {
  fleet_.StartHost("a");
  fleet_.StartHost("b");
  fleet_.CreateVms("a", 2, 64 * kMiB);
  v1::DrainPlan plan = fleet_.Call(&DrainClient::PlanDrain, SelectHosts({"a"})).value();
  EXPECT_TRUE(plan.fits());
  EXPECT_EQ(plan.moves(1).destination(), "b");
  EXPECT_EQ(plan.estimated_ms(), 2000);

  for (const char* host : {"a", "b"}) ASSERT_TRUE(fleet_.CreateVm(host, kMiB, "db").ok());
  const Revision revision = fleet_.GetDatabase().GetRevision();
  plan = fleet_.Call(&DrainClient::PlanDrain, SelectHosts({"a"})).value();
  EXPECT_FALSE(plan.fits());
  EXPECT_THAT(plan.blockers(0).reason(), HasSubstr("anti-affinity group 'db'"));
  EXPECT_EQ(fleet_.GetDatabase().GetRevision(), revision);
}

TEST_F(DrainClientTest, DryRunCountsThePlansOfRunningDrains) {
  fleet_.AddRack(0, 2);
  fleet_.AddRack(1, 1, {.capacity_bytes = 3 * kGiB});
  for (const char* host : {"r0h0", "r0h1"}) fleet_.CreateVms(host, 2, kGiB);
  ASSERT_TRUE(fleet_.SetCordon({"r0h1"}, true).ok());
  settings_.set_max_in_flight(1);
  StartDrain(SelectHosts({"r0h0"}));
  fleet_.RunFor(1s);

  EXPECT_EQ(fleet_.Call(&DrainClient::PlanDrain, SelectHosts({"r0h1"}))->blockers_size(), 1);
}

TEST_F(DrainClientTest, RefusesBadRequestsAndCordonsNothing) {
  fleet_.StartHost("a");
  const auto start = [&](const v1::StartDrainRequest& request) {
    return fleet_.Call(&DrainClient::StartDrain, request).status();
  };
  v1::StartDrainRequest no_slots = SelectHosts({"a"});
  no_slots.mutable_settings()->set_max_in_flight(0);

  EXPECT_TRUE(absl::IsInvalidArgument(start({})));
  EXPECT_TRUE(absl::IsInvalidArgument(start(SelectHosts({"a", "../b"}))));
  EXPECT_TRUE(absl::IsInvalidArgument(start(no_slots)));
  EXPECT_TRUE(absl::IsNotFound(start(SelectHosts({"a", "b"}))));
  EXPECT_TRUE(absl::IsNotFound(start(SelectRack(7))));
  EXPECT_TRUE(absl::IsNotFound(fleet_.SetCordon({"a", "b"}, true)));
  EXPECT_TRUE(absl::IsInvalidArgument(fleet_.SetCordon({""}, true)));
  EXPECT_FALSE(fleet_.GetHost("a").agent->IsCordoned());
}

TEST_F(DrainClientTest, SameHostsJoinHoweverTheyAreNamed) {
  fleet_.AddRack(0, 2);
  fleet_.CreateVms("r0h0", 1, kMiB);
  const uint64_t id = StartDrain(SelectRack(0));

  const auto joined = fleet_.Call(&DrainClient::StartDrain, SelectHosts({"r0h1", "r0h0"}));
  EXPECT_EQ(joined->id(), id);
  EXPECT_TRUE(joined->was_joined());
}

TEST_F(DrainClientTest, ConcurrentStartsGetDistinctIdsAndDestinations) {
  fleet_.AddRack(0, 4);
  fleet_.AddRack(1, 4, {.capacity_bytes = 2 * kTiB});
  std::set<uint64_t> ids;
  for (int index = 0; index < 4; ++index) fleet_.CreateVms(fmt::format("r0h{}", index), 8, kGiB);
  for (int index = 0; index < 4; ++index) {
    fleet_.GetClient().StartDrain(SelectHosts({fmt::format("r0h{}", index)}),
                                  [&](const auto& reply) { ids.insert(reply.value().id()); });
  }
  fleet_.RunFor(1s);

  EXPECT_THAT(ids, ElementsAre(1, 2, 3, 4));
  for (int index = 0; index < 4; ++index) EXPECT_EQ(CountVms(fmt::format("r1h{}", index)), 4);
}

TEST_F(DrainClientTest, CancelLeavesSharedHostsToTheOtherDrain) {
  fleet_.AddRack(0, 4);
  for (const char* host : {"r0h0", "r0h1", "r0h2"}) fleet_.CreateVms(host, 1, kGiB);
  const uint64_t first_id = StartDrain(SelectHosts({"r0h0", "r0h1"}));
  const uint64_t second_id = StartDrain(SelectHosts({"r0h1", "r0h2"}));

  EXPECT_THAT(UpdateDrains(Update::ACTION_CANCEL, first_id), ElementsAre(first_id));
  EXPECT_EQ(WaitForDrain(second_id).state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_EQ(CountVms("r0h0"), 1);
  EXPECT_THAT(UpdateDrains(Update::ACTION_CANCEL), IsEmpty());
}

TEST_F(DrainClientTest, HostThatIsUncordonedCountsAsDrainedOnlyIfItWasSafe) {
  fleet_.AddRack(0, 2);
  fleet_.CreateVms("r0h1", 1, kGiB);
  const uint64_t id = StartDrain(SelectRack(0));
  fleet_.RunFor(1s);
  ASSERT_TRUE(fleet_.SetCordon({"r0h0", "r0h1"}, false).ok());

  const v1::DrainStatus status = WaitForDrain(id);
  EXPECT_EQ(status.state(), v1::DRAIN_STATE_CANCELLED);
  EXPECT_EQ(status.hosts(0).state(), v1::HOST_DRAIN_STATE_DRAINED);
  EXPECT_FALSE(status.hosts(0).safe_to_reboot());
  EXPECT_EQ(status.hosts(1).state(), v1::HOST_DRAIN_STATE_CANCELLED);
}

TEST_F(DrainClientTest, DrainLargerThanOneTransactionStartsAndCancels) {
  fleet_.AddRack(0, 300);
  fleet_.CreateVms("r0h299", 1, kMiB);
  const uint64_t id = StartDrain(SelectRack(0));
  fleet_.RunFor(100ms);
  for (const auto& [name, host] : fleet_.GetHosts()) EXPECT_TRUE(host->agent->IsCordoned());

  UpdateDrains(Update::ACTION_CANCEL);
  EXPECT_EQ(GetStatus(id).state(), v1::DRAIN_STATE_CANCELLED);
  EXPECT_FALSE(fleet_.GetHost("r0h299").agent->IsDraining());
}

TEST_F(DrainClientTest, FailsWithUnavailableWhileTheDirectoryIsDown) {
  fleet_.StartHost("a");
  fleet_.SetDirectoryFault(MemoryStore::Fault::kLoseRequests);

  EXPECT_TRUE(absl::IsUnavailable(fleet_.Call(&DrainClient::StartDrain, SelectRack(0)).status()));
}

TEST_F(DrainClientTest, OldDrainsAreDeletedAndIdsAreNotReused) {
  fleet_.StartHost("a");
  for (uint64_t expected_id = 1; expected_id <= 20; ++expected_id) {
    ASSERT_EQ(StartDrain(SelectRack(0)), expected_id);
    ASSERT_TRUE(fleet_.SetCordon({"a"}, false).ok());
  }

  EXPECT_FALSE(fleet_.GetDatabase().Get(GetDrainKey(3)));
  EXPECT_TRUE(fleet_.GetDatabase().Get(GetDrainKey(4)));
  EXPECT_FALSE(fleet_.GetDatabase().Get(GetManifestPrefix(3) + "a/1"));
  EXPECT_TRUE(fleet_.GetDatabase().Get(GetManifestPrefix(4) + "a/1"));
}

TEST_F(DrainClientTest, UpdateWaitsForASilentHostUnlessItIsDrainedOrFenced) {
  fleet_.AddRack(0, 2);
  fleet_.CreateVms("r0h1", 1, kMiB);
  const uint64_t id = StartDrain(SelectRack(0));
  fleet_.RunFor(1s);
  fleet_.KillHost("r0h0");
  EXPECT_THAT(UpdateDrains(Update::ACTION_RESUME), ElementsAre(id));

  fleet_.KillHost("r0h1");
  for (const auto action : {Update::ACTION_PAUSE, Update::ACTION_CANCEL, Update::ACTION_CANCEL}) {
    Update request;
    request.set_action(action);
    EXPECT_TRUE(IsUnconfirmed(fleet_.Call(&DrainClient::UpdateDrains, request).status()));
    EXPECT_EQ(GetStatus(id).hosts(1).state(), v1::HOST_DRAIN_STATE_PENDING);
  }
  fleet_.FenceHost("r0h1");
  EXPECT_THAT(UpdateDrains(Update::ACTION_CANCEL), IsEmpty());
}

TEST_F(DrainClientTest, DrainThatVersion040StartedReportsTheLossOfARestartedHost) {
  records::HostRecord host;
  host.set_format_version(kRecordFormatVersion);
  *host.mutable_ref() = HostRef::Create("a", 900, "a:1").ToProto();
  host.set_registration_unix_ms(1);
  records::VmRecord vm;
  vm.set_format_version(kRecordFormatVersion);
  vm.mutable_spec()->set_id(7);
  vm.set_state(records::VmRecord::SETTLED);
  *vm.mutable_owner() = HostRef::Create("a", 100, "a:1").ToProto();
  records::DrainRecord drain;
  drain.set_format_version(kRecordFormatVersion);
  drain.set_id(1);
  drain.add_members()->set_host("a");
  drain.mutable_members(0)->set_final_state(v1::HOST_DRAIN_STATE_DRAINED);
  const std::vector puts = {StoreOperation::Put(GetHostKey("a"), EncodeHost({host})),
                            StoreOperation::Put(GetVmKey(VmId{7}), vm.SerializeAsString()),
                            StoreOperation::Put(GetDrainKey(1), drain.SerializeAsString())};
  ASSERT_TRUE(fleet_.GetDatabase().Execute({.on_success = puts}).ok());

  EXPECT_EQ(GetStatus(1).lost_vms_size(), 1);
}

TEST_F(DrainClientTest, RebootOfADrainedHostKeepsItsCountOfMovedVms) {
  fleet_.AddRack(0, 2);
  fleet_.CreateVms("r0h0", 3, kMiB);
  const uint64_t id = WaitForDrain(StartDrain(SelectHosts({"r0h0"}))).id();
  fleet_.StartHost("r0h0");

  EXPECT_EQ(GetStatus(id).progress().moved_vm_count(), 3);
}

TEST_F(DrainClientTest, RollingPatchMovesOnlyTheFirstRackTwice) {
  for (uint32_t rack = 0; rack < 4; ++rack) {
    fleet_.AddRack(rack, 3);
    for (int index = 0; index < 3; ++index) {
      fleet_.CreateVms(fmt::format("r{}h{}", rack, index), 6, kMiB);
    }
  }
  for (uint32_t rack = 0; rack < 4; ++rack) {
    const v1::DrainStatus status = WaitForDrain(StartDrain(SelectRack(rack)));
    for (const v1::HostDrainStatus& host : status.hosts()) {
      fleet_.StartHost(host.name(), {.rack = rack});
      ASSERT_TRUE(fleet_.SetCordon({host.name()}, false).ok());
    }
  }

  EXPECT_EQ(fleet_.GetHistory().size(), (4 + 1) * 18);
}

TEST_F(DrainClientTest, PrefersHostWithNewerVersion) {
  fleet_.StartHost("source", {.version = "1.9"});
  fleet_.StartHost("empty", {.version = "1.9"});
  fleet_.StartHost("patched", {.version = "1.10"});
  for (const char* host : {"source", "patched"}) fleet_.CreateVms(host, 3, kMiB);
  WaitForDrain(StartDrain(SelectHosts({"source"})));

  EXPECT_EQ(CountVms("patched"), 6);
}

class PatchedHostTest : public DrainFixture {
 protected:
  // Each of the eight hosts of rack 0 needs 1 s for its VMs.
  PatchedHostTest() {
    fleet_.AddRack(0, 8);
    fleet_.AddRack(1, 12);
    fleet_.StartHost("patched", {.rack = 2, .version = "2.0"});
    for (int index = 0; index < 8; ++index)
      fleet_.CreateVms(fmt::format("r0h{}", index), 8, 8 * kMiB);
  }
};

TEST_F(PatchedHostTest, MinimizeMovesFillsItsLinkToFourTimesTheFloor) {
  v1::StartDrainRequest request = SelectRack(0);
  EXPECT_EQ(fleet_.Call(&DrainClient::PlanDrain, request).value().estimated_ms(), 1000);
  request.set_minimize_moves(true);
  EXPECT_EQ(fleet_.Call(&DrainClient::PlanDrain, request).value().estimated_ms(), 4000);

  WaitForDrain(StartDrain(request));
  EXPECT_EQ(CountVms("patched"), 32);
}

TEST_F(PatchedHostTest, ConcurrentDrainsDoNotShareItsLink) {
  for (int index = 0; index < 8; ++index) StartDrain(SelectHosts({fmt::format("r0h{}", index)}));
  fleet_.RunFor(60s);

  EXPECT_EQ(CountVms("patched"), 8);
}

TEST_F(PatchedHostTest, SourcesWhoseDestinationsDiedPreferIdleLinks) {
  for (int index = 0; index < 4; ++index) fleet_.KillHost(fmt::format("r1h{}", index));

  EXPECT_EQ(WaitForDrain(StartDrain(SelectRack(0))).state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_LT(CountVms("patched"), 16);
}

}  // namespace
}  // namespace cutover

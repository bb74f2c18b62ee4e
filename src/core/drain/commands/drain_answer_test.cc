// What drain commands answer after a late request, a restore or a signal to stop.
#include <gtest/gtest-spi.h>

#include "drain/drain_fixture.h"
#include "drain/drain_snapshot.h"

namespace cutover {
namespace {

class DrainAnswerTest : public DrainFixture {
 protected:
  DrainAnswerTest() { fleet_.AddRack(0, 2); }

  // A request that a client sends now, and that arrives later.
  template <typename Request>
  Request Issue(Request request) {
    request.set_request_id(++last_request_id_);
    request.set_issue_revision(fleet_.GetDatabase().GetRevision());
    return request;
  }

  // Returns a backup of the drained host r0h0, which has a VM again since.
  MemoryDatabase::Backup PatchHostAfterBackup() {
    GetStatus(WaitForDrain(StartDrain(SelectHosts({"r0h0"}))).id());
    MemoryDatabase::Backup backup = fleet_.GetDatabase().CreateBackup();
    EXPECT_TRUE(fleet_.SetCordon({"r0h0"}, false).ok());
    fleet_.CreateVms("r0h0", 1, kGiB);
    return backup;
  }

  // Starts a command through a client that dies once it has written the directive of r1h0.
  template <typename Request, typename Reply>
  void InterruptCommand(void (DrainClient::*method)(const Request&, DrainClient::Callback<Reply>),
                        const Request& request) {
    const auto get_revision = [&] {
      return fleet_.GetDatabase().Get(GetDirectiveKey("r1h0")).value_or(KeyValue()).revision;
    };
    const Revision revision = get_revision();
    TimerQueue& timers = fleet_.GetHost("r0h0").client.GetTimers();
    MemoryStore store(fleet_.GetDatabase(), timers, 100ms);
    StoreClient store_client(store, timers, 1);
    const auto client =
        DrainClient::Create({timers, store_client, [this] { return fleet_.GetUnixMs(); }}, 10s);
    (*client.*method)(request, [](const auto& /*reply*/) {});
    ASSERT_TRUE(fleet_.RunUntil([&] { return get_revision() != revision; }));
  }

  // A command for the hosts of that rack then takes two transactions.
  void AddRackWithLargeDirectives() {
    fleet_.AddRack(1, 200);
    records::HostDirective directive;
    directive.set_format_version(kRecordFormatVersion);
    records::HostDirective::GetReflection()
        ->MutableUnknownFields(&directive)
        ->AddLengthDelimited(1000, std::string(kMaxTransactionBytes / 128, ' '));
    for (int index = 0; index < 200; ++index) {
      const auto put = StoreOperation::Put(GetDirectiveKey("r1h" + std::to_string(index)),
                                           directive.SerializeAsString());
      ASSERT_TRUE(fleet_.GetDatabase().Execute({.on_success = {put}}).ok());
    }
  }

  DrainAgent& GetAgent() { return *fleet_.GetHost("r0h0").agent; }

  uint64_t last_request_id_ = 0;
};

TEST_F(DrainAnswerTest, LateUncordonDoesNotUndoALaterDrain) {
  const auto uncordon = Issue(CreateCordonRequest({"r0h0"}, false));
  WaitForDrain(StartDrain(SelectHosts({"r0h0"})));

  EXPECT_TRUE(absl::IsOutOfRange(fleet_.Call(&DrainClient::SetCordon, uncordon).status()));
  EXPECT_TRUE(GetAgent().IsSafeToReboot());
}

TEST_F(DrainAnswerTest, LateUncordonDoesNotUndoALaterCordonThatChangedNothing) {
  ASSERT_TRUE(fleet_.SetCordon({"r0h0"}, true).ok());
  const auto uncordon = Issue(CreateCordonRequest({"r0h0"}, false));
  ASSERT_TRUE(fleet_.SetCordon({"r0h0"}, true).ok());

  EXPECT_TRUE(absl::IsOutOfRange(fleet_.Call(&DrainClient::SetCordon, uncordon).status()));
  EXPECT_TRUE(GetAgent().IsCordoned());
}

TEST_F(DrainAnswerTest, LateCancelDoesNotEndALaterDrain) {
  fleet_.CreateVms("r0h0", 1, kGiB);
  Update cancel;
  cancel.set_action(Update::ACTION_CANCEL);
  cancel = Issue(cancel);
  const uint64_t id = StartDrain(SelectHosts({"r0h0"}));

  EXPECT_TRUE(absl::IsOutOfRange(fleet_.Call(&DrainClient::UpdateDrains, cancel).status()));
  EXPECT_EQ(WaitForDrain(id).state(), v1::DRAIN_STATE_COMPLETED);
}

TEST_F(DrainAnswerTest, LateDrainDoesNotStartAfterACancelThatFoundNone) {
  for (const auto action : {Update::ACTION_CANCEL, Update::ACTION_PAUSE}) {
    const auto start = Issue(SelectHosts({"r0h0"}));
    UpdateDrains(action);

    EXPECT_TRUE(absl::IsOutOfRange(fleet_.Call(&DrainClient::StartDrain, start).status()));
    EXPECT_FALSE(GetAgent().IsCordoned());
  }
  EXPECT_TRUE(fleet_.Call(&DrainClient::StartDrain, Issue(SelectHosts({"r0h0"}))).ok());
}

TEST_F(DrainAnswerTest, FencedHostRecordsNoCommand) {
  FakeFleet::Host& host = fleet_.GetHost("r0h1");
  const auto client = DrainClient::Create({.timers = host.client.GetTimers(),
                                           .store = host.client,
                                           .get_unix_ms = [this] { return fleet_.GetUnixMs(); },
                                           .requester = HostRef::FromProto(host.record.ref())},
                                          3s);
  fleet_.FenceHost("r0h1");
  absl::Status status;
  client->SetCordon(CreateCordonRequest({"r0h0"}, true),
                    [&](const auto& reply) { status = reply.status(); });
  fleet_.RunFor(10s);

  EXPECT_TRUE(absl::IsUnavailable(status));
  EXPECT_FALSE(GetAgent().IsCordoned());
}

TEST_F(DrainAnswerTest, UncordonThatIsRefusedHalfwayGivesNoDefiniteError) {
  AddRackWithLargeDirectives();
  std::vector<std::string> names;
  for (int index = 0; index < 200; ++index) names.push_back("r1h" + std::to_string(index));
  ASSERT_TRUE(fleet_.SetCordon(names, true).ok());
  names.emplace_back("r2h0");
  fleet_.AddRack(2, 1);
  const auto uncordon = Issue(CreateCordonRequest(names, false));
  InterruptCommand(&DrainClient::SetCordon, uncordon);
  fleet_.KillHost("r2h0");
  fleet_.FenceHost("r2h0");
  v1::RemoveHostsRequest removal;
  removal.add_hosts("r2h0");
  ASSERT_TRUE(fleet_.Call(&DrainClient::RemoveHosts, removal).ok());

  const absl::Status status = fleet_.Call(&DrainClient::SetCordon, uncordon).status();
  EXPECT_TRUE(absl::IsAborted(status)) << status;
  EXPECT_FALSE(fleet_.GetHost("r1h0").agent->IsCordoned());
  EXPECT_TRUE(fleet_.GetHost("r1h99").agent->IsCordoned());
}

TEST_F(DrainAnswerTest, InterruptedCommandsForManyHostsAreAtomic) {
  constexpr int kHostCount = 400;
  fleet_.AddRack(1, kHostCount);
  std::vector<std::string> names(kHostCount);
  for (size_t index = 0; index < names.size(); ++index)
    names[index] = "r1h" + std::to_string(index);
  const auto count_hosts = [&](bool (DrainAgent::*is_counted)() const) {
    fleet_.RunFor(1s);
    return std::ranges::count_if(
        names, [&](const auto& name) { return (*fleet_.GetHost(name).agent.*is_counted)(); });
  };
  InterruptCommand(&DrainClient::SetCordon, Issue(CreateCordonRequest(names, true)));
  EXPECT_EQ(count_hosts(&DrainAgent::IsCordoned), kHostCount);
  InterruptCommand(&DrainClient::SetCordon, Issue(CreateCordonRequest(names, false)));
  EXPECT_EQ(count_hosts(&DrainAgent::IsCordoned), 0);
  InterruptCommand(&DrainClient::StartDrain, Issue(SelectRack(1)));
  EXPECT_EQ(count_hosts(&DrainAgent::IsSafeToReboot), kHostCount);
}

// An open bug: a command over kMaxTransactionBytes takes several transactions.
TEST_F(DrainAnswerTest, InterruptedCordonOverOneTransactionIsNotAtomic) {
  AddRackWithLargeDirectives();
  std::vector<std::string> names(200);
  for (size_t index = 0; index < names.size(); ++index)
    names[index] = "r1h" + std::to_string(index);
  const auto count_cordons = [&] {
    fleet_.RunFor(5s);
    return std::ranges::count_if(
        names, [&](const auto& name) { return fleet_.GetHost(name).agent->IsCordoned(); });
  };
  InterruptCommand(&DrainClient::SetCordon, Issue(CreateCordonRequest(names, true)));
  const int64_t cordon_count = count_cordons();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cordon_count == 0 || cordon_count == 200), "cordon_count");

  ASSERT_TRUE(fleet_.SetCordon(names, true).ok());
  EXPECT_EQ(count_cordons(), 200);
}

TEST_F(DrainAnswerTest, PauseDoesNotSucceedForAPartOfADrain) {
  AddRackWithLargeDirectives();
  fleet_.CreateVms("r1h99", 1, kGiB);
  InterruptCommand(&DrainClient::StartDrain, Issue(SelectRack(1)));
  Update pause;
  pause.set_action(Update::ACTION_PAUSE);
  EXPECT_TRUE(absl::IsUnavailable(fleet_.Call(&DrainClient::UpdateDrains, pause).status()));
  EXPECT_THAT(GetStatus(1).hosts(199).detail(), testing::HasSubstr("interrupted"));

  ASSERT_EQ(StartDrain(SelectRack(1)), 1);
  UpdateDrains(Update::ACTION_PAUSE);
  EXPECT_EQ(GetStatus(1).state(), v1::DRAIN_STATE_PAUSED);
}

TEST_F(DrainAnswerTest, CommandsForOtherHostsDoNotSupersedeACommand) {
  const auto cordon = Issue(CreateCordonRequest({"r0h0"}, true));
  ASSERT_TRUE(fleet_.SetCordon({"r0h1"}, true).ok());

  EXPECT_TRUE(fleet_.Call(&DrainClient::SetCordon, cordon).ok());
}

TEST_F(DrainAnswerTest, CompletedDrainOfABackupDoesNotCoverALaterVm) {
  fleet_.GetDatabase().Restore(PatchHostAfterBackup());
  fleet_.RunFor(3s);
  const uint64_t id = StartDrain(SelectHosts({"r0h0"}));

  EXPECT_EQ(GetStatus(id).state(), v1::DRAIN_STATE_RUNNING);
  WaitForDrain(id);
  EXPECT_EQ(GetStatus(id).progress().moved_vm_count(), 1);
}

TEST_F(DrainAnswerTest, HostsRestoreTheirDirectives) {
  const MemoryDatabase::Backup backup = PatchHostAfterBackup();
  WaitForDrain(StartDrain(SelectHosts({"r0h1"})));
  fleet_.GetDatabase().Restore(backup);
  fleet_.RunFor(60s);

  EXPECT_EQ(CountVms("r0h0"), 1);
  EXPECT_FALSE(GetAgent().IsCordoned());
  EXPECT_TRUE(fleet_.GetHost("r0h1").agent->IsSafeToReboot());
  EXPECT_TRUE(fleet_.StartHost("r0h1").agent->IsCordoned());
  EXPECT_EQ(GetStatus(1).hosts(0).state(), v1::HOST_DRAIN_STATE_DRAINED);
  EXPECT_FALSE(GetStatus(1).hosts(0).safe_to_reboot());
}

TEST_F(DrainAnswerTest, HostLeavesADrainThatARestoreHasErased) {
  fleet_.CreateVms("r0h0", 1, 8 * kGiB);
  const MemoryDatabase::Backup backup = fleet_.GetDatabase().CreateBackup();
  const uint64_t id = StartDrain(SelectHosts({"r0h0"}));
  fleet_.RunFor(1s);
  fleet_.GetDatabase().Restore(backup);
  fleet_.RunFor(5s);

  EXPECT_TRUE(GetAgent().IsCordoned());
  EXPECT_FALSE(GetAgent().IsDraining());
  ASSERT_EQ(StartDrain(SelectHosts({"r0h0"})), id);
  EXPECT_EQ(WaitForDrain(id).progress().moved_vm_count(), 1);
}

TEST_F(DrainAnswerTest, PauseSurvivesARestore) {
  fleet_.CreateVms("r0h0", 1, kGiB);
  const uint64_t id = StartDrain(SelectHosts({"r0h0"}));
  const MemoryDatabase::Backup backup = fleet_.GetDatabase().CreateBackup();
  UpdateDrains(Update::ACTION_PAUSE, id);
  fleet_.GetDatabase().Restore(backup);
  fleet_.RunFor(60s);

  EXPECT_EQ(GetStatus(id).state(), v1::DRAIN_STATE_PAUSED);
  EXPECT_EQ(CountVms("r0h0"), 1);
}

TEST_F(DrainAnswerTest, ReportInABackupDoesNotAnswerForAHostThatIsCutOff) {
  const MemoryDatabase::Backup backup = PatchHostAfterBackup();
  fleet_.GetHost("r0h0").store.SetFault(MemoryStore::Fault::kLoseRequests);
  fleet_.GetDatabase().Restore(backup);

  const v1::DrainStatus status = GetStatus(StartDrain(SelectHosts({"r0h0"})));
  EXPECT_EQ(status.state(), v1::DRAIN_STATE_RUNNING);
  EXPECT_FALSE(status.hosts(0).safe_to_reboot());
}

TEST_F(DrainAnswerTest, ReportOfAnIncarnationThatTheBackupLacksOverridesTheBackup) {
  const uint64_t id = WaitForDrain(StartDrain(SelectHosts({"r0h0"}))).id();
  GetStatus(id);
  fleet_.FenceHost("r0h0");
  const MemoryDatabase::Backup backup = fleet_.GetDatabase().CreateBackup();
  fleet_.StartHost("r0h0");
  ASSERT_TRUE(fleet_.SetCordon({"r0h0"}, false).ok());
  fleet_.CreateVms("r0h0", 1, kGiB);
  const KeyValue usage = fleet_.GetDatabase().Get(GetUsageKey("r0h0")).value();
  fleet_.GetDatabase().Restore(backup);
  const auto put = StoreOperation::Put(usage.key, usage.value);
  ASSERT_TRUE(fleet_.GetDatabase().Execute({.on_success = {put}}).ok());

  const v1::DrainStatus status = GetStatus(StartDrain(SelectHosts({"r0h0"})));
  EXPECT_EQ(status.state(), v1::DRAIN_STATE_RUNNING);
  EXPECT_FALSE(status.hosts(0).safe_to_reboot());
}

TEST_F(DrainAnswerTest, StoppingHostExceedsACapThatWouldOutlastItsShutdown) {
  fleet_.CreateVms("r0h0", 1, kGiB);
  settings_.set_bandwidth_bytes_per_second(64 * kKiB);
  StartDrain(SelectHosts({"r0h0"}));
  fleet_.RunFor(1s);
  GetAgent().BeginShutdown();

  EXPECT_TRUE(fleet_.RunUntil([&] { return CountVms("r0h0") == 0; }, 1200s));
}

TEST_F(DrainAnswerTest, HostThatStopsDuringAnOutageWaitsForItsDrainAfterIt) {
  fleet_.CreateVms("r0h0", 2, kMiB);
  fleet_.SetDirectoryFault(MemoryStore::Fault::kLoseRequests);
  GetAgent().BeginShutdown();
  fleet_.RunFor(30s);
  fleet_.SetDirectoryFault(MemoryStore::Fault::kNone);
  fleet_.RunUntil([&] { return fleet_.GetHost("r0h0").client.IsAvailable(); });
  fleet_.RunFor(2s);

  EXPECT_EQ(WaitForDrain(StartDrain(SelectHosts({"r0h0"}))).progress().moved_vm_count(), 2);
}

TEST_F(DrainAnswerTest, RepeatedDrainNamesADrainedHostThatIsOffUntilItReturns) {
  const uint64_t id = WaitForDrain(StartDrain(SelectRack(0))).id();
  fleet_.RunFor(60s);
  fleet_.KillHost("r0h0");
  ASSERT_EQ(StartDrain(SelectRack(0)), id);
  EXPECT_EQ(GetStatus(id).hosts(0).state(), v1::HOST_DRAIN_STATE_PENDING);
  fleet_.RunFor(11s);
  EXPECT_EQ(GetStatus(id).hosts(0).state(), v1::HOST_DRAIN_STATE_UNREACHABLE);
  EXPECT_THAT(GetStatus(id).hosts(0).detail(), testing::HasSubstr("was drained"));

  fleet_.StartHost("r0h0");
  EXPECT_EQ(GetStatus(id).state(), v1::DRAIN_STATE_COMPLETED);
}

TEST_F(DrainAnswerTest, StoppingHostEmptiesItselfAfterARestoreHasErasedItsDrain) {
  fleet_.CreateVms("r0h0", 2, 64 * kMiB);
  const MemoryDatabase::Backup backup = fleet_.GetDatabase().CreateBackup();
  GetAgent().BeginShutdown();
  StartDrain(SelectHosts({"r0h0"}));
  fleet_.RunFor(500ms);
  fleet_.GetDatabase().Restore(backup);
  fleet_.RunFor(100ms);

  EXPECT_FALSE(GetAgent().IsShutdownRecorded());
  EXPECT_FALSE(fleet_.CreateVm("r0h0", kMiB).ok());
  EXPECT_TRUE(fleet_.RunUntil([&] { return CountVms("r0h0") == 0; }));
}

TEST_F(DrainAnswerTest, LastHostRecordsTheResult) {
  fleet_.AddRack(1, 40);
  fleet_.CreateVms("r1h7", 1, 64 * kMiB);
  const uint64_t id = StartDrain(SelectRack(1));
  fleet_.RunFor(10s);

  records::DrainRecord record;
  ASSERT_TRUE(record.ParseFromString(fleet_.GetDatabase().Get(GetDrainKey(id)).value().value));
  EXPECT_EQ(record.result().state(), v1::DRAIN_STATE_COMPLETED);
}

TEST_F(DrainAnswerTest, RequirePeersAppliesToAttemptsInFlight) {
  fleet_.CreateVms("r0h0", 1, kGiB);
  const uint64_t id = StartDrain(SelectHosts({"r0h0"}));
  fleet_.RunFor(1s);
  settings_.set_require_peers(true);
  UpdateDrains(Update::ACTION_UNSPECIFIED, id, settings_);
  fleet_.RunFor(1s);

  ASSERT_EQ(fleet_.GetAttempts().size(), 1);
  EXPECT_TRUE(fleet_.GetAttempts().front().request.require_peers);
}

TEST_F(DrainAnswerTest, StatusShowsTheSettingsOfAHostThatHasWork) {
  fleet_.AddRack(1, 1);
  fleet_.CreateVms("r0h1", 1, 8 * kGiB);
  settings_.set_deadline_unix_ms(fleet_.GetUnixMs() + 30'000);
  WaitForDrain(StartDrain(SelectHosts({"r0h0"})));
  settings_.Clear();
  const uint64_t id = StartDrain(SelectRack(0));
  fleet_.RunFor(10s);

  EXPECT_EQ(GetStatus(id).settings().deadline_unix_ms(), 0);
  EXPECT_FALSE(GetStatus(id).will_miss_deadline());
}

TEST_F(DrainAnswerTest, RemovalCompletesOneThatWasInterrupted) {
  v1::RemoveHostsRequest request;
  for (const char* host : {"r0h0", "r0h1"}) {
    fleet_.FenceHost(host);
    request.add_hosts(host);
    EXPECT_EQ(fleet_.Call(&DrainClient::RemoveHosts, request).status(), absl::OkStatus());
  }
}

TEST_F(DrainAnswerTest, DrainThatEndedLastIsRetained) {
  const uint64_t long_id = StartDrain(SelectHosts({"r0h0"}));
  for (int index = 0; index < 17; ++index) {
    StartDrain(SelectHosts({"r0h1"}));
    ASSERT_TRUE(fleet_.SetCordon({"r0h1"}, false).ok());
  }
  ASSERT_TRUE(fleet_.SetCordon({"r0h0"}, false).ok());
  StartDrain(SelectHosts({"r0h1"}));

  EXPECT_TRUE(fleet_.GetDatabase().Get(GetDrainKey(long_id)));
}

}  // namespace
}  // namespace cutover

#include <fmt/format.h>

#include <array>
#include <map>

#include "drain/drain_fixture.h"

namespace cutover {
namespace {

using testing::HasSubstr;
constexpr auto kCompleted = v1::MIGRATION_OUTCOME_COMPLETED;

// All durations are on the fleet's virtual clock.
class EvacuatorTest : public DrainFixture {
 protected:
  // Starts a drain of r0h0, whose 40 VMs need 10 s of its link, with `spare_count` other hosts.
  uint64_t StartLongDrain(int spare_count) {
    fleet_.AddRack(0, 1 + spare_count);
    fleet_.CreateVms("r0h0", 40, 16 * kMiB);
    const uint64_t id = StartDrain(SelectHosts({"r0h0"}));
    fleet_.RunFor(1100ms);
    return id;
  }

  std::string GetFirstDestination() { return fleet_.GetAttempts().front().destination.name; }
};

TEST_F(EvacuatorTest, RackStartsBeforeItsFirstCutAndFinishesNearTheLinkFloor) {
  fleet_.AddRack(0, 40);
  fleet_.AddRack(1, 40);
  for (int index = 0; index < 40; ++index) {
    fleet_.CreateVms(fmt::format("r0h{}", index), 40, 4 * kMiB);
  }
  settings_.set_max_in_flight(40);
  const TimePoint start_time = fleet_.Now();
  const uint64_t id = StartDrain(SelectRack(0));

  EXPECT_TRUE(fleet_.RunUntil([&] { return fleet_.GetAttempts().size() == 1600; }, 70ms));
  EXPECT_TRUE(fleet_.GetHistory().empty());
  EXPECT_EQ(WaitForDrain(id).progress().moved_vm_count(), 1600);
  EXPECT_LT(fleet_.Now() - start_time, 2610ms);
  for (int index = 0; index < 40; ++index) EXPECT_EQ(CountVms(fmt::format("r1h{}", index)), 40);
}

TEST_F(EvacuatorTest, SourcesStartOneAfterAnother) {
  fleet_.AddRack(0, 5);
  fleet_.AddRack(1, 5);
  // r0h0 is empty and takes no turn.
  for (int index = 1; index < 5; ++index) {
    fleet_.CreateVms(fmt::format("r0h{}", index), 40, 64 * kMiB);
  }
  settings_.set_max_in_flight(1);
  const uint64_t id = StartDrain(SelectRack(0));
  fleet_.RunFor(25ms);
  EXPECT_THAT(GetStatus(id).hosts(4).vms(0).wait_detail(), HasSubstr("one after another"));
  for (size_t source_count = 1; source_count <= 4; ++source_count) {
    EXPECT_EQ(fleet_.GetAttempts().size(), source_count);
    fleet_.RunFor(50ms);
  }
}

TEST_F(EvacuatorTest, VmsOfOneSizeWithCommonPeersMoveConsecutively) {
  fleet_.AddRack(0, 2);
  std::vector<VmId> vms;
  for (int index = 0; index < 4; ++index) vms.push_back(fleet_.CreateVm("r0h0", kMiB).value());
  std::ranges::sort(vms);
  vms.push_back(fleet_.CreateVm("r0h0", 2 * kMiB).value());
  for (size_t index = 0; index < vms.size(); ++index) {
    fleet_.GetHost("r0h0").peer_traffic[vms[index]] = {{HostId{index % 2}, 100}};
  }
  settings_.set_max_in_flight(1);
  WaitForDrain(StartDrain(SelectHosts({"r0h0"})));

  std::vector<VmId> moved_vms;
  for (const auto& summary : fleet_.GetHistory()) moved_vms.push_back(VmId{summary.vm_id()});
  EXPECT_THAT(moved_vms, testing::ElementsAre(vms[4], vms[0], vms[2], vms[1], vms[3]));
}

TEST_F(EvacuatorTest, ReportsWaitReasonsAndTimeLeft) {
  const v1::DrainStatus status = GetStatus(StartLongDrain(1));

  const auto& vms = status.hosts(0).vms();
  EXPECT_EQ(std::ranges::count(vms, v1::WAIT_REASON_MIGRATING, &v1::VmDrainStatus::wait_reason), 4);
  EXPECT_EQ(vms.rbegin()->wait_reason(), v1::WAIT_REASON_QUEUED);
  EXPECT_NEAR(status.progress().estimated_remaining_ms(), 9000, 500);
}

TEST_F(EvacuatorTest, LateCopyOfAPauseDoesNotUndoTheResume) {
  const uint64_t id = StartLongDrain(1);
  Update pause;
  pause.set_action(Update::ACTION_PAUSE);
  pause.set_request_id(7);
  ASSERT_TRUE(fleet_.Call(&DrainClient::UpdateDrains, pause).ok());
  UpdateDrains(Update::ACTION_RESUME);
  EXPECT_EQ(fleet_.Call(&DrainClient::UpdateDrains, pause).value().ids(0), id);
  EXPECT_EQ(WaitForDrain(id).state(), v1::DRAIN_STATE_COMPLETED);
}

TEST_F(EvacuatorTest, LateCopyOfACancelSparesTheNextDrain) {
  const uint64_t first_id = StartLongDrain(1);
  Update cancel;
  cancel.set_action(Update::ACTION_CANCEL);
  cancel.set_request_id(7);
  ASSERT_TRUE(fleet_.Call(&DrainClient::UpdateDrains, cancel).ok());
  const uint64_t id = StartDrain(SelectHosts({"r0h0"}));
  EXPECT_EQ(fleet_.Call(&DrainClient::UpdateDrains, cancel).value().ids(0), first_id);
  EXPECT_EQ(WaitForDrain(id).state(), v1::DRAIN_STATE_COMPLETED);
}

TEST_F(EvacuatorTest, PauseHoldsAttemptsAndResumeFinishesThem) {
  const uint64_t id = StartLongDrain(1);
  UpdateDrains(Update::ACTION_PAUSE);
  const size_t vm_count = CountVms("r0h0");
  fleet_.RunFor(60s);
  EXPECT_EQ(CountVms("r0h0"), vm_count);
  EXPECT_EQ(GetStatus(id).state(), v1::DRAIN_STATE_PAUSED);
  const VmId vm = fleet_.GetHost("r0h0").vms.rbegin()->first;
  EXPECT_TRUE(absl::IsFailedPrecondition(fleet_.MigrateVm("r0h0", {.vm = vm}).status()));

  UpdateDrains(Update::ACTION_RESUME);
  EXPECT_EQ(WaitForDrain(id).state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_EQ(fleet_.GetHistory().size(), 40);
}

TEST_F(EvacuatorTest, UnconfirmedUpdateOrJoinLeavesTheDrainPaused) {
  const uint64_t id = StartLongDrain(1);
  UpdateDrains(Update::ACTION_PAUSE);
  fleet_.KillHost("r0h0");
  Update update;
  update.mutable_settings()->set_max_in_flight(2);
  EXPECT_FALSE(fleet_.Call(&DrainClient::UpdateDrains, update).ok());
  EXPECT_EQ(GetStatus(id).state(), v1::DRAIN_STATE_PAUSED);
  EXPECT_EQ(StartDrain(SelectHosts({"r0h0"})), id);
  EXPECT_EQ(GetStatus(id).state(), v1::DRAIN_STATE_PAUSED);
}

TEST_F(EvacuatorTest, VmThatMigrateMovesStaysInTheDrainsTotal) {
  fleet_.AddRack(0, 2);
  fleet_.CreateVms("r0h0", 1, kGiB);
  fleet_.CreateVms("r0h0", 1, 16 * kMiB);
  settings_.set_max_in_flight(1);
  const uint64_t id = StartDrain(SelectHosts({"r0h0"}));
  fleet_.RunFor(1100ms);
  const VmId vm = fleet_.GetHost("r0h0").vms.rbegin()->first;
  ASSERT_EQ(fleet_.MigrateVm("r0h0", {.vm = vm}).value().outcome(),
            v1::MIGRATION_OUTCOME_COMPLETED);
  const v1::DrainProgress progress = WaitForDrain(id).progress();
  EXPECT_EQ(progress.moved_vm_count(), 2);
  EXPECT_EQ(progress.moved_bytes(), kGiB + 16 * kMiB);
}

TEST_F(EvacuatorTest, CancelledDrainKeepsTheCordonAndCanStartAgain) {
  const uint64_t id = StartLongDrain(1);
  UpdateDrains(Update::ACTION_PAUSE);
  UpdateDrains(Update::ACTION_CANCEL);
  fleet_.RunFor(20ms);
  EXPECT_TRUE(fleet_.GetAttempts().empty());
  EXPECT_FALSE(fleet_.GetHost("r0h0").is_suspended);
  EXPECT_TRUE(fleet_.GetHost("r0h0").agent->IsCordoned());

  EXPECT_EQ(WaitForDrain(StartDrain(SelectHosts({"r0h0"}))).state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_EQ(GetStatus(id).state(), v1::DRAIN_STATE_CANCELLED);
}

TEST_F(EvacuatorTest, SettingsChangeWhileRunningAndBandwidthIsRestored) {
  const uint64_t id = StartLongDrain(1);
  settings_.set_max_in_flight(9);
  settings_.set_bandwidth_bytes_per_second(8 * kMiB);
  settings_.set_require_peers(true);
  UpdateDrains(Update::ACTION_UNSPECIFIED, id, settings_);
  EXPECT_EQ(fleet_.GetAttempts().size(), 9);
  EXPECT_TRUE(fleet_.GetAttempts().back().request.require_peers);
  EXPECT_EQ(fleet_.GetHost("r0h0").bandwidth_limit, 8 * kMiB);

  settings_.set_bandwidth_bytes_per_second(kGiB);
  UpdateDrains(Update::ACTION_UNSPECIFIED, id, settings_);
  EXPECT_EQ(fleet_.GetHost("r0h0").bandwidth_limit, 64 * kMiB);
}

TEST_F(EvacuatorTest, DeadlineSetsTheRequiredPageRateUntilItPasses) {
  settings_.set_deadline_unix_ms(fleet_.GetUnixMs() + 4000);
  const uint64_t id = StartLongDrain(1);
  // The drain does not fit its deadline.
  EXPECT_GT(fleet_.GetHost("r0h0").required_page_rate,
            FakeHostOptions().bandwidth_bytes_per_second);
  WaitForDrain(id);
  fleet_.RunFor(20ms);
  EXPECT_EQ(fleet_.GetHost("r0h0").required_page_rate, 0);
}

TEST_F(EvacuatorTest, DeadlineCancelsAttemptsUntilResumed) {
  settings_.set_deadline_unix_ms(fleet_.GetUnixMs() + 4000);
  const uint64_t id = StartLongDrain(1);

  EXPECT_EQ(WaitForDrain(id).state(), v1::DRAIN_STATE_DEADLINE_EXCEEDED);
  fleet_.RunFor(20ms);
  EXPECT_TRUE(fleet_.GetAttempts().empty());
  UpdateDrains(Update::ACTION_RESUME);
  EXPECT_NEAR(GetStatus(id).settings().deadline_unix_ms(), fleet_.GetUnixMs() + 4000, 1500);
  EXPECT_EQ(WaitForDrain(id).state(), v1::DRAIN_STATE_DEADLINE_EXCEEDED);
  settings_.set_deadline_unix_ms(0);
  UpdateDrains(Update::ACTION_RESUME, id, settings_);
  EXPECT_EQ(WaitForDrain(id).state(), v1::DRAIN_STATE_COMPLETED);
}

TEST_F(EvacuatorTest, DeadDestinationWithFortyInFlightCostsOneTimeout) {
  settings_.set_max_in_flight(40);
  const uint64_t id = StartLongDrain(2);
  fleet_.KillHost(GetFirstDestination());
  const TimePoint kill_time = fleet_.Now();

  EXPECT_EQ(WaitForDrain(id).state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_LT(fleet_.Now() - kill_time, 11200ms);
}

TEST_F(EvacuatorTest, ReturnsToAPlannedDestinationThatRestarted) {
  const uint64_t id = StartLongDrain(2);
  const std::string destination = GetFirstDestination();
  fleet_.KillHost(destination);
  fleet_.RunFor(3s);
  fleet_.StartHost(destination);

  EXPECT_EQ(WaitForDrain(id).progress().failed_attempt_count(), 4);
  EXPECT_GT(CountVms(destination), 20);
}

TEST_F(EvacuatorTest, StalledHandoffReleasesTheOnlySlot) {
  settings_.set_max_in_flight(1);
  const uint64_t id = StartLongDrain(2);
  fleet_.RunUntil(
      [&] { return !fleet_.GetAttempts().empty() && fleet_.GetAttempts()[0].is_sealed; });
  FakeFleet::Host& destination = fleet_.GetHost(GetFirstDestination());
  destination.is_partitioned = true;
  EXPECT_TRUE(fleet_.RunUntil([&] { return CountVms("r0h0") == 1; }));

  destination.is_partitioned = false;
  EXPECT_EQ(WaitForDrain(id).state(), v1::DRAIN_STATE_COMPLETED);
}

TEST_F(EvacuatorTest, WaitsForItsOnlyDestinationToRestart) {
  settings_.set_max_in_flight(40);
  const uint64_t id = StartLongDrain(1);
  fleet_.KillHost("r0h1");
  fleet_.RunFor(60s);
  fleet_.StartHost("r0h1");

  EXPECT_EQ(WaitForDrain(id).state(), v1::DRAIN_STATE_COMPLETED);
}

TEST_F(EvacuatorTest, StopsWhenAbortsPileUpAndOtherHostsFinish) {
  fleet_.AddRack(0, 2);
  fleet_.AddRack(1, 2);
  fleet_.CreateVms("r0h0", 4, kMiB);
  fleet_.CreateVms("r0h1", 4, 4 * kGiB);
  fleet_.should_abort = [](const auto& attempt) { return attempt.source == "r0h0"; };
  const uint64_t id = StartDrain(SelectRack(0));

  const v1::DrainStatus status = WaitForDrain(id);
  EXPECT_EQ(status.state(), v1::DRAIN_STATE_STOPPED);
  EXPECT_THAT(status.hosts(0).detail(), HasSubstr("vetoed"));
  EXPECT_TRUE(status.hosts(1).safe_to_reboot());
  const size_t attempt_count = fleet_.GetHistory().size();
  fleet_.RunFor(60s);
  EXPECT_EQ(fleet_.GetHistory().size(), attempt_count);

  fleet_.should_abort = nullptr;
  UpdateDrains(Update::ACTION_RESUME);
  EXPECT_EQ(WaitForDrain(id).state(), v1::DRAIN_STATE_COMPLETED);
}

TEST_F(EvacuatorTest, FailingVmAndVmThatDoesNotFitHoldUpNoOther) {
  fleet_.StartHost("a");
  fleet_.StartHost("b", {.capacity_bytes = kGiB});
  fleet_.CreateVms("a", 1, 2 * kGiB);
  const VmId failing = fleet_.CreateVm("a", 2 * kMiB).value();
  fleet_.CreateVms("a", 10, kMiB);
  fleet_.should_abort = [&](const auto& attempt) { return VmId{attempt.vm.id()} == failing; };
  settings_.set_max_in_flight(1);
  const uint64_t id = StartDrain(SelectHosts({"a"}));
  fleet_.RunFor(2s);

  EXPECT_EQ(CountAttempts(kCompleted), 10);
  const v1::VmDrainStatus large = GetStatus(id).hosts(0).vms(0);
  EXPECT_EQ(large.wait_reason(), v1::WAIT_REASON_NO_DESTINATION);
  EXPECT_THAT(large.wait_detail(), HasSubstr("needs 2 GiB"));

  fleet_.should_abort = nullptr;
  fleet_.StartHost("c");
  EXPECT_EQ(WaitForDrain(id).state(), v1::DRAIN_STATE_COMPLETED);
}

TEST_F(EvacuatorTest, BlockedHostReadsAtABoundedRateAndFindsALateHostInALargeFleet) {
  fleet_.AddRack(0, 1);
  fleet_.AddRack(1, 600, {.capacity_bytes = kMiB});
  fleet_.CreateVms("r0h0", 1, 2 * kMiB);
  const uint64_t id = StartDrain(SelectRack(0));
  fleet_.RunFor(10s);
  const uint64_t commit_count = fleet_.GetHost("r0h0").store.GetCommitCount();
  fleet_.RunFor(20s);
  EXPECT_LE(fleet_.GetHost("r0h0").store.GetCommitCount() - commit_count, 60);

  fleet_.AddRack(2, 1);
  EXPECT_EQ(WaitForDrain(id).state(), v1::DRAIN_STATE_COMPLETED);
}

TEST_F(EvacuatorTest, LastPageOfHostsDoesNotStandForTheFleet) {
  fleet_.AddRack(0, 1);
  fleet_.AddRack(1, 127, {.capacity_bytes = kMiB});
  fleet_.CreateVms("r0h0", 1, 2 * kMiB);
  const uint64_t id = StartDrain(SelectRack(0));
  fleet_.RunFor(5s);
  for (int index = 0; index < 20; ++index) {
    fleet_.RunFor(1s);
    EXPECT_THAT(GetStatus(id).hosts(0).vms(0).wait_detail(),
                testing::Not(testing::HasSubstr("every other host is cordoned")));
  }
}

TEST_F(EvacuatorTest, ContinuesThroughDirectoryOutage) {
  const uint64_t id = StartLongDrain(2);
  fleet_.SetDirectoryFault(MemoryStore::Fault::kLoseRequests);
  fleet_.should_abort = [](const auto&) { return true; };
  fleet_.RunFor(300s);
  fleet_.should_abort = nullptr;
  fleet_.SetDirectoryFault(MemoryStore::Fault::kNone);

  EXPECT_EQ(WaitForDrain(id).state(), v1::DRAIN_STATE_COMPLETED);
}

TEST_F(EvacuatorTest, DeadSourceIsUnreachableUntilFencedOrRestarted) {
  fleet_.AddRack(0, 2);
  fleet_.AddRack(1, 1);
  for (const char* host : {"r0h0", "r0h1"}) fleet_.CreateVms(host, 2, kGiB);
  const uint64_t id = StartDrain(SelectRack(0));
  fleet_.RunFor(1s);
  for (const char* host : {"r0h0", "r0h1"}) fleet_.KillHost(host);
  fleet_.RunFor(15s);
  EXPECT_EQ(GetStatus(id).hosts(0).state(), v1::HOST_DRAIN_STATE_UNREACHABLE);

  fleet_.FenceHost("r0h0");
  fleet_.StartHost("r0h1");
  const v1::DrainStatus status = WaitForDrain(id);
  EXPECT_EQ(status.state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_EQ(status.hosts(0).state(), v1::HOST_DRAIN_STATE_FENCED);
  EXPECT_EQ(status.hosts(1).state(), v1::HOST_DRAIN_STATE_DRAINED);
}

TEST_F(EvacuatorTest, PausedDrainDoesNotBlockTheDrainOfItsDestination) {
  const uint64_t first_id = StartLongDrain(2);
  UpdateDrains(Update::ACTION_PAUSE, first_id);
  const TimePoint start_time = fleet_.Now();
  const uint64_t second_id = StartDrain(SelectHosts({GetFirstDestination()}));

  EXPECT_TRUE(WaitForDrain(second_id).hosts(0).safe_to_reboot());
  EXPECT_LT(fleet_.Now() - start_time, 7s);
  UpdateDrains(Update::ACTION_RESUME, first_id);
  EXPECT_TRUE(WaitForDrain(first_id).hosts(0).safe_to_reboot());
}

TEST_F(EvacuatorTest, DrainThatDoesNotFitEmptiesWholeHosts) {
  fleet_.AddRack(0, 3);
  fleet_.AddRack(1, 1, {.capacity_bytes = 1300 * kMiB});
  for (const char* host : {"r0h0", "r0h1", "r0h2"}) fleet_.CreateVms(host, 12, 50 * kMiB);
  StartDrain(SelectRack(0));
  fleet_.RunFor(60s);

  EXPECT_THAT((std::array{CountVms("r0h0"), CountVms("r0h1"), CountVms("r0h2")}),
              testing::UnorderedElementsAre(0, 0, 10));
}

class EvacuationOrderTest : public DrainFixture {
 protected:
  // Returns the sizes of VMs of 1, 2 and 3 times 64 MiB, which need 6 s, in the order of moving.
  std::vector<uint64_t> RunDrain(int32_t middle_priority, Duration deadline) {
    fleet_.AddRack(0, 2);
    std::map<uint64_t, uint64_t> sizes;
    for (const uint64_t size : {1, 2, 3}) {
      const VmId vm = fleet_.CreateVm("r0h0", size * 64 * kMiB).value();
      sizes[static_cast<uint64_t>(vm)] = size;
      if (size == 2) fleet_.GetHost("r0h0").vms.at(vm).first.set_priority(middle_priority);
    }
    settings_.set_deadline_unix_ms(fleet_.GetUnixMs() + deadline / 1ms);
    WaitForDrain(StartDrain(SelectHosts({"r0h0"})));
    std::vector<uint64_t> order;
    for (const auto& attempt : fleet_.GetHistory()) order.push_back(sizes.at(attempt.vm_id()));
    return order;
  }
};

TEST_F(EvacuationOrderTest, HigherPriorityGoesFirstAndThenLargerVms) {
  EXPECT_THAT(RunDrain(/*middle_priority=*/1, /*deadline=*/60s), testing::ElementsAre(2, 3, 1));
}

TEST_F(EvacuationOrderTest, SmallVmsGoFirstIfTheDeadlineIsAtRisk) {
  EXPECT_THAT(RunDrain(/*middle_priority=*/0, /*deadline=*/10s), testing::ElementsAre(1, 2, 3));
}

TEST_F(EvacuatorTest, DrainOfTheDestinationMovesItsIncomingVmsOn) {
  const uint64_t first_id = StartLongDrain(2);
  const uint64_t second_id = StartDrain(SelectHosts({GetFirstDestination()}));

  for (const uint64_t id : {second_id, first_id}) {
    const v1::HostDrainStatus host = WaitForDrain(id).hosts(0);
    EXPECT_TRUE(host.safe_to_reboot());
    EXPECT_EQ(CountVms(host.name()), 0);
  }
}

}  // namespace
}  // namespace cutover

// What a rollout decides, on simulated hosts.
#include <map>
#include <ranges>

#include "rollout_simulation/rollout_fixture.h"

namespace cutover::simulator {
namespace {

using Command = MaintenanceRequest::Command;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;
using RolloutPolicyTest = RolloutFixture;

TEST_F(RolloutPolicyTest, PatchesAFullFleetWithinItsBudgetAndMovesMostVmsOnce) {
  StartFleet(9, {.host_count = 24});
  StartRollout();
  ExpectEachHostIsPatchedOnce();
  EXPECT_EQ(max_unavailable_count_, 2);
  EXPECT_EQ(fleet_->CountUnavailableHosts(), 0);
  EXPECT_EQ(CountRunningVms(), 216);
  const auto report = fleet_->Call(&RolloutClient::GetRolloutReport, v1::GetRolloutReportRequest());
  EXPECT_EQ(report->total().vm_count(), 216);
  // The VMs of the first two hosts move twice, and the last two hosts get as many back: 7/6 each.
  EXPECT_LE(report->total().move_count(), 216 * 6 / 5);
}

TEST_F(RolloutPolicyTest, EndsInBalanceAndMovesNoVmBetweenOtherHosts) {
  StartFleet(4);
  StartRollout();
  ExpectEachHostIsPatchedOnce();
  for (uint32_t index = 0; index < 8; ++index)
    EXPECT_THAT(GetHost(index).GetCore().ListVms(), SizeIs(4)) << index;

  for (int count = 0; count < 6; ++count) fleet_->GetTestbed().CreateVm(7, kVmPageCount);
  RunFor(3s);
  const size_t earlier_count = fleet_->GetTestbed().GetAttempts().size();
  StartRollout({"h0"});
  EXPECT_EQ(WaitUntilIdle(), v1::ROLLOUT_STATE_COMPLETED);
  EXPECT_FALSE(GetHost(0).GetCore().ListVms().empty());
  for (const auto& attempt : fleet_->GetTestbed().GetAttempts() | std::views::drop(earlier_count))
    EXPECT_TRUE(attempt.source() == "h0" || attempt.destination() == "h0");
}

TEST_F(RolloutPolicyTest, NextDrainStartsAsSoonAsAHostHasReturned) {
  constexpr Duration kOutageDuration = 90s;
  StartFleet(
      2, {.patch_duration = 1s, .boot_duration = kOutageDuration - 1s, .has_health_command = true});
  settings_.set_max_unavailable(1);
  settings_.set_canary_count(0);
  settings_.set_reboot_timeout_ms(2 * kOutageDuration / 1ms);
  StartRollout({"h1", "h2", "h3", "h4", "h5"});
  EXPECT_EQ(WaitUntilIdle(), v1::ROLLOUT_STATE_COMPLETED);
  std::map<int64_t, int64_t> patch_times_by_drain_time;
  for (uint32_t index = 1; index <= 5; ++index) {
    const v1::RolloutHostTimes times = fleet_->ReadMember(index).times();
    patch_times_by_drain_time[times.draining_unix_ms()] = times.patching_unix_ms();
  }
  for (auto host = patch_times_by_drain_time.begin();
       std::next(host) != patch_times_by_drain_time.end(); ++host) {
    EXPECT_LT((std::next(host)->first - host->second) * 1ms, kOutageDuration + 250ms);
  }
}

TEST_F(RolloutPolicyTest, FreeMemoryLimitsTheHostsThatAreOutAtOnce) {
  StartFleet(8);
  settings_.set_max_unavailable(8);
  settings_.set_canary_count(0);
  StartRollout();
  ExpectEachHostIsPatchedOnce();
  EXPECT_EQ(max_unavailable_count_, 1);
}

TEST_F(RolloutPolicyTest, StartsNoDrainThatCannotEnd) {
  StartFleet(9);
  const auto plan = fleet_->Call(&RolloutClient::PlanRollout, CreateRequest());
  EXPECT_FALSE(plan->fits());
  StartRollout();
  EXPECT_EQ(WaitUntilIdle(), v1::ROLLOUT_STATE_STOPPED);
  EXPECT_THAT(GetStatus().detail(), HasSubstr("too little memory"));
  EXPECT_EQ(max_unavailable_count_, 0);
}

TEST_F(RolloutPolicyTest, DryRunReadsTheFleetOnce) {
  constexpr uint32_t kHostCount = 40;
  StartFleet(2, {.host_count = kHostCount});
  const uint64_t record_count = GetHost(0).GetStore().GetRecordCount();
  EXPECT_TRUE(fleet_->Call(&RolloutClient::PlanRollout, CreateRequest()).value().fits());
  EXPECT_LT(GetHost(0).GetStore().GetRecordCount() - record_count, 5 * kHostCount);
}

TEST_F(RolloutPolicyTest, AbandonsADrainWhoseRoomIsTaken) {
  StartFleet(5, {.host_count = 2});
  SetHostsRefuseVms(true);
  StartRollout();
  const uint32_t source = WaitForHost(v1::ROLLOUT_HOST_STATE_DRAINING);
  SetHostsRefuseVms(false);
  fleet_->GetTestbed().CreateVm(1 - source, kVmPageCount);
  EXPECT_EQ(WaitUntilIdle(), v1::ROLLOUT_STATE_STOPPED);
  EXPECT_EQ(fleet_->ReadMember(source).abandoned_drain_count(), 1);
  EXPECT_EQ(fleet_->CountUnavailableHosts(), 0);
}

TEST_F(RolloutPolicyTest, CanaryCarriesAFewVmsForTheSoak) {
  StartFleet(8);
  settings_.set_soak_ms(30'000);
  StartRollout();
  const uint32_t canary = WaitForHost(v1::ROLLOUT_HOST_STATE_PATCHED);
  RunFor(29s);
  EXPECT_THAT(GetHost(canary).GetCore().ListVms(),
              SizeIs(testing::AllOf(testing::Ge(1), testing::Le(3))));
  EXPECT_THAT(ListHosts(v1::ROLLOUT_HOST_STATE_WAITING), SizeIs(7));
  ExpectEachHostIsPatchedOnce();
}

TEST_F(RolloutPolicyTest, CanaryThatDiesStopsItUntilAResume) {
  StartFleet(4);
  settings_.set_soak_ms(5000);
  StartRollout();
  const uint32_t canary = WaitForHost(v1::ROLLOUT_HOST_STATE_PATCHED);
  RunFor(4s);
  GetHost(canary).Kill();
  EXPECT_EQ(WaitUntilIdle(), v1::ROLLOUT_STATE_STOPPED);
  EXPECT_TRUE(StartRollout().was_joined());
  RunFor(20s);
  EXPECT_EQ(CountCommands(), 1);

  // The loss shows only once the host is known to be dead.
  fleet_->RestartDaemon(canary);
  RunFor(1s);
  ASSERT_EQ(UpdateRollout(Update::ACTION_RESUME), absl::OkStatus());
  EXPECT_EQ(WaitUntilIdle(), v1::ROLLOUT_STATE_STOPPED);
  EXPECT_EQ(GetStatus().lost_vms_size(), 32 - CountRunningVms());
  ASSERT_EQ(UpdateRollout(Update::ACTION_RESUME), absl::OkStatus());
  ExpectEachHostIsPatchedOnce();
}

TEST_F(RolloutPolicyTest, RestartOfAPatchedHostEndsTheDrainsInProgress) {
  StartFleet(4);
  settings_.set_soak_ms(0);
  StartRollout();
  const uint32_t canary = WaitForHost(v1::ROLLOUT_HOST_STATE_PATCHED);
  SetHostsRefuseVms(true);
  const uint32_t source = WaitForHost(v1::ROLLOUT_HOST_STATE_DRAINING, 2);
  RunFor(1s);
  fleet_->RestartDaemon(canary);
  GetHost(canary).SetShortOfMemory(true);
  EXPECT_EQ(WaitUntilIdle(), v1::ROLLOUT_STATE_STOPPED);
  EXPECT_THAT(GetStatus().detail(), HasSubstr("restarted again"));
  SetHostsRefuseVms(false);
  RunFor(10s);
  EXPECT_FALSE(GetHost(source).GetCore().ListVms().empty());
  EXPECT_EQ(fleet_->CountUnavailableHosts(), 0);
}

TEST_F(RolloutPolicyTest, DrainsBesideItCompleteAndKeepTheirCordons) {
  StartFleet(2);
  v1::StartDrainRequest earlier;
  earlier.add_hosts("h7");
  ASSERT_TRUE(fleet_->Call(&DrainClient::StartDrain, earlier).ok());
  StartRollout();
  WaitForHost(v1::ROLLOUT_HOST_STATE_PATCHED);
  const uint32_t index = WaitForHost(v1::ROLLOUT_HOST_STATE_PATCHING);
  v1::StartDrainRequest concurrent;
  concurrent.add_hosts(GetHost(index).GetName());
  concurrent.add_hosts("h6");
  ASSERT_TRUE(fleet_->Call(&DrainClient::StartDrain, concurrent).ok());
  ExpectEachHostIsPatchedOnce();
  for (uint32_t other = 0; other < 8; ++other)
    EXPECT_EQ(GetHost(other).GetDrainAgent().IsSafeToReboot(), other == index || other >= 6)
        << other;
}

TEST_F(RolloutPolicyTest, OnlyAVmThatIsLostDuringTheRolloutStopsIt) {
  StartFleet(2);
  fleet_->RestartDaemon(7);
  RunFor(1s);
  StartRollout();
  WaitForHost(v1::ROLLOUT_HOST_STATE_PATCHED, 3);
  const uint32_t victim = ListHosts(v1::ROLLOUT_HOST_STATE_WAITING).back();
  const size_t vm_count = GetHost(victim).GetCore().ListVms().size();
  ASSERT_GT(vm_count, 0);
  fleet_->RestartDaemon(victim);
  EXPECT_EQ(WaitUntilIdle(), v1::ROLLOUT_STATE_STOPPED);
  EXPECT_EQ(GetStatus().lost_vms_size(), vm_count);
  EXPECT_EQ(fleet_->CountUnavailableHosts(), 0);
}

TEST_F(RolloutPolicyTest, FailedHealthCheckKeepsTheHostOutOfService) {
  StartFleet(2, {.has_health_command = true});
  bool is_healthy = false;
  fleet_->decide_command = [&](uint32_t, Command command) {
    return command == Command::kPatch || is_healthy ? absl::OkStatus()
                                                    : absl::AbortedError("no disk");
  };
  StartRollout();
  EXPECT_EQ(WaitUntilIdle(), v1::ROLLOUT_STATE_STOPPED);
  EXPECT_THAT(GetStatus().detail(), HasSubstr("no disk"));
  EXPECT_TRUE(GetHost(WaitForHost(v1::ROLLOUT_HOST_STATE_FAILED)).GetDrainAgent().IsCordoned());
  is_healthy = true;
  ASSERT_EQ(UpdateRollout(Update::ACTION_RESUME), absl::OkStatus());
  ExpectEachHostIsPatchedOnce();
}

TEST_F(RolloutPolicyTest, HealthCheckIsRepeatedDuringTheSoak) {
  StartFleet(2, {.has_health_command = true});
  settings_.set_soak_ms(60'000);
  StartRollout();
  WaitForHost(v1::ROLLOUT_HOST_STATE_PATCHED);
  RunFor(20s);
  fleet_->decide_command = [](uint32_t, Command) { return absl::AbortedError("no disk"); };
  EXPECT_EQ(WaitUntilIdle(), v1::ROLLOUT_STATE_STOPPED);
  EXPECT_EQ(CountCommands(), 1);
}

TEST_F(RolloutPolicyTest, FailedHostsUseUpTheBudgetAndARepeatTriesOnlyThoseAgain) {
  StartFleet(2);
  StartRollout();
  WaitForHost(v1::ROLLOUT_HOST_STATE_PATCHED);
  fleet_->decide_command = [](uint32_t index, Command) {
    return index % 2 == 0 ? std::optional(absl::AbortedError("exited with 3")) : std::nullopt;
  };
  EXPECT_EQ(WaitUntilIdle(), v1::ROLLOUT_STATE_STOPPED);
  EXPECT_THAT(ListHosts(v1::ROLLOUT_HOST_STATE_FAILED), SizeIs(2));
  fleet_->decide_command = nullptr;
  EXPECT_TRUE(StartRollout().was_joined());
  ExpectEachHostIsPatchedOnce();
  EXPECT_EQ(CountCommands(), 10);
  EXPECT_EQ(max_unavailable_count_, 2);
  EXPECT_EQ(fleet_->CountUnavailableHosts(), 0);
}

TEST_F(RolloutPolicyTest, HostThatDoesNotReturnFailsAndIsPatchedIfItReturnsLater) {
  StartFleet(2);
  StartRollout();
  WaitForHost(v1::ROLLOUT_HOST_STATE_PATCHED);
  const uint32_t index = ListHosts(v1::ROLLOUT_HOST_STATE_WAITING).front();
  fleet_->unbootable_hosts = {index};
  EXPECT_EQ(WaitUntilIdle(), v1::ROLLOUT_STATE_COMPLETED);
  EXPECT_THAT(ListHosts(v1::ROLLOUT_HOST_STATE_FAILED), ElementsAre(index));
  EXPECT_EQ(max_unavailable_count_, 2);
  fleet_->Reboot(index);
  RunFor(1s);
  EXPECT_TRUE(StartRollout().was_joined());
  ExpectEachHostIsPatchedOnce();
}

TEST_F(RolloutPolicyTest, RestartOfTheDaemonIsNoReboot) {
  StartFleet(2, {.patch_duration = 20s});
  StartRollout({"h3"});
  WaitForHost(v1::ROLLOUT_HOST_STATE_PATCHING);
  RunFor(1s);
  fleet_->RestartDaemon(3);
  RunFor(5s);
  EXPECT_TRUE(absl::IsFailedPrecondition(
      fleet_->Call(&DrainClient::SetCordon, CreateCordonRequest({"h3"}, false)).status()));
  ForceUncordon(3);
  EXPECT_TRUE(GetHost(3).GetDrainAgent().IsCordoned());
  EXPECT_EQ(fleet_->ReadMember(3).state(), v1::ROLLOUT_HOST_STATE_PATCHING);
  EXPECT_EQ(WaitUntilIdle(), v1::ROLLOUT_STATE_COMPLETED);
  EXPECT_THAT(ListHosts(v1::ROLLOUT_HOST_STATE_PATCHED), ElementsAre(3));
  EXPECT_EQ(CountCommands(), 1);
}

TEST_F(RolloutPolicyTest, CanaryThatCrashesDuringItsCommandFailsUntilTheStartIsRepeated) {
  StartFleet(2, {.patch_duration = 20s});
  StartRollout();
  const uint32_t index = WaitForHost(v1::ROLLOUT_HOST_STATE_PATCHING);
  RunFor(1s);
  fleet_->Reboot(index);
  EXPECT_EQ(WaitUntilIdle(), v1::ROLLOUT_STATE_STOPPED);
  EXPECT_THAT(ListHosts(v1::ROLLOUT_HOST_STATE_FAILED), ElementsAre(index));
  StartRollout();
  ExpectEachHostIsPatchedOnce();
}

TEST_F(RolloutPolicyTest, HostWithoutACommandWaitsUntilSomeoneRebootsIt) {
  StartFleet(2, {.has_command = false});
  StartRollout({"h3"});
  WaitForHost(v1::ROLLOUT_HOST_STATE_READY);
  fleet_->RestartDaemon(3);
  RunFor(100s);
  EXPECT_THAT(ListHosts(v1::ROLLOUT_HOST_STATE_READY), ElementsAre(3));
  fleet_->Reboot(3);
  EXPECT_EQ(WaitUntilIdle(), v1::ROLLOUT_STATE_COMPLETED);
  EXPECT_THAT(ListHosts(v1::ROLLOUT_HOST_STATE_PATCHED), ElementsAre(3));
}

TEST_F(RolloutPolicyTest, SkipsAHostThatIsOffAndKeepsOtherCordons) {
  StartFleet(1);
  v1::StartDrainRequest drain;
  drain.add_hosts("h0");
  ASSERT_TRUE(fleet_->Call(&DrainClient::StartDrain, drain).ok());
  ASSERT_TRUE(fleet_->Call(&DrainClient::SetCordon, CreateCordonRequest({"h1"}, true)).ok());
  RunFor(2s);
  GetHost(0).Kill();
  settings_.set_max_unavailable(1);
  const auto plan = fleet_->Call(&RolloutClient::PlanRollout, CreateRequest());
  EXPECT_THAT(plan->steps(), SizeIs(7));
  EXPECT_THAT(plan->skipped_hosts(), SizeIs(1));
  StartRollout();
  const uint32_t index = WaitForHost(v1::ROLLOUT_HOST_STATE_PATCHING);
  ASSERT_TRUE(
      fleet_->Call(&DrainClient::SetCordon, CreateCordonRequest({GetHost(index).GetName()}, true))
          .ok());
  EXPECT_EQ(WaitUntilIdle(), v1::ROLLOUT_STATE_COMPLETED);
  EXPECT_THAT(ListHosts(v1::ROLLOUT_HOST_STATE_SKIPPED), ElementsAre(0));
  EXPECT_THAT(ListHosts(v1::ROLLOUT_HOST_STATE_PATCHED), SizeIs(7));
  for (uint32_t other = 1; other < 8; ++other)
    EXPECT_EQ(GetHost(other).GetDrainAgent().IsCordoned(), other == 1 || other == index) << other;
}

TEST_F(RolloutPolicyTest, CordonedHostWithVmsIsLastSinceItReturnsNoMemory) {
  StartFleet(0, {.host_count = 5});
  for (uint32_t count = 0; count < 34; ++count)
    fleet_->GetTestbed().CreateVm(count < 28 ? 1 + (count % 4) : 0, kVmPageCount);
  ASSERT_TRUE(fleet_->Call(&DrainClient::SetCordon, CreateCordonRequest({"h0"}, true)).ok());
  RunFor(1s);
  const auto plan = fleet_->Call(&RolloutClient::PlanRollout, CreateRequest());
  ASSERT_TRUE(plan->fits());
  EXPECT_EQ(plan->steps(4).host(), "h0");
  StartRollout();
  ExpectEachHostIsPatchedOnce();
}

TEST_F(RolloutPolicyTest, HostThatFailsMeanwhileCountsAgainstTheBudget) {
  StartFleet(0);
  settings_.set_max_unavailable(1);
  settings_.set_soak_ms(5000);
  StartRollout();
  WaitForHost(v1::ROLLOUT_HOST_STATE_PATCHED);
  const uint32_t victim = ListHosts(v1::ROLLOUT_HOST_STATE_WAITING).back();
  RunFor(1s);
  GetHost(victim).Kill();
  RunFor(40s);
  EXPECT_THAT(GetStatus().detail(), HasSubstr("budget"));
  fleet_->RestartDaemon(victim);
  ExpectEachHostIsPatchedOnce();
  EXPECT_EQ(max_unavailable_count_, 1);
}

TEST_F(RolloutPolicyTest, PauseStartsNothingAndCancelReturnsTheHosts) {
  StartFleet(5);
  settings_.set_canary_count(0);
  SetHostsRefuseVms(true);
  StartRollout();
  WaitForHost(v1::ROLLOUT_HOST_STATE_DRAINING, 2);
  ASSERT_EQ(UpdateRollout(Update::ACTION_PAUSE), absl::OkStatus());
  SetHostsRefuseVms(false);
  EXPECT_TRUE(StartRollout().was_joined());
  RunFor(30s);
  EXPECT_EQ(CountCommands(), 0);
  EXPECT_THAT(ListHosts(v1::ROLLOUT_HOST_STATE_READY), SizeIs(2));
  EXPECT_EQ(fleet_->Call(&RolloutClient::StartRollout, CreateRequest({"h1"})).status().code(),
            absl::StatusCode::kFailedPrecondition);
  ASSERT_EQ(UpdateRollout(Update::ACTION_CANCEL), absl::OkStatus());
  EXPECT_EQ(WaitUntilIdle(), v1::ROLLOUT_STATE_CANCELLED);
  EXPECT_EQ(fleet_->CountUnavailableHosts(), 0);
  EXPECT_EQ(CountCommands(), 0);
  EXPECT_EQ(StartRollout().id(), 2);
}

TEST_F(RolloutPolicyTest, OperatorWhoEndsOneOfItsDrainsPausesIt) {
  StartFleet(5);
  SetHostsRefuseVms(true);
  StartRollout();
  const uint32_t index = WaitForHost(v1::ROLLOUT_HOST_STATE_DRAINING);
  RunFor(500ms);
  v1::UpdateDrainsRequest cancel;
  cancel.set_action(v1::UpdateDrainsRequest::ACTION_CANCEL);
  ASSERT_TRUE(fleet_->Call(&DrainClient::UpdateDrains, cancel).ok());
  SetHostsRefuseVms(false);
  RunFor(5s);
  EXPECT_EQ(GetStatus().state(), v1::ROLLOUT_STATE_PAUSED);
  EXPECT_FALSE(GetHost(index).GetCore().ListVms().empty());
  ASSERT_EQ(UpdateRollout(Update::ACTION_RESUME), absl::OkStatus());
  ExpectEachHostIsPatchedOnce();
}

TEST_F(RolloutPolicyTest, RepeatedStartJoinsACompletedRolloutUntilItsResultIsRead) {
  StartFleet(1);
  v1::StartRolloutRequest request = CreateRequest();
  request.set_is_awaited(true);
  EXPECT_EQ(fleet_->Call(&RolloutClient::StartRollout, request)->id(), 1);
  ExpectEachHostIsPatchedOnce();
  EXPECT_EQ(StartRollout().id(), 1);
  ASSERT_EQ(UpdateRollout(Update::ACTION_ACKNOWLEDGE), absl::OkStatus());
  EXPECT_EQ(StartRollout().id(), 2);
  EXPECT_EQ(WaitUntilIdle(), v1::ROLLOUT_STATE_COMPLETED);
  EXPECT_EQ(CountCommands(), 16);
}

}  // namespace
}  // namespace cutover::simulator

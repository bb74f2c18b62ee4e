// A rollout outlives its driver, any host, and a restart or a restore of the directory.
#include "base/random.h"
#include "rollout_simulation/rollout_fixture.h"

namespace cutover::simulator {
namespace {

class RolloutFaultsTest : public RolloutFixture {
 protected:
  MemoryDatabase::Backup CreateBackup() {
    return GetWorld().GetDirectory().GetDatabase().CreateBackup();
  }

  // Without a backup, the members only restart.
  void RestartDirectory(const MemoryDatabase::Backup* backup, Duration outage = 1s) {
    VirtualDirectory& directory = GetWorld().GetDirectory();
    directory.SetAllMembersUp(false);
    fleet_->GetTestbed().RememberRecordedEpochs();
    directory.EndStreams();
    RunFor(outage);
    if (backup != nullptr) fleet_->GetTestbed().RestoreDirectory(*backup);
    directory.SetAllMembersUp(true);
  }

  void ExpectNoWrongAnswer() {
    for (uint32_t index = 0; index < GetWorld().GetHostCount(); ++index) {
      EXPECT_LE(fleet_->GetMachine(index).command_count, 1) << index;
      if (fleet_->ReadMember(index).state() == v1::ROLLOUT_HOST_STATE_PATCHED) {
        EXPECT_EQ(fleet_->GetMachine(index).patch_count, 1) << index;
      }
    }
  }
};

TEST_F(RolloutFaultsTest, DriverThatWasPausedDisturbsNoSuccessor) {
  StartFleet(3);
  StartRollout();
  WaitForHost(v1::ROLLOUT_HOST_STATE_DRAINING, 2);
  const uint32_t driver = fleet_->FindDriver().value();
  GetHost(driver).GetProcess().Pause();
  EXPECT_TRUE(RunUntil([&] { return fleet_->FindDriver() != driver; }, 8s));
  WaitForHost(v1::ROLLOUT_HOST_STATE_PATCHED, 5);
  GetHost(driver).GetProcess().Resume();
  ExpectEachHostIsPatchedOnce();
  EXPECT_LE(max_unavailable_count_, 2);
}

TEST_F(RolloutFaultsTest, DriverThatReachesNoHostResigns) {
  StartFleet(3);
  settings_.set_soak_ms(30'000);
  StartRollout();
  WaitForHost(v1::ROLLOUT_HOST_STATE_PATCHED);
  const uint32_t driver = fleet_->FindDriver().value();
  std::vector<uint64_t> faults;
  for (uint32_t index = 0; index < 8; ++index) {
    if (index != driver) faults.push_back(fleet_->GetTestbed().PartitionOneWay(driver, index));
  }
  RunFor(25s);
  EXPECT_NE(fleet_->FindDriver(), driver);
  for (const uint64_t fault : faults) GetWorld().GetFabric().RemoveFault(fault);
  ExpectEachHostIsPatchedOnce();
}

TEST_F(RolloutFaultsTest, SurvivesARestoreOfABackupFromBeforeItsStart) {
  StartFleet(3);
  const MemoryDatabase::Backup backup = CreateBackup();
  StartRollout();
  WaitForHost(v1::ROLLOUT_HOST_STATE_PATCHED, 3);
  WaitForHost(v1::ROLLOUT_HOST_STATE_PATCHING, 2);
  RunFor(1500ms);
  RestartDirectory(&backup);
  ExpectEachHostIsPatchedOnce();
  EXPECT_EQ(CountRunningVms(), 24);
  EXPECT_EQ(fleet_->CountUnavailableHosts(), 0);
}

TEST_F(RolloutFaultsTest, RestoreRevivesNeitherAPausedNorACompletedRollout) {
  StartFleet(3);
  StartRollout();
  WaitForHost(v1::ROLLOUT_HOST_STATE_PATCHING);
  const MemoryDatabase::Backup backup = CreateBackup();
  WaitForHost(v1::ROLLOUT_HOST_STATE_PATCHED, 3);
  ASSERT_EQ(UpdateRollout(Update::ACTION_PAUSE), absl::OkStatus());
  RunFor(10s);
  const uint32_t command_count = CountCommands();
  RestartDirectory(&backup);
  RunFor(30s);
  EXPECT_EQ(GetStatus().state(), v1::ROLLOUT_STATE_PAUSED);
  EXPECT_EQ(CountCommands(), command_count);

  ASSERT_EQ(UpdateRollout(Update::ACTION_RESUME), absl::OkStatus());
  ExpectEachHostIsPatchedOnce();
  RestartDirectory(&backup);
  RunFor(30s);
  ExpectEachHostIsPatchedOnce();
}

TEST_F(RolloutFaultsTest, HostWhosePatchNobodyRemembersIsNeitherPatchedAgainNorReportedPatched) {
  StartFleet(0);
  StartRollout();
  RunFor(100ms);
  const MemoryDatabase::Backup backup = CreateBackup();
  WaitForHost(v1::ROLLOUT_HOST_STATE_PATCHED);
  const uint32_t index = WaitForHost(v1::ROLLOUT_HOST_STATE_PATCHING);
  RunFor(1500ms);
  const uint32_t driver = fleet_->FindDriver().value();
  GetHost(driver).Kill();
  RestartDirectory(&backup);
  fleet_->RestartDaemon(driver);
  // The skipped hosts use up the budget.
  EXPECT_EQ(WaitUntilIdle(), v1::ROLLOUT_STATE_STOPPED);
  RunFor(1s);
  EXPECT_EQ(fleet_->ReadMember(index).state(), v1::ROLLOUT_HOST_STATE_SKIPPED);
  EXPECT_TRUE(GetHost(index).GetDrainAgent().IsCordoned());
  ExpectNoWrongAnswer();
}

TEST_F(RolloutFaultsTest, DaemonThatRestartsBeforeItsRebootAdmitsNoVmWithoutItsCordon) {
  for (const bool is_restored : {false, true}) {
    StartFleet(2, {.patch_duration = 40s});
    const MemoryDatabase::Backup backup = CreateBackup();
    StartRollout();
    const uint32_t index = WaitForHost(v1::ROLLOUT_HOST_STATE_PATCHING);
    ASSERT_NE(fleet_->FindDriver(), index);
    RunFor(1s);
    if (!is_restored) ForceUncordon(index);
    GetHost(index).Kill();
    if (is_restored) RestartDirectory(&backup);
    fleet_->RestartDaemon(index);
    ASSERT_TRUE(RunUntil([&] { return GetHost(index).IsReady(); }));
    RunFor(100ms);
    EXPECT_TRUE(GetHost(index).GetDrainAgent().IsCordoned()) << is_restored;
    EXPECT_NE(fleet_->GetTestbed().Migrate(VmId{((index + 1) % 8) + 1}, index).outcome(),
              v1::MIGRATION_OUTCOME_COMPLETED);
    ExpectEachHostIsPatchedOnce();
    EXPECT_EQ(CountRunningVms(), 16);
  }
}

class RandomRolloutFaultsTest : public RolloutFaultsTest, public testing::WithParamInterface<int> {
 protected:
  void InjectFault(Random& random) {
    const auto index = static_cast<uint32_t>(random.DrawBelow(2) == 0
                                                 ? fleet_->FindDriver().value_or(0)
                                                 : random.DrawBelow(GetWorld().GetHostCount()));
    VirtualHost& host = GetHost(index);
    switch (random.DrawBelow(5)) {
      case 0:
        backup_ = CreateBackup();
        return;
      case 1:
        return RestartDirectory(random.DrawBelow(2) == 0 ? &backup_ : nullptr,
                                random.DrawBelow(3000) * 1ms);
      case 2:
        host.GetProcess().Pause();
        RunFor(random.DrawBelow(6000) * 1ms);
        return host.GetProcess().Resume();
      default:
        if (host.IsReady()) fleet_->RestartDaemon(index);
    }
  }

  MemoryDatabase::Backup backup_;
};

// The operator resumes it only after the faults, so that it tries no host again whose patch is
// unknown until the check has run.
TEST_P(RandomRolloutFaultsTest, PatchesNoHostTwiceAndReportsNoFalsePatch) {
  const auto adjust_world = [](WorldOptions& world) {
    world.directory.unknown_result_probability = 0.02;
    world.directory.late_write_probability = 0.01;
    world.directory.stale_read_probability = 0.05;
    world.directory.max_lag = 500ms;
  };
  StartFleet(
      GetParam() % 2 * 3,
      {.seed = static_cast<uint64_t>(GetParam()), .host_count = 12, .adjust_world = adjust_world});
  backup_ = CreateBackup();
  StartRollout();
  RunFor(1s);
  Random random(GetParam());
  for (int count = 0; count < 6; ++count) {
    RunFor(random.DrawBelow(8000) * 1ms);
    InjectFault(random);
  }
  RunFor(15s);
  WaitUntilIdle();
  ExpectNoWrongAnswer();

  for (int count = 0; count < 4 && ListHosts(v1::ROLLOUT_HOST_STATE_PATCHED).size() < 12; ++count) {
    EXPECT_EQ(UpdateRollout(Update::ACTION_RESUME), absl::OkStatus());
    WaitUntilIdle();
  }
  EXPECT_THAT(ListHosts(v1::ROLLOUT_HOST_STATE_PATCHED), testing::SizeIs(12));
  for (uint32_t index = 0; index < 12; ++index) EXPECT_GE(fleet_->GetMachine(index).patch_count, 1);
  EXPECT_EQ(fleet_->CountUnavailableHosts(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRolloutFaultsTest, testing::Range(1, 13));

}  // namespace
}  // namespace cutover::simulator

// Ways in which an interrupted migration can leave a VM running nowhere, or a host not empty.
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

using testing::ElementsAre;
using Phase = MigrationPhase;

using HandoffFaultsTest = TranscriptTest;

class HandoffPhaseTest : public TranscriptTest, public testing::WithParamInterface<Phase> {};

INSTANTIATE_TEST_SUITE_P(EachPhase, HandoffPhaseTest, testing::ValuesIn(kAllPhases));

TEST_P(HandoffPhaseTest, CancelLeavesTheVmOnOneHostAndTheOtherEmpty) {
  WritePage(kPrivatePage, "own");
  OnNextPhase(GetParam(), [&](const MigrationEvent&) {
    GetHost(kSource).GetProcess().Post([&] { GetHost(kSource).GetCore().CancelMigration(guest_); });
  });
  const bool has_moved = Migrate(guest_, kDestination).outcome() == v1::MIGRATION_OUTCOME_COMPLETED;
  if (GetParam() <= Phase::kPrecopy) {
    EXPECT_FALSE(has_moved);
  } else if (GetParam() >= Phase::kCut) {
    EXPECT_TRUE(has_moved);
  }
  EXPECT_EQ(WaitForOwner(guest_), has_moved ? kDestination : kSource);
  EXPECT_TRUE(GetHost(has_moved ? kSource : kDestination).GetCore().IsEmpty());
  EXPECT_THAT(Call(peer_, calls::Notify(peer_port_)), Succeeded());
  EXPECT_EQ(ReadPage(kPrivatePage), "own");
}

TEST_P(HandoffPhaseTest, DeadDestinationLeavesTheGuestOnTheSourceUntilTheGateOpens) {
  WritePage(kPrivatePage, "own");
  KillAtPhase(GetParam(), kDestination);
  StartMigration(guest_, kDestination);
  RunFor(1s);
  GetWorld().FenceHost(kDestination);
  RunFor(3s);
  if (GetParam() == Phase::kGateOpened) {
    EXPECT_TRUE(GetWorld().ReadVm(guest_).value().IsLost());
    EXPECT_EQ(Call(peer_, calls::GetPort(peer_port_)).state(), "unbound");
    return;
  }
  EXPECT_EQ(WaitForOwner(guest_), kSource);
  EXPECT_THAT(Call(peer_, calls::Notify(peer_port_)), Succeeded());
  EXPECT_EQ(ReadPage(kPrivatePage), "own");
}

TEST_P(HandoffPhaseTest, DeadSourceLeavesNoReservationAndNoStaleRoute) {
  KillAtPhase(GetParam(), kSource);
  StartMigration(guest_, kDestination);
  RunFor(1s);
  GetWorld().FenceHost(kSource);
  RunFor(10s);
  if (GetParam() < Phase::kReady) {
    EXPECT_TRUE(GetHost(kDestination).GetCore().IsEmpty());
    EXPECT_TRUE(GetWorld().ReadVm(guest_).value().IsLost());
    EXPECT_EQ(Call(peer_, calls::GetPort(peer_port_)).state(), "unbound");
    return;
  }
  EXPECT_EQ(WaitForOwner(guest_), kDestination);
  EXPECT_THAT(Call(peer_, calls::Notify(peer_port_)), Succeeded());
  EXPECT_THAT(TakePending(guest_), ElementsAre(guest_port_));
}

TEST_F(HandoffFaultsTest, DestinationThatDiesAtTheCutStallsNoPeerForMoreThan200Ms) {
  KillAtPhase(Phase::kCut, kDestination);
  StartMigration(guest_, kDestination);
  RunUntilPhase(Phase::kCut);
  EXPECT_THAT(Await(StartCall(peer_, calls::Notify(peer_port_)), 200ms), Succeeded());
}

TEST_F(HandoffFaultsTest, PeerThatMissedEveryMarkerReachesTheDestinationWithin200Ms) {
  PartitionOneWay(kSource, kPeerHost);
  KillAtPhase(Phase::kReady, kSource);
  StartMigration(guest_, kDestination);
  RunUntilPhase(Phase::kReady);
  EXPECT_THAT(Await(StartCall(peer_, calls::Notify(peer_port_)), 200ms), Succeeded());
  EXPECT_EQ(WaitForOwner(guest_), kDestination);
}

TEST_F(HandoffFaultsTest, BlackoutEndsWhenTheGateOpens) {
  TimePoint pause_time;
  OnNextPhase(Phase::kPaused, [&](const MigrationEvent&) { pause_time = GetWorld().Now(); });
  OnNextPhase(Phase::kResumed, [&](const MigrationEvent&) {
    PartitionOneWay(kSource, kDestination);
    GetFabric().AddFault({.to = &GetWorld().GetDirectory().GetMachine()});
  });
  const auto migration = StartMigration(guest_, kDestination);
  RunFor(3s);
  GetFabric().RemoveAllFaults();
  RunUntilPhase(Phase::kGateOpened);
  const Duration blackout = GetWorld().Now() - pause_time;
  EXPECT_GT(blackout, 2900ms);
  EXPECT_NEAR(Await(migration).blackout_us(), blackout / 1us, 1000);
}

TEST_F(HandoffFaultsTest, DestinationOfADeadSourceIsEmptyOnlyOnceTheAbortIsRecorded) {
  StartStalledMigration();
  GetHost(kSource).Kill();
  const uint64_t fault = GetFabric().AddFault({.to = &GetWorld().GetDirectory().GetMachine()});
  const auto is_empty = [&] { return GetHost(kDestination).GetCore().IsEmpty(); };
  EXPECT_FALSE(GetWorld().RunUntil(is_empty, 10s));
  GetFabric().RemoveFault(fault);
  ASSERT_TRUE(GetWorld().RunUntil(is_empty, 10s));
  GetHost(kDestination).Kill();
  GetWorld().FenceHost(kSource);
  RunFor(1s);
  EXPECT_TRUE(GetWorld().ReadVm(guest_).value().IsLost());
}

TEST_F(HandoffFaultsTest, LostReadyEndsOnExactlyOneSide) {
  DropMessages(wire::AttemptMessage::READY);
  const bool has_moved = Migrate(guest_, kDestination).outcome() == v1::MIGRATION_OUTCOME_COMPLETED;
  EXPECT_EQ(WaitForOwner(guest_), has_moved ? kDestination : kSource);
}

// The parameter says whether the destination can record the abort in the commit's place.
class LostRejectTest : public HandoffFaultsTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(RecordedOrNot, LostRejectTest, testing::Bool());

TEST_P(LostRejectTest, SourceResumesIfACommitWinsAfterALostReject) {
  // The commit reaches the directory first, and its result reaches the destination after ABORT.
  Machine& directory = GetWorld().GetDirectory().GetMachine();
  OnNextPhase(Phase::kCut, [&](const MigrationEvent&) {
    GetFabric().AddFault({&GetWorld().GetMachine(kSource), &directory, false, 100ms});
    GetFabric().AddFault({&directory, &GetWorld().GetMachine(kDestination), false, 100ms});
  });
  const auto migration = StartMigration(guest_, kDestination);
  RunUntilPhase(Phase::kCut);
  GetFabric().AddFault(
      {&GetWorld().GetMachine(kSource), &GetWorld().GetMachine(kDestination), false, 5ms});
  FilterPackets(FilterAction::kHold, [](const auto&, const DecodedPacket& packet) {
    return packet.Contains(wire::AttemptMessage::READY) ||
           packet.Contains(wire::AttemptMessage::ABORT);
  });
  for (const uint32_t host : {kSource, kDestination}) {
    ASSERT_TRUE(GetWorld().RunUntil(
        [&] { return GetHost(host).GetCounters().Get(Counter::kHandoffTimeouts) > 0; }, 1s));
  }
  if (!GetParam()) GetFabric().AddFault({&GetWorld().GetMachine(kDestination), &directory});
  Deliver();
  DropMessages(wire::AttemptMessage::REJECT);
  RunFor(500ms);
  ASSERT_EQ(GetWorld().ReadVm(guest_).value().record.state(),
            GetParam() ? records::VmRecord::ABORTED : records::VmRecord::COMMITTED);
  Deliver();
  EXPECT_THAT(Await(migration, 1s), IsAborted());
  EXPECT_EQ(WaitForOwner(guest_), kSource);
}

TEST_F(HandoffFaultsTest, IdlePeerThatMissedAMigrationLearnsOfTheLoss) {
  PartitionOneWay(kSource, kPeerHost);
  PartitionOneWay(kDestination, kPeerHost);
  const Machine& directory = GetWorld().GetDirectory().GetMachine();
  GetFabric().AddFault({&directory, &GetWorld().GetMachine(kPeerHost)});
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
  RunFor(10ms);
  GetWorld().RestartHost(kDestination);
  GetFabric().RemoveAllFaults();
  RunFor(10s);
  EXPECT_EQ(Call(peer_, calls::GetPort(peer_port_)).state(), "unbound");
}

TEST_F(HandoffFaultsTest, VmIsReportedLostAfterACancelledAttemptThatWasNeverRecorded) {
  const auto cancel = [&] {
    GetHost(kSource).GetProcess().Post([&] { GetHost(kSource).GetCore().CancelMigration(guest_); });
    RunFor(5ms);
  };
  StartStalledMigration();
  GetFabric().AddFault({&GetWorld().GetMachine(kSource), &GetWorld().GetDirectory().GetMachine()});
  cancel();
  StartMigration(guest_, kDestination);
  RunFor(5ms);
  cancel();
  GetHost(kSource).Kill();
  GetWorld().FenceHost(kSource);
  RunFor(10s);
  EXPECT_TRUE(GetWorld().ReadVm(guest_).value().IsLost());
}

TEST_F(HandoffFaultsTest, PeerLearnsOfALossAtAnEpochThatWasNeverRecorded) {
  GetFabric().AddFault(
      {&GetWorld().GetMachine(kDestination), &GetWorld().GetDirectory().GetMachine()});
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
  RunFor(5ms);
  StartMigration(guest_, kSpareHost);
  RunFor(5ms);
  GetHost(kDestination).GetProcess().Post([&] {
    GetHost(kDestination).GetCore().CancelMigration(guest_);
  });
  RunFor(5ms);
  EXPECT_THAT(Call(guest_, calls::Notify(guest_port_)), Succeeded());
  for (const uint32_t host : {kSource, kDestination}) {
    GetHost(host).Kill();
    GetWorld().FenceHost(host);
  }
  EXPECT_EQ(Call(peer_, calls::Notify(peer_port_)).error(), "outcome_unknown");
}

TEST_F(HandoffFaultsTest, HandoffInProgressEndsWhileTheDirectoryIsDown) {
  OnNextPhase(Phase::kCut,
              [&](const MigrationEvent&) { GetWorld().GetDirectory().SetAllMembersUp(false); });
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
  EXPECT_THAT(Call(peer_, calls::Notify(peer_port_)), Succeeded());
  EXPECT_FALSE(GetHost(kSource).GetCore().IsEmpty());
  GetWorld().GetDirectory().SetAllMembersUp(true);
  RunFor(5s);
  EXPECT_TRUE(GetHost(kSource).GetCore().IsEmpty());
}

class StaleReadTest : public TranscriptTest {
 protected:
  static WorldOptions CreateLaggingOptions() {
    WorldOptions options = CreateOptions();
    options.directory.max_lag = 1ms;
    return options;
  }

  StaleReadTest() : TranscriptTest(kPeerHost, CreateLaggingOptions()) {}
};

TEST_F(StaleReadTest, FenceOfAnEarlierDestinationCausesNoReclaim) {
  Machine& directory = GetWorld().GetDirectory().GetMachine();
  KillAtPhase(Phase::kReleased, kSpareHost);
  const auto first_migration = StartMigration(guest_, kSpareHost);
  RunUntilPhase(Phase::kReleased);
  const uint64_t partition = GetFabric().AddFault({&GetWorld().GetMachine(kSource), &directory});
  GetWorld().FenceHost(kSpareHost);
  RunFor(10ms);
  // The lagging member stays at the first attempt, with its destination fenced.
  GetWorld().GetDirectory().GetOptions().max_lag = 100000s;
  GetFabric().RemoveFault(partition);
  EXPECT_THAT(Await(first_migration), HasOutcome(v1::MIGRATION_OUTCOME_RECLAIMED));

  OnNextPhase(Phase::kReleased, [&](const MigrationEvent&) {
    GetWorld().GetDirectory().GetOptions().stale_read_probability = 1;
    PartitionOneWay(kDestination, kSource);
    GetFabric().AddFault({&GetWorld().GetMachine(kDestination), &directory});
  });
  const auto second_migration = StartMigration(guest_, kDestination);
  RunFor(1s);
  GetFabric().RemoveAllFaults();
  EXPECT_THAT(Await(second_migration), IsCompleted());
}

}  // namespace
}  // namespace cutover::simulator

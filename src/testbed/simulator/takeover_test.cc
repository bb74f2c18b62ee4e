// One side of a handoff dies before a new generation of the directory has its claim.
#include "migration/witness_table.h"
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

// The attempt's witnesses are kPeerHost and kSpareHost.
class TakeoverTest : public TranscriptTest {
 protected:
  VirtualDirectory& GetDirectory() { return GetWorld().GetDirectory(); }

  void StopDirectory() {
    GetDirectory().SetAllMembersUp(false);
    GetDirectory().EndStreams();
  }

  // The destination is READY, every member is down, and the two sides have timed out.
  MemoryDatabase::Backup InterruptHandoff() {
    WritePage(kPrivatePage, "old");
    MemoryDatabase::Backup backup;
    OnNextPhase(MigrationPhase::kCut, [&](const MigrationEvent&) {
      backup = GetDirectory().GetDatabase().CreateBackup();
      StopDirectory();
      FilterPackets(FilterAction::kDrop, [](const auto&, const DecodedPacket& packet) {
        return packet.Contains(wire::AttemptMessage::READY) ||
               packet.Contains(wire::AttemptMessage::ABORT);
      });
    });
    StartMigration(guest_, kDestination);
    RunUntilPhase(MigrationPhase::kCut);
    RunFor(1s);
    return backup;
  }

  void StartDirectoryAndFence(uint32_t host) {
    GetDirectory().SetAllMembersUp(true);
    GetWorld().FenceHost(host);
    RunFor(20s);
  }

  void ExpectIntactOn(uint32_t host) {
    ASSERT_EQ(WaitForOwner(guest_), host);
    EXPECT_EQ(ReadPage(kPrivatePage), "old");
    EXPECT_THAT(Call(peer_, calls::Notify(peer_port_)), Succeeded());
  }

  void CutOffFromWitnesses(uint32_t host) {
    PartitionOneWay(host, kPeerHost);
    PartitionOneWay(host, kSpareHost);
  }
};

enum class DirectoryData : uint8_t { kKept, kBackup, kEmpty };

class SurvivorTest : public TakeoverTest,
                     public testing::WithParamInterface<std::tuple<uint32_t, DirectoryData>> {};

INSTANTIATE_TEST_SUITE_P(EachSideAndData, SurvivorTest,
                         testing::Combine(testing::Values(kSource, kDestination),
                                          testing::Values(DirectoryData::kKept,
                                                          DirectoryData::kBackup,
                                                          DirectoryData::kEmpty)));

TEST_P(SurvivorTest, RunsTheVmOnceTheOtherSideIsFenced) {
  const auto [dead_host, data] = GetParam();
  const MemoryDatabase::Backup backup = InterruptHandoff();
  GetHost(dead_host).Kill();
  if (data != DirectoryData::kKept) {
    RestoreDirectory(data == DirectoryData::kBackup ? backup : MemoryDatabase::Backup());
  }
  GetDirectory().SetAllMembersUp(true);
  RunFor(20s);
  EXPECT_EQ(FindOwner(guest_), nullptr);
  StartDirectoryAndFence(dead_host);
  ExpectIntactOn(dead_host == kSource ? kDestination : kSource);
}

TEST_F(TakeoverTest, SourceThatHasSentReleaseRunsTheVm) {
  WritePage(kPrivatePage, "old");
  OnNextPhase(MigrationPhase::kReleaseSent, [this](const MigrationEvent&) {
    GetHost(kDestination).Kill();
    StopDirectory();
  });
  StartMigration(guest_, kDestination);
  RunFor(1s);
  StartDirectoryAndFence(kDestination);
  ExpectIntactOn(kSource);
}

TEST_F(TakeoverTest, VmNeedsNoDecisionWhileAWitnessIsOnlySilent) {
  InterruptHandoff();
  GetHost(kDestination).Kill();
  const uint64_t fault = PartitionOneWay(kSource, kSpareHost);
  StartDirectoryAndFence(kDestination);
  EXPECT_EQ(FindOwner(guest_), nullptr);
  EXPECT_FALSE(GetWorld().ReadVm(guest_)->NeedsDecision());
  EXPECT_THAT(GetHost(kSource).GetCore().FindVm(guest_)->wait_reason,
              testing::HasSubstr(GetHost(kSpareHost).GetName()));
  GetFabric().RemoveFault(fault);
  RunFor(2s);
  ExpectIntactOn(kSource);
}

TEST_F(TakeoverTest, SuccessorOfAWitnessDoesNotVoteForIt) {
  // Only kSpareHost votes for the destination.
  OnNextPhase(MigrationPhase::kPaused,
              [this](const MigrationEvent&) { PartitionOneWay(kDestination, kPeerHost); });
  const MemoryDatabase::Backup backup = CommitWithoutSource();
  WritePage(kPrivatePage, "new");
  GetHost(kDestination).Kill();
  GetHost(kSpareHost).Kill();
  GetWorld().RestartHost(kSpareHost);
  RunFor(1s);
  RestartDirectoryFrom(backup);
  GetFabric().RemoveAllFaults();
  StartDirectoryAndFence(kDestination);
  EXPECT_EQ(FindOwner(guest_), nullptr);
  EXPECT_TRUE(GetWorld().ReadVm(guest_)->NeedsDecision());
}

TEST_F(TakeoverTest, DestinationDoesNotRunAVmThatItsDeadSourceHasChanged) {
  MemoryDatabase::Backup backup;
  OnNextPhase(MigrationPhase::kCut, [&](const MigrationEvent&) {
    backup = GetDirectory().GetDatabase().CreateBackup();
    CutOffFromDirectory(kDestination);
    PartitionOneWay(kDestination, kSource);
    DropMessages(wire::AttemptMessage::ABORT);
  });
  ASSERT_THAT(Migrate(guest_, kDestination), IsAborted());
  WritePage(kPrivatePage, "new");
  GetHost(kSource).Kill();
  RestartDirectoryFrom(backup);
  GetFabric().RemoveAllFaults();
  StartDirectoryAndFence(kSource);
  EXPECT_TRUE(GetHost(kDestination).GetCore().IsEmpty());
  EXPECT_TRUE(GetWorld().ReadVm(guest_)->IsLost());
}

TEST_F(TakeoverTest, VmThatWasLostOnItsDestinationIsLostAgainAfterARestore) {
  const MemoryDatabase::Backup backup = CommitWithoutSource();
  GetHost(kDestination).Kill();
  GetWorld().FenceHost(kDestination);
  RunFor(1s);
  ASSERT_TRUE(GetWorld().ReadVm(guest_)->IsLost());
  RestartDirectoryFrom(backup);
  GetFabric().RemoveAllFaults();
  StartDirectoryAndFence(kDestination);
  EXPECT_TRUE(GetHost(kSource).GetCore().IsEmpty());
  EXPECT_TRUE(GetWorld().ReadVm(guest_)->IsLost());
}

TEST_F(TakeoverTest, HostThatWasDeadBeforeTheAttemptDelaysNoCommit) {
  GetHost(kSpareHost).Kill();
  GetHost(kPeerHost).Kill();
  KillAtPhase(MigrationPhase::kReady, kSource);
  StartMigration(guest_, kDestination);
  RunUntilPhase(MigrationPhase::kReady);
  RunFor(50ms);
  EXPECT_EQ(FindOwner(guest_), &GetHost(kDestination));
}

TEST_F(TakeoverTest, DestinationConnectsToEachWitnessDuringThePrecopy) {
  StartStalledMigration();
  EXPECT_THAT(GetHost(kDestination).GetCore().ListPeerHosts(),
              testing::Contains(testing::Field(&HostRef::name, GetHost(kSpareHost).GetName())));
}

TEST_F(TakeoverTest, FenceOfAWitnessReplacesItsVoteForTheWinner) {
  OnNextPhase(MigrationPhase::kReady, [this](const MigrationEvent&) {
    for (const uint32_t host : {kSource, kPeerHost, kSpareHost}) GetHost(host).Kill();
  });
  StartMigration(guest_, kDestination);
  RunFor(5s);
  EXPECT_EQ(FindOwner(guest_), nullptr);
  GetWorld().FenceHost(kSpareHost);
  EXPECT_EQ(WaitForOwner(guest_), kDestination);
}

TEST_F(TakeoverTest, SourceThatReachesNoHostResumesOnceTheDestinationHasReadItsAbort) {
  OnNextPhase(MigrationPhase::kCut, [this](const MigrationEvent&) {
    CutOffFromWitnesses(kSource);
    CutOffFromDirectory(kDestination);
    PartitionOneWay(kDestination, kSource);
    DropMessages(wire::AttemptMessage::ABORT);
  });
  StartMigration(guest_, kDestination);
  RunFor(1s);
  EXPECT_EQ(FindOwner(guest_), nullptr);
  GetFabric().RemoveAllFaults();
  CutOffFromWitnesses(kSource);
  PartitionOneWay(kDestination, kSource);
  RunFor(2s);
  EXPECT_EQ(WaitForOwner(guest_), kSource);
}

TEST_F(TakeoverTest, SourceWithoutWitnessesBelievesARejectionFromAnEarlierGeneration) {
  WritePage(kPrivatePage, "old");
  RemoveWitnessCandidates();
  OnNextPhase(MigrationPhase::kPaused, [this](const MigrationEvent&) {
    CutOffFromDirectory(kSource);
    PartitionOneWay(kSource, kDestination);
    PartitionOneWay(kDestination, kSource);
  });
  StartMigration(guest_, kDestination);
  RunFor(5s);
  ASSERT_EQ(GetWorld().ReadVm(guest_)->record.state(), records::VmRecord::ABORTED);
  GetHost(kDestination).Kill();
  StopDirectory();
  RunFor(1s);
  GetFabric().RemoveAllFaults();
  StartDirectoryAndFence(kDestination);
  ExpectIntactOn(kSource);
}

TEST_F(TakeoverTest, GatedDestinationClaimsASettlementThatItsSourceHasRecorded) {
  OnNextPhase(MigrationPhase::kReleased, [this](const MigrationEvent&) {
    CutOffFromDirectory(kDestination);
    PartitionOneWay(kSource, kDestination);
  });
  ASSERT_THAT(Migrate(guest_, kDestination), IsCompleted());
  RunFor(5s);
  ASSERT_EQ(GetWorld().ReadVm(guest_)->record.state(), records::VmRecord::SETTLED);
  StopDirectory();
  GetFabric().RemoveAllFaults();
  PartitionOneWay(kSource, kDestination);
  GetDirectory().SetAllMembersUp(true);
  RunFor(20s);
  EXPECT_EQ(WaitForOwner(guest_), kDestination);
  EXPECT_FALSE(GetWorld().ReadVm(guest_)->IsLost());
}

class WitnessHoldTest : public TakeoverTest {
 protected:
  bool IsHeld() { return GetHost(kSpareHost).GetCore().IsHeldAsWitness(); }
};

class HoldOfSurvivorTest : public WitnessHoldTest, public testing::WithParamInterface<uint32_t> {
 protected:
  static uint32_t GetDeadSide() { return GetParam() == kSource ? kDestination : kSource; }

  HoldOfSurvivorTest() {
    InterruptHandoff();
    GetHost(GetDeadSide()).Kill();
  }
};

INSTANTIATE_TEST_SUITE_P(EachSide, HoldOfSurvivorTest, testing::Values(kSource, kDestination));

TEST_P(HoldOfSurvivorTest, OutlastsItsPauseAndTheFenceOfTheOtherSide) {
  GetHost(GetParam()).GetProcess().Pause();
  StartDirectoryAndFence(GetDeadSide());
  EXPECT_THAT(GetHost(kSpareHost).GetCore().GetWitnessHoldReason(),
              testing::HasSubstr("VM " + GetNameOfVm(guest_) + " from h0 to h1"));
  GetHost(GetParam()).GetProcess().Resume();
  RunFor(10s);
  ExpectIntactOn(GetParam());
  EXPECT_FALSE(IsHeld());
}

TEST_P(HoldOfSurvivorTest, EndsOnceBothSidesAreFenced) {
  GetHost(GetParam()).Kill();
  // It keeps the directory recovering, so the VM does not show as lost.
  GetHost(kPeerHost).Kill();
  StartDirectoryAndFence(GetDeadSide());
  EXPECT_TRUE(IsHeld());
  GetWorld().FenceHost(GetParam());
  RunFor(1s);
  EXPECT_FALSE(IsHeld());
}

TEST_P(HoldOfSurvivorTest, EndsOnceItsTakeoverHasFailed) {
  GetHost(kPeerHost).Kill();
  GetWorld().FenceHost(kPeerHost);
  StartDirectoryAndFence(GetDeadSide());
  ASSERT_TRUE(GetWorld().ReadVm(guest_)->NeedsDecision());
  EXPECT_FALSE(IsHeld());
}

TEST_F(WitnessHoldTest, EndsWithoutTheDirectoryOnceASideHasDecided) {
  OnNextPhase(MigrationPhase::kReleaseSent, [this](const MigrationEvent&) {
    StopDirectory();
    DropMessages(wire::AttemptMessage::RESUMED);
  });
  StartMigration(guest_, kDestination);
  RunFor(2s);
  ASSERT_TRUE(IsHeld());
  PartitionOneWay(kSource, kSpareHost);
  Deliver();
  RunFor(1s);
  ASSERT_EQ(FindOwner(guest_), &GetHost(kDestination));
  EXPECT_FALSE(IsHeld());
}

TEST_F(WitnessHoldTest, EndsWithTheRecordedResultAlthoughAnUninformedSideRepeatsIt) {
  OnNextPhase(MigrationPhase::kPaused,
              [this](const MigrationEvent&) { PartitionOneWay(kDestination, kSpareHost); });
  CommitWithoutSource();
  RunFor(1s);
  for (int index = 0; index < 100; ++index) {
    RunFor(100ms);
    ASSERT_FALSE(IsHeld());
  }
}

TEST_F(WitnessHoldTest, OutlastsARejectionThatNeitherTheSourceNorTheDirectoryHas) {
  OnNextPhase(MigrationPhase::kPaused, [this](const MigrationEvent&) {
    StopDirectory();
    PartitionOneWay(kSource, kDestination);
    PartitionOneWay(kDestination, kSource);
  });
  StartMigration(guest_, kDestination);
  RunFor(1s);
  GetHost(kSource).GetProcess().Pause();
  RunFor(20s);
  ASSERT_EQ(GetHost(kDestination).GetCounters().Get(Counter::kReservationsExpired), 1);
  EXPECT_TRUE(IsHeld());
}

wire::Vote CreateVote(uint64_t vm, Epoch epoch, bool is_for_source, bool is_takeover) {
  wire::Vote vote;
  vote.set_vm(vm);
  vote.set_epoch(epoch);
  vote.set_is_for_source(is_for_source);
  vote.set_is_takeover(is_takeover);
  return vote;
}

TEST(WitnessTableTest, RefusesATakeoverOfAnAttemptThatItMayHaveForgotten) {
  WitnessTable table(1);
  EXPECT_EQ(table.CastVote(CreateVote(1, 4, false, false)), wire::Vote::GRANTED);
  EXPECT_EQ(table.CastVote(CreateVote(1, 4, false, false)), wire::Vote::GRANTED);
  EXPECT_EQ(table.CastVote(CreateVote(1, 4, true, true)), wire::Vote::REFUSED);
  EXPECT_EQ(table.CastVote(CreateVote(1, 2, false, true)), wire::Vote::REFUSED);
  EXPECT_EQ(table.CastVote(CreateVote(2, 2, true, false)), wire::Vote::GRANTED);
  EXPECT_EQ(table.CastVote(CreateVote(1, 4, true, true)), wire::Vote::RESULT_UNSPECIFIED);
  EXPECT_EQ(table.CastVote(CreateVote(3, 2, true, false)), wire::Vote::GRANTED);
  EXPECT_EQ(table.CastVote(CreateVote(1, 6, true, true)), wire::Vote::GRANTED);
}

}  // namespace
}  // namespace cutover::simulator

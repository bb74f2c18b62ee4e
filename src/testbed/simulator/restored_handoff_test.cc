// Handoffs that overlap an outage or a restore of the directory.
#include "directory/records/transitions.h"
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

class RestoredHandoffTest : public TranscriptTest {
 protected:
  VirtualDirectory& GetDirectory() { return GetWorld().GetDirectory(); }

  // The source aborts through the directory, and its destination is READY and does not know.
  void AbortWhileDestinationIsCutOff() {
    OnNextPhase(MigrationPhase::kCut, [this](const MigrationEvent&) {
      backup_ = GetDirectory().GetDatabase().CreateBackup();
      GetFabric().AddFault({&GetWorld().GetMachine(kDestination), &GetDirectory().GetMachine()});
      FilterPackets(FilterAction::kDrop, [](const auto&, const DecodedPacket& packet) {
        return packet.Contains(wire::AttemptMessage::READY) ||
               packet.Contains(wire::AttemptMessage::ABORT);
      });
    });
    ASSERT_THAT(Migrate(guest_, kDestination), IsAborted());
    ASSERT_FALSE(GetHost(kDestination).GetCore().IsEmpty());
  }

  void HealAndRestore() {
    GetDirectory().SetAllMembersUp(false);
    Deliver();
    RunFor(1s);
    EXPECT_FALSE(GetHost(kDestination).GetCore().FindVm(guest_));
    RestoreDirectory(backup_);
    GetFabric().RemoveAllFaults();
    GetDirectory().SetAllMembersUp(true);
    RunFor(10s);
  }

  // What a host's claim leaves after a rollback that no host has detected.
  void RecordOwner(uint32_t host, Epoch epoch) {
    const VmView view = GetWorld().ReadVm(guest_).value();
    const records::VmRecord record =
        CreateIdleRecord(view.record.spec(), GetHost(host).GetRef(), epoch, view.generation.id);
    RequestHandle write;
    GetWorld().GetOperator().Post([&] {
      write = GetWorld().GetOperatorStore().Commit(
          {.on_success = {StoreOperation::Put(GetVmKey(guest_), record.SerializeAsString())}},
          [](const auto& /*result*/) {});
    });
    RunFor(100ms);
  }

  MemoryDatabase::Backup backup_;
};

TEST_F(RestoredHandoffTest, SourceAnswersReadyAfterItHasForgottenTheAttempt) {
  AbortWhileDestinationIsCutOff();
  RunFor(1s);
  HealAndRestore();
  EXPECT_EQ(WaitForOwner(guest_), kSource);
}

TEST_F(RestoredHandoffTest, SourceAnswersReadyWhileItRecordsTheAbort) {
  AbortWhileDestinationIsCutOff();
  HealAndRestore();
  EXPECT_EQ(WaitForOwner(guest_), kSource);
}

TEST_F(RestoredHandoffTest, SourceAnswersReadyAfterTheVmHasMovedOn) {
  AbortWhileDestinationIsCutOff();
  FilterPackets(FilterAction::kDrop, [this](const Transmission& transmission, const auto&) {
    return &transmission.from == &GetWorld().GetMachine(kDestination);
  });
  ASSERT_THAT(Migrate(guest_, kSpareHost), IsCompleted());
  HealAndRestore();
  EXPECT_EQ(WaitForOwner(guest_), kSpareHost);
}

TEST_F(RestoredHandoffTest, SourceMayDieAtReadyAfterARestoreHasErasedItsIntent) {
  const MemoryDatabase::Backup backup = GetDirectory().GetDatabase().CreateBackup();
  StartStalledMigration();
  GetDirectory().SetAllMembersUp(false);
  RunFor(1500ms);
  RestoreDirectory(backup);
  GetDirectory().SetAllMembersUp(true);
  KillAtPhase(MigrationPhase::kReady, kSource);
  Deliver();
  RunUntilPhase(MigrationPhase::kReady);
  GetWorld().FenceHost(kSource);
  EXPECT_EQ(WaitForOwner(guest_), kDestination);
  EXPECT_EQ(ReadPage(kLastPage), "end");
}

TEST_F(RestoredHandoffTest, SourceReclaimsFromADestinationThatDiesAfterTheRestore) {
  const MemoryDatabase::Backup backup = GetDirectory().GetDatabase().CreateBackup();
  StartStalledMigration();
  GetDirectory().SetAllMembersUp(false);
  RestoreDirectory(backup);
  GetDirectory().SetAllMembersUp(true);
  KillAtPhase(MigrationPhase::kReleaseSent, kDestination);
  Deliver();
  RunUntilPhase(MigrationPhase::kReleaseSent);
  GetWorld().FenceHost(kDestination);
  RunFor(10s);
  EXPECT_EQ(WaitForOwner(guest_), kSource);
}

TEST_F(RestoredHandoffTest, SourceThatReachesTheRestoredDirectoryFirstDoesNotAbort) {
  const MemoryDatabase::Backup backup = CommitWithoutSource();
  RestartDirectoryFrom(backup);
  GetFabric().RemoveAllFaults();
  PartitionOneWay(kDestination, kSource);
  GetFabric().AddFault({&GetWorld().GetMachine(kDestination), &GetDirectory().GetMachine()});
  RunFor(30s);
  EXPECT_EQ(GetHost(kSource).GetCore().FindVm(guest_)->residency, Residency::kSealed);
  GetFabric().RemoveAllFaults();
  RunFor(10s);
  EXPECT_TRUE(GetHost(kSource).GetCore().IsEmpty());
  EXPECT_EQ(WaitForOwner(guest_), kDestination);
}

TEST_F(RestoredHandoffTest, HandoffThatIsSealedThroughoutTheReportEndsInAnEmptyDirectory) {
  OnNextPhase(MigrationPhase::kCut, [this](const MigrationEvent&) {
    GetDirectory().SetAllMembersUp(false);
    FilterPackets(FilterAction::kDrop, [](const auto&, const DecodedPacket& packet) {
      return packet.Contains(wire::AttemptMessage::READY) ||
             packet.Contains(wire::AttemptMessage::ABORT);
    });
  });
  const Future<v1::AttemptSummary> migration = StartMigration(guest_, kDestination);
  RunUntilPhase(MigrationPhase::kCut);
  RunFor(1s);
  RestoreDirectory({});
  GetDirectory().SetAllMembersUp(true);
  RunFor(20s);
  ASSERT_TRUE(migration->has_value());
  const int owner = WaitForOwner(guest_);
  ASSERT_NE(owner, -1);
  EXPECT_EQ(GetWorld().ReadVm(guest_)->record.owner().name(), GetHost(owner).GetName());
}

TEST_F(RestoredHandoffTest, CopyStopsOnceAnotherHostHasClaimedAHigherEpoch) {
  RecordOwner(kDestination, 2);
  RunFor(11s);
  EXPECT_TRUE(GetHost(kSource).GetCore().IsEmpty());
  EXPECT_EQ(GetHost(kSource).GetCore().GetCounters().Get(Counter::kDuplicatesStopped), 1);
}

TEST_F(RestoredHandoffTest, GatedCopyStopsOnceTheSourceHasClaimedAnAbort) {
  GetFabric().AddFault({&GetWorld().GetMachine(kDestination), &GetDirectory().GetMachine()});
  KillAtPhase(MigrationPhase::kReleased, kSource);
  StartMigration(guest_, kDestination);
  RunUntilPhase(MigrationPhase::kResumed);
  RecordOwner(kSource, 3);
  GetFabric().RemoveAllFaults();
  RunFor(10s);
  EXPECT_TRUE(GetHost(kDestination).GetCore().IsEmpty());
}

TEST_F(RestoredHandoffTest, SourceGivesUpItsClaimWhenItLearnsOfAnErasedSettle) {
  RemoveWitnessCandidates();
  const MemoryDatabase::Backup backup = CommitWithoutSource();
  ASSERT_THAT(Migrate(guest_, kSpareHost), IsCompleted());
  RunFor(2s);
  GetHost(kSpareHost).Kill();
  RestartDirectoryFrom(backup);
  GetFabric().RemoveAllFaults();
  const uint64_t fault = PartitionOneWay(kDestination, kSource);
  GetWorld().FenceHost(kSpareHost);
  RunFor(20s);
  ASSERT_TRUE(GetWorld().ReadVm(guest_)->HasOwnerClaim());
  GetFabric().RemoveFault(fault);
  Deliver();
  RunFor(20s);
  EXPECT_TRUE(GetHost(kSource).GetCore().IsEmpty());
  EXPECT_TRUE(GetWorld().ReadVm(guest_)->IsLost());
}

TEST_F(RestoredHandoffTest, SourceWithWitnessesFreesItsCopyAfterAnErasedSettle) {
  const MemoryDatabase::Backup backup = CommitWithoutSource();
  ASSERT_THAT(Migrate(guest_, kSpareHost), IsCompleted());
  RunFor(2s);
  GetHost(kSpareHost).Kill();
  RestartDirectoryFrom(backup);
  GetFabric().RemoveAllFaults();
  const uint64_t fault = PartitionOneWay(kDestination, kSource);
  GetWorld().FenceHost(kSpareHost);
  RunFor(20s);
  EXPECT_EQ(FindOwner(guest_), nullptr);
  GetFabric().RemoveFault(fault);
  Deliver();
  RunFor(20s);
  EXPECT_TRUE(GetHost(kSource).GetCore().IsEmpty());
  EXPECT_TRUE(GetWorld().ReadVm(guest_)->IsLost());
}

TEST_F(RestoredHandoffTest, PeerThatHasReadAnAbortReachesTheDestinationOnceThatIsUndone) {
  RemoveWitnessCandidates();
  OnNextPhase(MigrationPhase::kCut, [this](const MigrationEvent&) {
    backup_ = GetDirectory().GetDatabase().CreateBackup();
    CutOffFromDirectory(kDestination);
    GetFabric().AddFault({&GetDirectory().GetMachine(), &GetWorld().GetMachine(kSource)});
    PartitionOneWay(kDestination, kSource);
    PartitionOneWay(kPeerHost, kSource);
    PartitionOneWay(kPeerHost, kDestination);
    DropMessages(wire::AttemptMessage::ABORT);
  });
  StartMigration(guest_, kDestination);
  RunUntilPhase(MigrationPhase::kCut);
  const Future<v1::GuestReply> notification = StartCall(peer_, calls::Notify(peer_port_));
  RunFor(3s);
  const records::VmRecord record = GetWorld().ReadVm(guest_)->record;
  ASSERT_TRUE(record.is_abort_decided());
  // A peer that routed by the abort's epoch would ignore the destination's.
  EXPECT_EQ(record.epoch(), 1);

  // The source claims its copy first, so the destination's claim commits.
  RestartDirectoryFrom(backup_);
  GetFabric().RemoveAllFaults();
  const uint64_t fault = CutOffFromDirectory(kDestination);
  PartitionOneWay(kPeerHost, kSource);
  PartitionOneWay(kPeerHost, kDestination);
  RunFor(5s);
  CutOffFromDirectory(kSource);
  GetFabric().RemoveFault(fault);
  RunFor(5s);
  GetFabric().RemoveAllFaults();
  EXPECT_EQ(WaitForOwner(guest_), kDestination);
  Await(notification);
  EXPECT_THAT(Call(peer_, calls::Notify(peer_port_)), Succeeded());
}

TEST_F(RestoredHandoffTest, PeerReachesTheOwnerAfterARestoreErasesAnAbortWithWitnesses) {
  OnNextPhase(MigrationPhase::kCut, [this](const MigrationEvent&) {
    backup_ = GetDirectory().GetDatabase().CreateBackup();
    CutOffFromDirectory(kDestination);
    GetFabric().AddFault({&GetDirectory().GetMachine(), &GetWorld().GetMachine(kSource)});
    PartitionOneWay(kDestination, kSource);
    PartitionOneWay(kPeerHost, kSource);
    PartitionOneWay(kPeerHost, kDestination);
    DropMessages(wire::AttemptMessage::ABORT);
  });
  StartMigration(guest_, kDestination);
  RunUntilPhase(MigrationPhase::kCut);
  const Future<v1::GuestReply> notification = StartCall(peer_, calls::Notify(peer_port_));
  RunFor(3s);
  const records::VmRecord record = GetWorld().ReadVm(guest_)->record;
  ASSERT_TRUE(record.is_abort_decided());
  // A peer that routed by the abort's epoch would ignore the destination's.
  EXPECT_EQ(record.epoch(), 1);

  // The source claims its copy first, so the destination's claim commits.
  RestartDirectoryFrom(backup_);
  GetFabric().RemoveAllFaults();
  const uint64_t fault = CutOffFromDirectory(kDestination);
  PartitionOneWay(kPeerHost, kSource);
  PartitionOneWay(kPeerHost, kDestination);
  RunFor(5s);
  CutOffFromDirectory(kSource);
  GetFabric().RemoveFault(fault);
  RunFor(5s);
  GetFabric().RemoveAllFaults();
  EXPECT_EQ(WaitForOwner(guest_), kDestination);
  Await(notification);
  EXPECT_THAT(Call(peer_, calls::Notify(peer_port_)), Succeeded());
}

TEST_F(RestoredHandoffTest, RejectDoesNotResumeAVmThatWasDestroyedInPlaceOfADecision) {
  RemoveWitnessCandidates();
  OnNextPhase(MigrationPhase::kPaused, [this](const MigrationEvent&) {
    backup_ = GetDirectory().GetDatabase().CreateBackup();
    CutOffFromDirectory(kSource);
    PartitionOneWay(kSource, kDestination);
    PartitionOneWay(kDestination, kSource);
  });
  StartMigration(guest_, kDestination);
  RunFor(20s);
  // This erases the destination's record of its rejection.
  RestartDirectoryFrom(backup_);
  GetFabric().RemoveAllFaults();
  PartitionOneWay(kSource, kDestination);
  ASSERT_TRUE(GetWorld().RunUntil([&] { return GetWorld().ReadVm(guest_)->NeedsDecision(); }, 20s));
  RunFor(3s);

  CutOffFromDirectory(kSource);
  VirtualHost& host = GetHost(kSpareHost);
  host.GetProcess().Post([&] {
    host.KeepRequest(host.GetFleetDirectory().DestroyLostVm(
        guest_, [](const absl::Status& status) { EXPECT_EQ(status, absl::OkStatus()); }));
  });
  RunFor(100ms);
  GetFabric().RemoveAllFaults();
  CutOffFromDirectory(kSource);
  RunFor(1s);
  GetFabric().RemoveAllFaults();
  RunFor(10s);
  EXPECT_TRUE(GetHost(kSource).GetCore().ListVms().empty());
}

TEST_F(RestoredHandoffTest, DestructionDoesNotWaitForAnAttemptThatARestoreHasReopened) {
  const Future<v1::AttemptSummary> migration = StartStalledMigration();
  const MemoryDatabase::Backup backup = GetDirectory().GetDatabase().CreateBackup();
  Deliver();
  ASSERT_THAT(Await(migration), IsCompleted());
  RunFor(5s);
  GetDirectory().SetAllMembersUp(false);
  const auto result = std::make_shared<std::optional<absl::Status>>();
  GetHost(kDestination).GetProcess().Post([this, result] {
    GetHost(kDestination).GetCore().DestroyVm(guest_, [result](const absl::Status& status) {
      *result = status;
    });
  });
  RestoreDirectory(backup);
  GetDirectory().SetAllMembersUp(true);
  EXPECT_EQ(Await(result), absl::OkStatus());
}

TEST_F(RestoredHandoffTest, NoCutStartsWhileTheDirectoryIsDown) {
  const Future<v1::AttemptSummary> migration = StartStalledMigration();
  GetDirectory().SetAllMembersUp(false);
  RunFor(1500ms);
  Deliver();
  RunFor(10s);
  EXPECT_FALSE(migration->has_value());
  EXPECT_THAT(Call(peer_, calls::Notify(peer_port_)), Succeeded());
  GetDirectory().SetAllMembersUp(true);
  EXPECT_THAT(Await(migration), IsCompleted());
}

}  // namespace
}  // namespace cutover::simulator

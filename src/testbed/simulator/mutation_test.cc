// The mutations that the swarm does not catch, or too rarely: one only costs time, and the others
// need an event within a round trip to the directory, or a handoff within a restore. Each
// transcript runs with and without its mutation.
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

class MutationTest : public TranscriptTest, public testing::WithParamInterface<Mutation> {
 protected:
  MutationTest() : TranscriptTest(kPeerHost, CreateOptions(GetParam())) {}

  static bool IsRuleKept() { return GetParam() == Mutation::kNone; }

  // In a generation after the first.
  bool HasReported(uint32_t host) {
    const auto entry =
        GetWorld().GetDirectory().GetDatabase().Get(GetHostKey(GetHost(host).GetName()));
    const GenerationId generation = GetHost(host).GetVmDirectory().GetGenerationId();
    return entry && generation != first_generation_ &&
           DecodeHost(*entry)->record.reported_generation() == generation;
  }

  // As if the decision's write had reached the restored directory before a new generation began.
  void RestoreWithDecision(MemoryDatabase::Backup backup, records::VmRecord::State state) {
    std::string& value = backup.entries.at(GetVmKey(guest_)).value;
    records::VmRecord record;
    ASSERT_TRUE(record.ParseFromString(value));
    record.set_state(state);
    if (state == records::VmRecord::ABORTED) record.set_epoch(record.attempt_epoch() + 1);
    value = record.SerializeAsString();
    RestartDirectoryFrom(backup);
    RunFor(10s);
  }

  bool IsRecordedAsLive() {
    const std::optional<VmView> view = GetWorld().ReadVm(guest_);
    return view && view->generation.is_open && !view->IsLost();
  }

  const GenerationId first_generation_ = GetHost(kSource).GetVmDirectory().GetGenerationId();
};

using DestinationMarkerTest = MutationTest;
INSTANTIATE_TEST_SUITE_P(KeptAndBroken, DestinationMarkerTest,
                         testing::Values(Mutation::kNone, Mutation::kNoDestinationMarker));

TEST_P(DestinationMarkerTest, RepairsTheRouteOfAnIdlePeerWhenTheSourceDies) {
  OnNextPhase(MigrationPhase::kCut,
              [&](const MigrationEvent&) { PartitionOneWay(kSource, kPeerHost); });
  KillAtPhase(MigrationPhase::kReady, kSource);
  StartMigration(guest_, kDestination);
  RunUntilPhase(MigrationPhase::kGateOpened);
  RunFor(100ms);
  EXPECT_EQ(GetHost(kPeerHost).GetCore().FindOwner(guest_) == GetHost(kDestination).GetName(),
            IsRuleKept());
}

using ReclaimTest = MutationTest;
INSTANTIATE_TEST_SUITE_P(KeptAndBroken, ReclaimTest,
                         testing::Values(Mutation::kNone, Mutation::kConfirmWhileReclaiming));

TEST_P(ReclaimTest, KeepsTheOnlyCopyWhenALateResumedArrives) {
  FilterPackets(FilterAction::kHold, [](const auto&, const DecodedPacket& packet) {
    return packet.Contains(wire::AttemptMessage::RESUMED);
  });
  OnNextPhase(MigrationPhase::kReleased, [&](const MigrationEvent&) {
    GetFabric().AddFault(
        {&GetWorld().GetMachine(kDestination), &GetWorld().GetDirectory().GetMachine()});
  });
  StartMigration(guest_, kDestination);
  RunUntilPhase(MigrationPhase::kResumed);
  GetHost(kDestination).Kill();
  GetWorld().FenceHost(kDestination);
  const auto is_reclaiming = [&] {
    return GetHost(kSource).GetCore().ListVms().front().wait_reason.find("reclaim") !=
           std::string::npos;
  };
  ASSERT_TRUE(GetWorld().RunUntil(is_reclaiming, 5s));
  Deliver();
  EXPECT_EQ(WaitForOwner(guest_) == kSource, IsRuleKept());
}

using ErasedCommitTest = MutationTest;
INSTANTIATE_TEST_SUITE_P(KeptAndBroken, ErasedCommitTest,
                         testing::Values(Mutation::kNone, Mutation::kDecideWithOneClaim,
                                         Mutation::kActWithoutVotes,
                                         Mutation::kTakeOverWithoutVotes));

TEST_P(ErasedCommitTest, SourceDoesNotResumeAVmThatItsDeadDestinationHasChanged) {
  const MemoryDatabase::Backup backup = CommitWithoutSource();
  WritePage(kPrivatePage, "new");
  GetHost(kDestination).Kill();
  RestartDirectoryFrom(backup);
  GetFabric().RemoveAllFaults();
  GetWorld().FenceHost(kDestination);
  RunFor(30s);
  EXPECT_EQ(FindOwner(guest_) == nullptr, IsRuleKept());
  if (!IsRuleKept()) GetViolations() = {};
}

using OldAbortTest = MutationTest;
INSTANTIATE_TEST_SUITE_P(KeptAndBroken, OldAbortTest,
                         testing::Values(Mutation::kNone, Mutation::kTrustOldAbort));

TEST_P(OldAbortTest, SourceDoesNotBelieveAnAbortThatCrossedARestore) {
  const MemoryDatabase::Backup backup = CommitWithoutSource();
  GetFabric().RemoveAllFaults();
  PartitionOneWay(kDestination, kSource);
  CutOffFromDirectory(kDestination);
  RestoreWithDecision(backup, records::VmRecord::ABORTED);
  EXPECT_EQ(std::exchange(GetViolations(), {}).IsEmpty(), IsRuleKept());
}

using OldCommitTest = MutationTest;
INSTANTIATE_TEST_SUITE_P(KeptAndBroken, OldCommitTest,
                         testing::Values(Mutation::kNone, Mutation::kKeepOldCommit));

TEST_P(OldCommitTest, DestinationDoesNotBelieveACommitThatCrossedARestore) {
  MemoryDatabase::Backup backup;
  OnNextPhase(MigrationPhase::kCut, [&](const MigrationEvent&) {
    backup = GetWorld().GetDirectory().GetDatabase().CreateBackup();
    CutOffFromDirectory(kDestination);
    PartitionOneWay(kDestination, kSource);
    DropMessages(wire::AttemptMessage::ABORT);
  });
  ASSERT_THAT(Migrate(guest_, kDestination), IsAborted());
  GetFabric().RemoveAllFaults();
  CutOffFromDirectory(kSource);
  RestoreWithDecision(backup, records::VmRecord::COMMITTED);
  EXPECT_EQ(std::exchange(GetViolations(), {}).IsEmpty(), IsRuleKept());
}

using OldFinalTest = MutationTest;
INSTANTIATE_TEST_SUITE_P(KeptAndBroken, OldFinalTest,
                         testing::Values(Mutation::kNone, Mutation::kAcceptOldFinal));

TEST_P(OldFinalTest, VmDoesNotPassToAHostThatHasReported) {
  const MemoryDatabase::Backup backup = GetWorld().GetDirectory().GetDatabase().CreateBackup();
  // The destination sees a later revision, and so starts a generation at once.
  for (int count = 0; count < 20; ++count) CreateVm(kDestination);
  StartStalledMigration();
  CutOffFromDirectory(kSource);
  GetFabric().AddFault({&GetWorld().GetDirectory().GetMachine(), &GetWorld().GetMachine(kSource)});
  RestartDirectoryFrom(backup);
  ASSERT_TRUE(GetWorld().RunUntil([&] { return HasReported(kDestination); }, 1s));
  CutOffFromDirectory(kDestination);
  Deliver();
  RunFor(100ms);
  GetFabric().RemoveAllFaults();
  CutOffFromDirectory(kDestination);
  RunFor(20s);
  EXPECT_NE(FindOwner(guest_), nullptr);
  EXPECT_EQ(IsRecordedAsLive(), IsRuleKept());
}

using EarlyReportTest = MutationTest;
INSTANTIATE_TEST_SUITE_P(KeptAndBroken, EarlyReportTest,
                         testing::Values(Mutation::kNone, Mutation::kReportBeforeClaim));

TEST_P(EarlyReportTest, HostThatIsCutOffAfterItsReportLosesNoVm) {
  RestartDirectoryFrom({});
  ASSERT_TRUE(GetWorld().RunUntil([&] { return HasReported(kSource); }, 5s));
  CutOffFromDirectory(kSource);
  RunFor(20s);
  EXPECT_EQ(IsRecordedAsLive(), IsRuleKept());
}

}  // namespace
}  // namespace cutover::simulator

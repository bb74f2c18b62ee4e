// The mutations that the swarm does not catch: one only costs time, one needs a message to arrive
// within one round trip to the directory, and one a restore during a handoff.
// Each transcript runs with and without its mutation.
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

class MutationTest : public TranscriptTest, public testing::WithParamInterface<Mutation> {
 protected:
  MutationTest() : TranscriptTest(kPeerHost, CreateOptions(GetParam())) {}

  static bool IsRuleKept() { return GetParam() == Mutation::kNone; }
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
                         testing::Values(Mutation::kNone, Mutation::kDecideWithOneClaim));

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

}  // namespace
}  // namespace cutover::simulator

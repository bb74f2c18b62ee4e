// A peer becomes unreachable while the rounds go on.
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

class RequiredPeersTest : public TranscriptTest {
 protected:
  RequiredPeersTest() {
    WritePage(kLastPage, "end");
    HoldPage(kLastPage);
    migration_ = StartMigration(guest_, kDestination, {.require_peers = true});
    RunUntilPhase(MigrationPhase::kPrepared);
    GetHost(kSource).GetCore().SetMigrationsSuspended(true);
    Deliver();
    GetHost(kPeerHost).GetProcess().Pause();
  }

  Future<v1::AttemptSummary> migration_;
};

TEST_F(RequiredPeersTest, OutageOfOverFiveSecondsAbortsTheAttempt) {
  RunFor(5500ms);
  GetHost(kSource).GetCore().SetMigrationsSuspended(false);
  const v1::AttemptSummary summary = Await(migration_);
  EXPECT_THAT(summary, IsAborted());
  EXPECT_THAT(summary.reason(), testing::HasSubstr("peers are required"));
}

TEST_F(RequiredPeersTest, ShorterOutageDoesNot) {
  RunFor(4s);
  GetHost(kPeerHost).GetProcess().Resume();
  RunFor(4s);
  GetHost(kSource).GetCore().SetMigrationsSuspended(false);
  EXPECT_THAT(Await(migration_), IsCompleted());
}

TEST_F(RequiredPeersTest, PeerVetoesADestinationThatItReachedAtFirst) {
  GetHost(kPeerHost).GetProcess().Resume();
  RunFor(1s);
  PartitionOneWay(kDestination, kPeerHost);
  RunFor(6s);
  GetHost(kSource).GetCore().SetMigrationsSuspended(false);
  EXPECT_THAT(Await(migration_).reason(), testing::HasSubstr("cannot connect"));
}

TEST_F(RequiredPeersTest, ShorterVetoOnlyDelaysTheCut) {
  GetHost(kPeerHost).GetProcess().Resume();
  RunFor(1s);
  PartitionOneWay(kDestination, kPeerHost);
  RunFor(2s);
  GetHost(kSource).GetCore().SetMigrationsSuspended(false);
  RunFor(1s);
  EXPECT_EQ(WaitForOwner(guest_), kSource);
  GetFabric().RemoveAllFaults();
  EXPECT_THAT(Await(migration_), IsCompleted());
}

// The first round cannot end while its host's migrations are suspended.
class FirstRoundPeerTest : public TranscriptTest {
 protected:
  v1::AttemptSummary MigrateWithOutage(Duration outage) {
    GetHost(kSource).GetCore().SetMigrationsSuspended(true);
    const auto migration = StartMigration(guest_, kDestination, {.require_peers = true});
    RunFor(1s);
    GetFabric().AddFault({.to = &GetWorld().GetMachine(kPeerHost), .is_partitioned = true});
    RunFor(outage);
    GetFabric().RemoveAllFaults();
    RunFor(2s);
    GetHost(kSource).GetCore().SetMigrationsSuspended(false);
    return Await(migration);
  }
};

TEST_F(FirstRoundPeerTest, OutageOfOverFiveSecondsAbortsTheAttempt) {
  EXPECT_THAT(MigrateWithOutage(5500ms).reason(), testing::HasSubstr("peers are required"));
}

TEST_F(FirstRoundPeerTest, ShorterOutageDoesNot) {
  EXPECT_THAT(MigrateWithOutage(4700ms), IsCompleted());
}

// Each test ends all but at most one of the guest's relations to its peer.
class FormerPeerTest : public TranscriptTest {
 protected:
  void CloseChannel() {
    EXPECT_THAT(Call(peer_, calls::Close(peer_port_)), Succeeded());
    EXPECT_THAT(Call(guest_, calls::Close(guest_port_)), Succeeded());
  }

  void RevokeGrant() {
    EXPECT_THAT(Call(peer_, calls::Unmap(handle_)), Succeeded());
    EXPECT_THAT(Call(guest_, calls::Revoke(1)), Succeeded());
  }

  v1::AttemptSummary MigrateWithPausedPeer() {
    GetHost(kPeerHost).GetProcess().Pause();
    return Await(StartMigration(guest_, kDestination, {.require_peers = true}));
  }
};

TEST_F(FormerPeerTest, VmThatSharesNothingIsNotRequired) {
  CloseChannel();
  RevokeGrant();
  EXPECT_THAT(MigrateWithPausedPeer(), IsCompleted());
}

TEST_F(FormerPeerTest, SilentFormerPeerDoesNotHideTheOutageOfACurrentOne) {
  CloseChannel();
  RevokeGrant();
  const VmId current = CreateVm(kSpareHost, 1);
  const uint32_t port = Call(guest_, calls::AllocatePort(current)).port();
  ASSERT_THAT(Call(current, calls::Bind(guest_, port)), Succeeded());
  WritePage(kLastPage, "end");
  HoldPage(kLastPage);
  GetHost(kPeerHost).GetProcess().Pause();
  const auto migration = StartMigration(guest_, kDestination, {.require_peers = true});
  RunUntilPhase(MigrationPhase::kPrepared);
  GetHost(kSource).GetCore().SetMigrationsSuspended(true);
  Deliver();
  RunFor(100ms);
  GetHost(kSpareHost).GetProcess().Pause();
  RunFor(5500ms);
  GetHost(kSource).GetCore().SetMigrationsSuspended(false);
  EXPECT_THAT(Await(migration).reason(), testing::HasSubstr("peers are required"));
}

TEST_F(FormerPeerTest, OnlyACurrentPeerVetoesTheDestination) {
  PartitionOneWay(kDestination, kPeerHost);
  CloseChannel();
  EXPECT_THAT(Migrate(guest_, kDestination).reason(), testing::HasSubstr("cannot connect"));
  RevokeGrant();
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
}

TEST_F(FormerPeerTest, PeerOfAPortIsRequired) {
  RevokeGrant();
  EXPECT_THAT(MigrateWithPausedPeer(), IsAborted());
}

TEST_F(FormerPeerTest, PeerOfAGrantIsRequired) {
  CloseChannel();
  EXPECT_THAT(MigrateWithPausedPeer(), IsAborted());
}

TEST_F(FormerPeerTest, PeerOfAMappingIsRequired) {
  CloseChannel();
  RevokeGrant();
  Call(guest_, calls::Map(peer_, Call(peer_, calls::Grant(guest_, kSharedPage)).ref()));
  EXPECT_THAT(MigrateWithPausedPeer(), IsAborted());
}

TEST_F(FormerPeerTest, TargetOfAnUnacknowledgedCloseIsRequired) {
  RevokeGrant();
  FilterStreamFramesFrom(kSource, FilterAction::kDrop);
  StartCall(guest_, calls::Close(guest_port_));
  RunFor(10ms);
  EXPECT_THAT(MigrateWithPausedPeer(), IsAborted());
}

}  // namespace
}  // namespace cutover::simulator

// A peer becomes unreachable after it has answered PREPARE, while the rounds go on.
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

}  // namespace
}  // namespace cutover::simulator

// How a source has its peers' hosts connect to the destination before PREPARE.
#include "migration/peer_introducer.h"
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

// The guest has a peer on kPeerHost and another on kSpareHost.
class IntroductionTest : public TranscriptTest {
 protected:
  IntroductionTest() {
    const VmId other_peer = CreateVm(kSpareHost);
    Call(other_peer, calls::Bind(guest_, Call(guest_, calls::AllocatePort(other_peer)).port()));
  }

  // Counts introductions and PREPAREs, and applies `action` to the replies to introductions.
  void FilterReplies(FilterAction action) {
    FilterPackets(action, [this](const auto&, const DecodedPacket& packet) {
      bool has_reply = false;
      for (const wire::Control& control : packet.controls) {
        if (control.has_prepare()) {
          ++(control.prepare().route().epoch() == PeerIntroducer::kEpoch ? introduction_count_
                                                                         : prepare_count_);
        }
        has_reply |= control.has_prepare_reply() &&
                     control.prepare_reply().epoch() == PeerIntroducer::kEpoch;
      }
      return has_reply;
    });
  }

  int introduction_count_ = 0;
  int prepare_count_ = 0;
};

TEST_F(IntroductionTest, NextHostAndPrepareWaitForTheReply) {
  FilterReplies(FilterAction::kHold);
  const auto migration = StartMigration(guest_, kDestination);
  RunFor(20ms);
  EXPECT_EQ(introduction_count_, 1);
  GetFabric().ReleaseHeld();
  RunFor(20ms);
  EXPECT_EQ(introduction_count_, 2);
  EXPECT_EQ(prepare_count_, 0);
  Deliver();
  RunFor(20ms);
  EXPECT_TRUE(migration->has_value());
}

TEST_F(IntroductionTest, SilentHostsOnlyDelayTheMigration) {
  FilterReplies(FilterAction::kDrop);
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
  EXPECT_EQ(introduction_count_, 2);
}

TEST_F(IntroductionTest, HostsAreIntroducedToADestinationOnce) {
  FilterReplies(FilterAction::kDeliver);
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
  EXPECT_THAT(Migrate(guest_, kSource), IsCompleted());
  EXPECT_EQ(introduction_count_, 4);
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
  EXPECT_EQ(introduction_count_, 4);
}

TEST_F(IntroductionTest, CancelledAttemptDoesNotHoldUpTheNext) {
  const VmId second = CreateVm(kSource);
  FilterReplies(FilterAction::kDrop);
  const auto cancelled = StartMigration(guest_, kDestination);
  RunFor(20ms);
  const auto migration = StartMigration(second, kDestination);
  RunFor(20ms);
  EXPECT_FALSE(migration->has_value());
  GetHost(kSource).GetProcess().Post([&] { GetHost(kSource).GetCore().CancelMigration(guest_); });
  RunFor(20ms);
  EXPECT_TRUE(migration->has_value());
  EXPECT_THAT(Await(cancelled), IsAborted());
}

}  // namespace
}  // namespace cutover::simulator

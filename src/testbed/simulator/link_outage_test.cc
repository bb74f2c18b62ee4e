// What a host sends to another during an outage of their link, and after it.
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

// Each peer makes as many writes as fill one segment of the link's window.
constexpr uint32_t kWritesPerPeer = 6;
constexpr uint32_t kWindowBytes = 2 * kWritesPerPeer * kPageSize;
constexpr uint32_t kPeerCount = 10;

class LinkOutageTest : public TranscriptTest {
 protected:
  LinkOutageTest() : TranscriptTest(kPeerHost, CreateSmallWindowOptions()) {
    for (uint32_t index = 0; index < kPeerCount; ++index) {
      const VmId peer = CreateVm(kPeerHost);
      const uint32_t ref = Call(guest_, calls::Grant(peer, kSharedPage)).ref();
      handles_.emplace_back(peer, Call(peer, calls::Map(guest_, ref)).handle());
    }
  }

  static WorldOptions CreateSmallWindowOptions() {
    return CreateWorldOptions(4, {.channel = {.window_bytes = kWindowBytes}});
  }

  void CountWrites(const DecodedPacket& packet) {
    for (const StreamFrame& frame : packet.stream_frames)
      sent_write_count_ += frame.operations.size() / kPageSize;
  }

  // Applies `action` to the packets from kSource to kPeerHost, or only to those after the first
  // write.
  void FilterReplies(FilterAction action, bool is_only_after_write = false) {
    FilterPackets(action, [=, this](const auto& transmission, const auto& packet) {
      CountWrites(packet);
      return &transmission.from == &GetWorld().GetMachine(kSource) &&
             &transmission.to == &GetWorld().GetMachine(kPeerHost) &&
             (!is_only_after_write || sent_write_count_ > 0);
    });
  }

  void StartOutage(FilterAction action) {
    FilterReplies(action);
    calls_.push_back(StartCall(peer_, calls::Notify(peer_port_)));
    RunFor(500ms);
    ASSERT_EQ(GetHost(kPeerHost).GetCounters().Get(Counter::kLinkOutages), 1);
  }

  void StartWrites() {
    for (const auto& [peer, handle] : handles_) {
      for (uint32_t index = 0; index < kWritesPerPeer; ++index) {
        calls_.push_back(
            StartCall(peer, calls::WriteGrant(handle, 0, std::string(kPageSize, 'x'))));
      }
    }
    RunFor(10ms);
  }

  void ExpectWritesApplied() {
    for (const auto& call : calls_) EXPECT_THAT(Await(call), Succeeded());
    EXPECT_EQ(ReadPage(kSharedPage), "xxx");
  }

  std::vector<std::pair<VmId, uint32_t>> handles_;
  std::vector<Future<v1::GuestReply>> calls_;
  size_t sent_write_count_ = 0;
};

TEST_F(LinkOutageTest, NewOperationsWaitForItsEndAndAreSentOnce) {
  StartOutage(FilterAction::kDrop);
  StartWrites();
  RunFor(200ms);
  EXPECT_EQ(sent_write_count_, 0);
  FilterReplies(FilterAction::kDeliver);
  RunFor(60ms);
  EXPECT_EQ(sent_write_count_, kWritesPerPeer * kPeerCount);
  ExpectWritesApplied();
}

TEST_F(LinkOutageTest, BacklogInFlightIsBoundedAcrossStreams) {
  StartOutage(FilterAction::kDrop);
  StartWrites();
  FilterReplies(FilterAction::kHold, /*is_only_after_write=*/true);
  GetWorld().RunUntil([&] { return sent_write_count_ > 0; }, 1s);
  RunFor(5ms);
  EXPECT_EQ(sent_write_count_, 4 * kWritesPerPeer);
  Deliver();
  ExpectWritesApplied();
}

TEST_F(LinkOutageTest, LostPongsOfTheBacklogDoNotCloseTheWindowForGood) {
  StartOutage(FilterAction::kDrop);
  StartWrites();
  FilterReplies(FilterAction::kDrop, /*is_only_after_write=*/true);
  GetWorld().RunUntil([&] { return sent_write_count_ > 0; }, 1s);
  RunFor(5ms);
  Deliver();
  ExpectWritesApplied();
}

TEST_F(LinkOutageTest, WaitingOperationsFollowTheirTargetToAnotherHost) {
  StartOutage(FilterAction::kDrop);
  StartWrites();
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
  ExpectWritesApplied();
}

TEST_F(LinkOutageTest, WaitingOperationsMoveWithTheirSender) {
  StartOutage(FilterAction::kDrop);
  StartWrites();
  for (const auto& [peer, handle] : handles_)
    EXPECT_THAT(Migrate(peer, kDestination), IsCompleted());
  calls_.erase(calls_.begin());
  ExpectWritesApplied();
}

TEST_F(LinkOutageTest, AnyPacketFromTheHostReleasesOneSegment) {
  StartOutage(FilterAction::kDrop);
  StartWrites();
  FilterPackets(FilterAction::kDrop, [this](const auto&, const auto& packet) {
    CountWrites(packet);
    return packet.Contains(wire::Control::kPong);
  });
  StartCall(guest_, calls::Notify(guest_port_));
  RunFor(5ms);
  EXPECT_EQ(sent_write_count_, kWritesPerPeer);
}

TEST_F(LinkOutageTest, LatePongsDoNotLengthenTheRetransmissionTimeout) {
  StartOutage(FilterAction::kHold);
  Deliver();
  RunFor(5ms);
  FilterStreamFramesFrom(kPeerHost, FilterAction::kDrop);
  const Future<v1::GuestReply> notify = StartCall(peer_, calls::Notify(peer_port_));
  RunFor(2ms);
  Deliver();
  RunFor(15ms);
  EXPECT_TRUE(notify->has_value());
}

}  // namespace
}  // namespace cutover::simulator

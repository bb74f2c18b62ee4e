// Ways in which a cut can lose or repeat a change to a channel.
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using ChannelRacesTest = TranscriptTest;

class ChannelPhaseTest : public TranscriptTest, public testing::WithParamInterface<MigrationPhase> {
 protected:
  // Migrates the guest while `vm` makes the calls in the parameter's phase, and then stays silent.
  void MigrateDuringCalls(VmId vm, const std::vector<ApiCall>& calls) {
    std::vector<Future<v1::GuestReply>> replies;
    OnNextPhase(GetParam(), [&](const MigrationEvent&) {
      for (const ApiCall& call : calls) replies.push_back(StartCall(vm, call));
    });
    EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
    RunFor(10ms);
    ASSERT_EQ(replies.size(), calls.size());
    for (const auto& reply : replies) EXPECT_THAT(Await(reply), Succeeded());
  }
};

INSTANTIATE_TEST_SUITE_P(EachPhase, ChannelPhaseTest, testing::ValuesIn(kAllPhases));

TEST_P(ChannelPhaseTest, LoneRingKickReachesTheGuestWithItsWrite) {
  MigrateDuringCalls(peer_, {calls::WriteGrant(handle_, 0, "req"), calls::Notify(peer_port_)});
  EXPECT_THAT(TakePending(guest_), ElementsAre(guest_port_));
  EXPECT_EQ(ReadPage(kSharedPage), "req");
}

TEST_P(ChannelPhaseTest, LoneNotificationFromTheGuestReachesItsPeer) {
  MigrateDuringCalls(guest_, {calls::Notify(guest_port_)});
  EXPECT_THAT(TakePending(peer_), ElementsAre(peer_port_));
}

TEST_P(ChannelPhaseTest, RebindTakesEffectOnce) {
  MigrateDuringCalls(peer_, {calls::Rebind(peer_port_, guest_, guest_port_)});
  const v1::GuestReply port = Call(guest_, calls::GetPort(guest_port_));
  EXPECT_EQ(port.state(), "bound");
  EXPECT_EQ(port.bind_count(), 2);
}

TEST_P(ChannelPhaseTest, ChannelFromANewPeerIsOpened) {
  const VmId new_peer = CreateVm(kSpareHost);
  const uint32_t port = Call(guest_, calls::AllocatePort(new_peer)).port();
  MigrateDuringCalls(new_peer, {calls::Bind(guest_, port)});
  EXPECT_THAT(Call(new_peer, calls::Notify(1)), Succeeded());
  EXPECT_THAT(TakePending(guest_), ElementsAre(port));
  EXPECT_EQ(Call(guest_, calls::GetPort(port)).bind_count(), 1);
}

TEST_F(ChannelRacesTest, RebindWhoseAcknowledgmentIsLostBeforeTheCutIsNotRepeated) {
  FilterStreamFramesFrom(kSource, FilterAction::kDrop);
  const auto rebind = StartCall(peer_, calls::Rebind(peer_port_, guest_, guest_port_));
  RunFor(1ms);
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
  EXPECT_THAT(Await(rebind), Succeeded());
  EXPECT_EQ(Call(guest_, calls::GetPort(guest_port_)).bind_count(), 2);
}

TEST_F(ChannelRacesTest, BothEndsCloseAtOnceAndReuseTheirPorts) {
  FilterPackets(FilterAction::kHold,
                [](const auto&, const auto& packet) { return !packet.stream_frames.empty(); });
  const auto guest_close = StartCall(guest_, calls::Close(guest_port_));
  const auto peer_close = StartCall(peer_, calls::Close(peer_port_));
  RunFor(1ms);
  EXPECT_EQ(Call(guest_, calls::AllocatePort(peer_)).port(), guest_port_);
  const auto bind = StartCall(peer_, calls::Bind(guest_, guest_port_));
  RunFor(1ms);
  Deliver();
  for (const auto& reply : {guest_close, peer_close, bind}) EXPECT_THAT(Await(reply), Succeeded());
  EXPECT_EQ(Call(guest_, calls::GetPort(guest_port_)).state(), "bound");
  EXPECT_EQ(Call(peer_, calls::GetPort(peer_port_)).state(), "bound");
}

TEST_F(ChannelRacesTest, OldNotifyDoesNotReachAReusedPortNumber) {
  const VmId new_peer = CreateVm(kSpareHost);
  FilterStreamFramesFrom(kPeerHost, FilterAction::kHold);
  const auto notify = StartCall(peer_, calls::Notify(peer_port_));
  RunFor(1ms);
  StartCall(guest_, calls::Close(guest_port_));
  RunFor(1ms);
  EXPECT_EQ(Call(guest_, calls::AllocatePort(new_peer)).port(), guest_port_);
  EXPECT_THAT(Call(new_peer, calls::Bind(guest_, guest_port_)), Succeeded());
  Deliver();
  EXPECT_EQ(Await(notify).error(), "port_not_bound");
  EXPECT_THAT(TakePending(guest_), IsEmpty());
}

TEST_F(ChannelRacesTest, NotifyThatOvertakesTheResultOfARebindOutlivesItsSender) {
  const uint32_t ref = Call(peer_, calls::Grant(guest_, kSharedPage)).ref();
  const uint32_t handle = Call(guest_, calls::Map(peer_, ref)).handle();
  // A frame that follows a large lost result acknowledges nothing, so the bind stays unfinished.
  FilterPackets(FilterAction::kDrop, [](const Transmission& transmission, const auto&) {
    return transmission.packet.size() > kPageSize;
  });
  StartCall(guest_, calls::ReadGrant(handle, 0, kPageSize));
  const auto rebind = StartCall(guest_, calls::Rebind(guest_port_, peer_, peer_port_));
  RunFor(1ms);
  EXPECT_THAT(Call(peer_, calls::Notify(peer_port_)), Succeeded());
  ASSERT_FALSE(rebind->has_value());
  GetWorld().RestartHost(kPeerHost);
  EXPECT_EQ(Await(rebind).error(), "outcome_unknown");
  EXPECT_THAT(TakePending(guest_), ElementsAre(guest_port_));
}

// The parameter is the guest's second destination.
class TwoHopTest : public TranscriptTest, public testing::WithParamInterface<uint32_t> {};

INSTANTIATE_TEST_SUITE_P(BackAndOnward, TwoHopTest, testing::Values(kSource, kSpareHost));

TEST_P(TwoHopTest, FramesOfTheEarlierAttemptChangeNothing) {
  struct Copy {
    HostRef from;
    VirtualHost* to;
    std::string packet;
  };
  std::vector<Copy> copies;
  GetFabric().SetFilter([&](const Transmission& transmission) {
    for (uint32_t index = 0; index < GetWorld().GetHostCount(); ++index) {
      if (&transmission.to != &GetWorld().GetMachine(index) || transmission.packet.empty())
        continue;
      copies.push_back({transmission.from.network->GetSelf(), &GetHost(index),
                        std::string(AsText(transmission.packet))});
    }
    return FilterAction::kDeliver;
  });
  const auto replay_copies = [&](const MigrationEvent&) {
    for (const Copy& copy : copies) {
      copy.to->GetProcess().Post(
          [copy] { copy.to->GetCore().OnPacket(copy.from, AsBytes(copy.packet)); });
    }
  };
  StartCall(peer_, calls::WriteGrant(handle_, 0, "old"));
  OnNextPhase(MigrationPhase::kCut,
              [&](const MigrationEvent&) { StartCall(peer_, calls::Notify(peer_port_)); });
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
  EXPECT_EQ(WaitForOwner(guest_), kDestination);
  Deliver();
  EXPECT_THAT(TakePending(guest_), ElementsAre(guest_port_));
  EXPECT_THAT(Call(peer_, calls::WriteGrant(handle_, 0, "new")), Succeeded());

  for (const MigrationPhase phase : kAllPhases) OnNextPhase(phase, replay_copies);
  EXPECT_THAT(Migrate(guest_, GetParam()), IsCompleted());
  EXPECT_EQ(WaitForOwner(guest_), GetParam());
  EXPECT_EQ(ReadPage(kSharedPage), "new");
  EXPECT_THAT(TakePending(guest_), IsEmpty());
  EXPECT_THAT(Call(peer_, calls::Notify(peer_port_)), Succeeded());
  RunFor(10s);
  EXPECT_TRUE(GetHost(kDestination).GetCore().IsEmpty());
}

TEST_F(ChannelRacesTest, SiblingsThatSwapHostsKeepTheirChannel) {
  Future<v1::GuestReply> notify;
  OnNextPhase(MigrationPhase::kCut,
              [&](const MigrationEvent&) { notify = StartCall(peer_, calls::Notify(peer_port_)); });
  const auto migration = StartMigration(guest_, kPeerHost);
  EXPECT_THAT(Migrate(peer_, kSource), IsCompleted());
  EXPECT_THAT(Await(migration), IsCompleted());
  EXPECT_THAT(Await(notify), Succeeded());
  EXPECT_THAT(TakePending(guest_), ElementsAre(guest_port_));
}

}  // namespace
}  // namespace cutover::simulator

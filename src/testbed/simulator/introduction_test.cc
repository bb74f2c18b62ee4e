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

  // A source introduces the witnesses to its destination. No peer is on either host.
  bool IsBetweenSides(const Transmission& sent) {
    const auto is_side = [this](const Machine& machine) {
      return &machine == &GetWorld().GetMachine(kSource) ||
             &machine == &GetWorld().GetMachine(kDestination);
    };
    return is_side(sent.from) && is_side(sent.to);
  }

  // Counts introductions and PREPAREs, and applies `action` to the replies to introductions.
  void FilterReplies(FilterAction action) {
    FilterPackets(action, [this](const Transmission& sent, const DecodedPacket& packet) {
      if (IsBetweenSides(sent)) return false;
      bool has_reply = false;
      for (const wire::Control& control : packet.controls) {
        if (control.has_prepare()) {
          ++(IsIntroduction(control.prepare()) ? introduction_count_ : prepare_count_);
        }
        has_reply |= control.has_prepare_reply() && IsIntroductionReply(control.prepare_reply());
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

TEST_F(IntroductionTest, HostWithALeavingVmRelaysAnIntroductionToItsDestination) {
  const Machine* spare = &GetWorld().GetMachine(kSpareHost);
  const Machine* peer = &GetWorld().GetMachine(kPeerHost);
  // The introduction of a witness has the encoding of a relayed one. The ring is read first.
  RunFor(1s);
  dynamic_cast<StoreVmDirectory&>(GetHost(kPeerHost).GetVmDirectory()).SetWitnessCandidates({});
  std::vector<std::string> relayed_hosts;
  // Without replies, both attempts stay in their pre-copy.
  FilterPackets(FilterAction::kDrop, [&](const Transmission& sent, const DecodedPacket& packet) {
    for (const wire::Control& control : packet.controls) {
      if (&sent.from != peer || &sent.to != spare || !control.has_prepare()) continue;
      relayed_hosts.push_back(control.prepare().route().host().name());
    }
    return std::ranges::any_of(packet.controls, &wire::Control::has_prepare_reply);
  });
  const auto peer_migration = StartMigration(peer_, kSpareHost);
  const auto migration = StartMigration(guest_, kDestination);
  RunFor(150ms);
  EXPECT_THAT(relayed_hosts, testing::ElementsAre(GetHost(kDestination).GetCore().GetSelf().name));
  Deliver();
  EXPECT_THAT(Await(peer_migration), IsCompleted());
  EXPECT_THAT(Await(migration), IsCompleted());
}

TEST_F(IntroductionTest, RelayForASilentHostDoesNotHideTheNext) {
  bool has_probed_peer = false;
  FilterPackets(FilterAction::kDrop, [&](const Transmission& sent, const DecodedPacket&) {
    has_probed_peer |= &sent.from == &GetWorld().GetMachine(kDestination) &&
                       &sent.to == &GetWorld().GetMachine(kPeerHost);
    return &sent.from == &GetWorld().GetMachine(kSpareHost);
  });
  for (const uint32_t host : {kSpareHost, kPeerHost}) {
    wire::Control control;
    *control.mutable_prepare()->mutable_route()->mutable_host() = GetHost(host).GetRef().ToProto();
    InjectControl(control);
  }
  EXPECT_TRUE(has_probed_peer);
}

// Hosts of version 0.6.0 recognize only this encoding.
TEST_F(IntroductionTest, IntroductionIsAPrepareWithEpochZero) {
  std::vector<uint64_t> epochs;
  FilterPackets(FilterAction::kDeliver, [&](const Transmission& sent, const DecodedPacket& packet) {
    if (IsBetweenSides(sent)) return false;
    for (const wire::Control& control : packet.controls) {
      if (control.has_prepare()) epochs.push_back(control.prepare().route().epoch());
    }
    return false;
  });
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
  EXPECT_THAT(epochs, testing::ElementsAre(0, 0, 2, 2));
  Deliver();
}

class SpreadHandshakesTest : public TranscriptTest {
 protected:
  // More than the page scheduler's window, so that first rounds end one after another.
  static constexpr PageIndex kLargePageCount = 256;
  // For one such VM.
  static constexpr Duration kCopyTime = 20ms;

  static WorldOptions CreateLimitedOptions() {
    WorldOptions options = CreateOptions();
    options.hosts[kSource].bandwidth_bytes_per_second =
        uint64_t{kLargePageCount} * kPageSize * (1s / kCopyTime);
    return options;
  }

  SpreadHandshakesTest() : TranscriptTest(kPeerHost, CreateLimitedOptions()) {}

  // Returns when four first rounds are sent, and the first introduction has just been answered.
  void StartWithLateIntroductions() {
    vms_ = {guest_};
    while (vms_.size() < kVmCount) {
      vms_.push_back(CreateVm(kSource, kLargePageCount));
      for (PageIndex page = 0; page < kLargePageCount; ++page) {
        Call(vms_.back(), calls::WriteMemory(uint64_t{page} * kPageSize, "data"));
      }
    }
    FilterPackets(FilterAction::kHold, [](const auto&, const DecodedPacket& packet) {
      return std::ranges::any_of(packet.controls, &wire::Control::has_prepare_reply);
    });
    for (const VmId vm : vms_) StartMigration(vm, kDestination);
    RunFor(9 * kCopyTime / 2);
    Deliver();
  }

  int64_t CountMovedVms() {
    return std::ranges::count_if(vms_,
                                 [&](VmId vm) { return FindOwner(vm) == &GetHost(kDestination); });
  }

  static constexpr int kVmCount = 20;
  std::vector<VmId> vms_;
};

TEST_F(SpreadHandshakesTest, DestinationContactsNoHostBeforeItsIntroduction) {
  int ping_count = 0;
  const Machine* destination = &GetWorld().GetMachine(kDestination);
  const Machine* source = &GetWorld().GetMachine(kSource);
  FilterPackets(FilterAction::kHold, [&](const Transmission& sent, const DecodedPacket& packet) {
    if (&sent.from == destination && &sent.to != source) ++ping_count;
    return std::ranges::any_of(packet.controls, &wire::Control::has_prepare);
  });
  const auto migration = StartMigration(guest_, kDestination);
  RunFor(50ms);
  EXPECT_EQ(ping_count, 0);
  Deliver();
  EXPECT_THAT(Await(migration), IsCompleted());
}

TEST_F(SpreadHandshakesTest, VmsThatWereCopiedMeanwhileCutAtIntervals) {
  StartWithLateIntroductions();
  RunFor(kCopyTime / 4);
  EXPECT_EQ(CountMovedVms(), 1);
  // The intervals add no time to the copy of all VMs.
  RunFor((kVmCount - 5) * kCopyTime);
  EXPECT_EQ(CountMovedVms(), kVmCount);
}

TEST_F(SpreadHandshakesTest, SlowIntroductionIsFollowedByAPause) {
  const VmId other_peer = CreateVm(kSpareHost);
  Call(other_peer, calls::Bind(guest_, Call(guest_, calls::AllocatePort(other_peer)).port()));
  StartWithLateIntroductions();
  int introduction_count = 0;
  FilterPackets(FilterAction::kDeliver, [&](const auto&, const DecodedPacket& packet) {
    introduction_count += std::ranges::any_of(packet.controls, [](const wire::Control& control) {
      return control.has_prepare() && IsIntroduction(control.prepare());
    });
    return false;
  });
  // The pause is a hundredth of the queued copies' time.
  RunFor(2ms);
  EXPECT_EQ(introduction_count, 0);
  RunFor(3ms);
  EXPECT_EQ(introduction_count, 1);
}

TEST_F(SpreadHandshakesTest, CancellingTheQueuedVmsEndsTheInterval) {
  StartWithLateIntroductions();
  RunFor(2ms);
  GetHost(kSource).GetProcess().Post([&] {
    for (size_t index = 2; index < vms_.size(); ++index) {
      GetHost(kSource).GetCore().CancelMigration(vms_[index]);
    }
  });
  RunFor(kCopyTime / 4);
  EXPECT_EQ(CountMovedVms(), 2);
}

}  // namespace
}  // namespace cutover::simulator

// Late packets that arrive after a host has forgotten what they belong to. Each transcript runs
// with and without the check that makes forgetting safe.
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

class ForgottenStateTest : public TranscriptTest, public testing::WithParamInterface<Mutation> {
 protected:
  ForgottenStateTest() : TranscriptTest(kPeerHost, CreateForgetfulOptions()) {}

  static WorldOptions CreateForgetfulOptions() {
    WorldOptions options = CreateOptions(GetParam());
    for (VirtualHostOptions& host : options.hosts) {
      host.core.migration.max_tombstones = 0;
      host.core.channel.max_gone_streams = 0;
    }
    return options;
  }

  static bool IsRuleKept() { return GetParam() == Mutation::kNone; }

  uint64_t GetCount(uint32_t host, Counter counter) {
    return GetHost(host).GetCore().GetCounters().Get(counter);
  }
};

using ForgottenAttemptTest = ForgottenStateTest;
INSTANTIATE_TEST_SUITE_P(KeptAndBroken, ForgottenAttemptTest,
                         testing::Values(Mutation::kNone, Mutation::kTrustForgottenAttempts));

TEST_P(ForgottenAttemptTest, LateReleaseIsNotRejected) {
  OnNextPhase(MigrationPhase::kReleased, [&](const MigrationEvent&) {
    GetFabric().AddFault(
        {&GetWorld().GetMachine(kSource), &GetWorld().GetDirectory().GetMachine()});
    FilterPackets(FilterAction::kDrop, [](const auto&, const DecodedPacket& packet) {
      return packet.Contains(wire::AttemptMessage::RESUMED) ||
             packet.Contains(wire::AttemptMessage::SETTLED);
    });
  });
  StartMigration(guest_, kDestination);
  RunFor(2s);
  EXPECT_GT(GetCount(kDestination, Counter::kTombstonesForgotten), 0);
  EXPECT_EQ(GetCount(kSource, Counter::kAbortsByReject) == 0, IsRuleKept());
  EXPECT_EQ(std::exchange(GetViolations(), {}).GetMessages().empty(), IsRuleKept());
}

using ForgottenPeerTest = ForgottenStateTest;
INSTANTIATE_TEST_SUITE_P(KeptAndBroken, ForgottenPeerTest,
                         testing::Values(Mutation::kNone, Mutation::kTrustForgottenPeers));

TEST_P(ForgottenPeerTest, LateFrameIsNotAppliedAgain) {
  const VmId visitor = CreateVm(kSpareHost);
  const uint32_t port = Call(guest_, calls::AllocatePort(visitor)).port();
  // The first copy of the visitor's bind is held, and its retransmission is applied.
  FilterPackets(FilterAction::kHold,
                [&, is_first = std::make_shared<bool>(true)](const Transmission& transmission,
                                                             const DecodedPacket& packet) {
                  return &transmission.from == &GetWorld().GetMachine(kSpareHost) &&
                         !packet.stream_frames.empty() && std::exchange(*is_first, false);
                });
  ASSERT_THAT(Call(visitor, calls::Bind(guest_, port)), Succeeded());
  GetHost(kSpareHost).GetProcess().Post([&] {
    GetHost(kSpareHost).GetCore().DestroyVm(visitor, [](const absl::Status&) {});
  });
  RunFor(3s);
  EXPECT_EQ(GetCount(kSource, Counter::kStreamsForgotten), 0) << "a port still names the visitor";
  ASSERT_THAT(Call(guest_, calls::Close(port)), Succeeded());
  // Long enough for the route to expire too.
  RunFor(100s);
  EXPECT_EQ(GetCount(kSource, Counter::kStreamsForgotten), 1);
  ASSERT_THAT(Migrate(guest_, kDestination), IsCompleted());
  RunFor(1s);
  ASSERT_THAT(Migrate(guest_, kSource), IsCompleted());
  RunFor(1s);

  const uint64_t fault = GetFabric().AddFault(
      {&GetWorld().GetMachine(kSource), &GetWorld().GetDirectory().GetMachine()});
  ASSERT_EQ(Call(guest_, calls::AllocatePort(visitor)).port(), port);
  const uint64_t applied_count = GetCount(kSource, Counter::kOperationsApplied);
  GetFabric().ReleaseHeld();
  RunFor(1ms);
  EXPECT_EQ(GetCount(kSource, Counter::kOperationsApplied) == applied_count, IsRuleKept());
  GetFabric().RemoveFault(fault);
  RunFor(5s);
  EXPECT_EQ(Call(guest_, calls::AllocatePort(visitor)).error(), "remote_gone");

  const VmId newcomer = CreateVm(kSpareHost);
  const uint32_t new_port = Call(guest_, calls::AllocatePort(newcomer)).port();
  EXPECT_THAT(Call(newcomer, calls::Bind(guest_, new_port)), Succeeded());
}

}  // namespace
}  // namespace cutover::simulator

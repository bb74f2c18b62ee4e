// What a host measures of its guests' operations. All times are virtual.
#include <gtest/gtest-spi.h>

#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::IsEmpty;
using testing::Lt;

class SendLatencyTest : public TranscriptTest {
 protected:
  Host& GetPeerHost() { return GetHost(kPeerHost).GetCore(); }

  v1::AttemptSummary AwaitRecord(const Future<v1::AttemptSummary>& migration) {
    v1::AttemptSummary summary = Await(migration);
    EXPECT_THAT(summary, IsCompleted());
    return summary;
  }

  Future<v1::AttemptSummary> StartRecordedMigration(uint32_t destination) {
    return StartMigration(guest_, destination, {.waits_for_record = true});
  }

  // The peer's notification waits for `delay`.
  void DelayNotification(Duration delay) {
    FilterStreamFramesFrom(kPeerHost, FilterAction::kHold);
    const auto call = StartCall(peer_, calls::Notify(peer_port_));
    RunFor(delay);
    Deliver();
    EXPECT_THAT(Await(call), Succeeded());
  }
};

TEST_F(SendLatencyTest, EachAcknowledgedOperationIsCountedWithItsOwnLatency) {
  const Histogram before = GetPeerHost().GetSendLatency();
  FilterStreamFramesFrom(kPeerHost, FilterAction::kHold);
  const auto first = StartCall(peer_, calls::Notify(peer_port_));
  RunFor(70ms);
  const auto second = StartCall(peer_, calls::Notify(peer_port_));
  RunFor(30ms);
  Deliver();
  Await(first);
  Await(second);
  Call(peer_, calls::Notify(peer_port_));

  const Histogram& after = GetPeerHost().GetSendLatency();
  const auto count_at_most = [&](Duration limit) {
    return after.CountAtMost(limit.count()) - before.CountAtMost(limit.count());
  };
  EXPECT_EQ(count_at_most(25ms), 1);
  EXPECT_EQ(count_at_most(35ms), 2);
  EXPECT_EQ(count_at_most(95ms), 2);
  EXPECT_EQ(count_at_most(105ms), 3);
}

TEST_F(SendLatencyTest, ABlockedOperationShowsItsAgeAndPeerUntilItIsAcknowledged) {
  EXPECT_THAT(GetPeerHost().ListOldestSends(), IsEmpty());
  const uint64_t partition = PartitionOneWay(kPeerHost, kSource);
  const auto call = StartCall(peer_, calls::Notify(peer_port_));
  Duration age{};
  for (const Duration step : {Duration(5ms), Duration(300ms), Duration(75s)}) {
    RunFor(step);
    age += step;
    const std::vector<UnacknowledgedSend> sends = GetPeerHost().ListOldestSends();
    ASSERT_EQ(sends.size(), 1);
    EXPECT_EQ(sends[0].sender, peer_);
    EXPECT_EQ(sends[0].receiver, guest_);
    EXPECT_EQ(sends[0].receiver_host, GetHost(kSource).GetRef().name);
    EXPECT_NEAR(ToSeconds(sends[0].age), ToSeconds(age), 0.001);
  }
  GetFabric().RemoveFault(partition);
  EXPECT_THAT(Await(call), Succeeded());
  EXPECT_THAT(GetPeerHost().ListOldestSends(), IsEmpty());
  EXPECT_GE(Duration(GetPeerHost().GetSendLatency().GetMax()), 75s);
}

TEST_F(SendLatencyTest, ABlockedOperationStaysVisibleAfterItsSenderMoves) {
  PartitionOneWay(kPeerHost, kSource);
  FilterStreamFramesFrom(kSpareHost, FilterAction::kDrop);
  StartCall(peer_, calls::Notify(peer_port_));
  EXPECT_THAT(Migrate(peer_, kSpareHost), IsCompleted());
  RunFor(2s);
  const std::vector<UnacknowledgedSend> sends = GetHost(kSpareHost).GetCore().ListOldestSends();
  ASSERT_EQ(sends.size(), 1);
  EXPECT_THAT(sends[0].age, AllOf(Ge(2s), Lt(3s)));
  EXPECT_THAT(GetPeerHost().ListOldestSends(), IsEmpty());
}

// An open bug: a stream's record has no times.
TEST_F(SendLatencyTest, AgeOfAnOperationRestartsWhenItsSenderMoves) {
  PartitionOneWay(kPeerHost, kSource);
  FilterStreamFramesFrom(kSpareHost, FilterAction::kDrop);
  StartCall(peer_, calls::Notify(peer_port_));
  RunFor(5s);
  EXPECT_THAT(Migrate(peer_, kSpareHost), IsCompleted());
  const std::vector<UnacknowledgedSend> sends = GetHost(kSpareHost).GetCore().ListOldestSends();
  ASSERT_EQ(sends.size(), 1);
  const double age_seconds = ToSeconds(sends[0].age);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(age_seconds, 5), "age_seconds");
}

TEST_F(SendLatencyTest, AMoveReportsHowLongItsPeerWaitedForTheHandoff) {
  const auto migration = StartRecordedMigration(kDestination);
  RunUntilPhase(MigrationPhase::kResumed);
  FilterPackets(FilterAction::kHold, [this](const auto& transmission, const auto&) {
    return &transmission.from == &GetWorld().GetMachine(kDestination);
  });
  const auto call = StartCall(peer_, calls::Notify(peer_port_));
  RunFor(40ms);
  Deliver();
  EXPECT_THAT(Await(call), Succeeded());
  EXPECT_NEAR(AwaitRecord(migration).peer_stall_us(), 40'000, 2'000);
}

TEST_F(SendLatencyTest, AMoveReportsNoDelayFromBeforeIt) {
  DelayNotification(100ms);
  const v1::AttemptSummary summary = AwaitRecord(StartRecordedMigration(kDestination));
  EXPECT_TRUE(summary.has_peer_stall_us());
  EXPECT_EQ(summary.peer_stall_us(), 0);
}

TEST_F(SendLatencyTest, ThePeerStallIsUnknownIfAPeerDoesNotReport) {
  PartitionOneWay(kPeerHost, kDestination);
  PartitionOneWay(kPeerHost, kSource);
  EXPECT_FALSE(AwaitRecord(StartRecordedMigration(kDestination)).has_peer_stall_us());
}

}  // namespace
}  // namespace cutover::simulator

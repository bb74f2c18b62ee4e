// How long each side of a handoff waits for the other. All times are virtual.
#include <gtest/gtest-spi.h>

#include "simulator/transcript_test.h"
#include "vm/domain.h"

namespace cutover::simulator {
namespace {

class HandoffTimeoutTest : public TranscriptTest {
 protected:
  // Returns the time from `phase` until a handoff timeout on `host`.
  Duration MeasureTimeout(uint32_t host, MigrationPhase phase) {
    RunUntilPhase(phase);
    const TimePoint start = GetHost(host).GetProcess().Now();
    const uint64_t count = GetTimeoutCount(host);
    EXPECT_TRUE(GetWorld().RunUntil([&] { return GetTimeoutCount(host) > count; }, 1s));
    return GetHost(host).GetProcess().Now() - start;
  }

  uint64_t GetTimeoutCount(uint32_t host) {
    return GetHost(host).GetCounters().Get(Counter::kHandoffTimeouts);
  }

  // Each burst of repeats gets a new chunk through for each `interval`, and a duplicate that is
  // acknowledged. `chunk_count` follows the highest index that is sent.
  void DeliverChunksSlowly(uint32_t& chunk_count, Duration interval) {
    FilterPackets(FilterAction::kDrop, [&, interval, start = GetHost(kSource).GetProcess().Now()](
                                           const auto&, const DecodedPacket& packet) {
      const auto max_index = (GetHost(kSource).GetProcess().Now() - start) / interval;
      return std::ranges::any_of(packet.controls, [&](const wire::Control& control) {
        chunk_count = std::max(chunk_count, control.to_destination().chunk_index());
        return control.to_destination().chunk_index() > max_index;
      });
    });
  }

  // Events that arrive at the pause add `size_bytes` to the next FINAL.
  void OversizeNextFinal(uint64_t size_bytes) {
    OnNextPhase(MigrationPhase::kPaused, [=, this](const MigrationEvent&) {
      for (uint64_t index = 0; index < size_bytes / sizeof(GuestEvent); ++index) {
        GetHost(kSource).GetCore().SignalVm(guest_, {});
      }
    });
  }

  void FreezeDestinationAtCut(Duration duration) {
    OnNextPhase(MigrationPhase::kCut, [=, this](const MigrationEvent&) {
      Process& destination = GetHost(kDestination).GetProcess();
      destination.Pause();
      GetWorld().GetScheduler().ScheduleAfter(duration, [&destination] { destination.Resume(); });
    });
  }

  // Its pre-copy takes `duration`, which the call includes.
  Future<v1::AttemptSummary> StartLongMigration(Duration duration) {
    const auto migration = StartStalledMigration();
    GetHost(kSource).GetCore().SetMigrationsSuspended(true);
    Deliver();
    RunFor(duration);
    GetHost(kSource).GetCore().SetMigrationsSuspended(false);
    return migration;
  }

  // Returns the id of the fault, once it is in force.
  Future<uint64_t> DelayDestinationAtCut(Duration delay) {
    auto fault = std::make_shared<std::optional<uint64_t>>();
    OnNextPhase(MigrationPhase::kCut, [=, this](const MigrationEvent&) {
      *fault = GetFabric().AddFault(
          {.to = &GetWorld().GetMachine(kDestination), .is_partitioned = false, .delay = delay});
    });
    return fault;
  }
};

TEST_F(HandoffTimeoutTest, SourceAbortsSoonAfterADestinationOnAFastLinkDies) {
  KillAtPhase(MigrationPhase::kCut, kDestination);
  const auto migration = StartMigration(guest_, kDestination);
  EXPECT_LT(MeasureTimeout(kSource, MigrationPhase::kCut), 15ms);
  EXPECT_THAT(Await(migration), IsAborted());
}

TEST_F(HandoffTimeoutTest, DestinationCommitsSoonAfterASourceOnAFastLinkDies) {
  KillAtPhase(MigrationPhase::kReady, kSource);
  StartMigration(guest_, kDestination);
  EXPECT_LT(MeasureTimeout(kDestination, MigrationPhase::kReady), 15ms);
  EXPECT_EQ(WaitForOwner(guest_), kDestination);
}

TEST_F(HandoffTimeoutTest, DestinationThatIsHeardFromGetsLongerButNotUnboundedTime) {
  OnNextPhase(MigrationPhase::kCut,
              [this](const MigrationEvent&) { DropMessages(wire::AttemptMessage::STATE_CHUNK); });
  const auto migration = StartMigration(guest_, kDestination);
  const Duration timeout = MeasureTimeout(kSource, MigrationPhase::kCut);
  EXPECT_GT(timeout, 30ms);
  EXPECT_LT(timeout, 60ms);
  EXPECT_THAT(Await(migration), IsAborted());
}

TEST_F(HandoffTimeoutTest, RetryWaitsLongerForADestinationThatIsAlwaysSlowAtTheCut) {
  const Future<uint64_t> fault = DelayDestinationAtCut(30ms);
  EXPECT_THAT(Migrate(guest_, kDestination), IsAborted());
  GetFabric().RemoveFault(Await(fault));
  RunFor(5s);
  DelayDestinationAtCut(30ms);
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
}

TEST_F(HandoffTimeoutTest, LongCopySurvivesADestinationThatIsFrozenAtTheCut) {
  FreezeDestinationAtCut(55ms);
  EXPECT_THAT(Await(StartLongMigration(500ms)), IsCompleted());
}

TEST_F(HandoffTimeoutTest, LongCopyToADeadDestinationEndsWithinTheBound) {
  KillAtPhase(MigrationPhase::kCut, kDestination);
  const v1::AttemptSummary summary = Await(StartLongMigration(1500ms));
  EXPECT_THAT(summary, IsAborted());
  EXPECT_LT(summary.blackout_us(), 80'000);
}

// An open bug: after a short copy, the source gives up a silent destination long before P5 requires
// that. It cannot tell this one from that of SourceAbortsSoonAfterADestinationOnAFastLinkDies.
TEST_F(HandoffTimeoutTest, DestinationThatIsFrozenBrieflyAtTheCutLosesTheAttempt) {
  FreezeDestinationAtCut(20ms);
  const v1::AttemptSummary summary = Migrate(guest_, kDestination);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(summary, IsCompleted()), "summary");
}

TEST_F(HandoffTimeoutTest, ProgressOfFinalDoesNotExtendTheDeadline) {
  GetFabric().SetOptions({.latency = 10ms});
  const VmId writer = CreateVm(kSource, 30);
  uint32_t chunk_count = 0;
  OnNextPhase(MigrationPhase::kCut,
              [&](const MigrationEvent&) { DeliverChunksSlowly(chunk_count, 60ms); });
  const auto migration = StartMigration(writer, kDestination);
  while (chunk_count == 0 && !migration->has_value()) {
    StartCall(writer, calls::WriteMemory(0, std::string(uint64_t{30} * kPageSize, 'x')));
    RunFor(5ms);
  }
  const v1::AttemptSummary summary = Await(migration);
  EXPECT_GT(summary.final_bytes(), 100'000);
  EXPECT_LT(summary.handoff_us(), 150'000);
}

TEST_F(HandoffTimeoutTest, ProgressOfAnOversizedFinalDoesNotExtendItsDeadline) {
  GetFabric().SetOptions({.latency = 10ms});
  OversizeNextFinal(1 << 19);
  uint32_t chunk_count = 0;
  OnNextPhase(MigrationPhase::kCut,
              [&](const MigrationEvent&) { DeliverChunksSlowly(chunk_count, 20ms); });
  const v1::AttemptSummary summary = Migrate(guest_, kDestination);
  EXPECT_THAT(summary, IsAborted());
  EXPECT_GT(summary.final_bytes(), 500'000);
  EXPECT_LT(summary.handoff_us(), 250'000);
}

TEST_F(HandoffTimeoutTest, OversizedFinalHasTheTimeThatItsSizeNeeds) {
  GetFabric().SetOptions({.latency = 10ms});
  OversizeNextFinal(8 << 20);
  const v1::AttemptSummary summary = Migrate(guest_, kDestination);
  EXPECT_THAT(summary, IsCompleted());
  EXPECT_GT(summary.handoff_us(), 250'000);
}

// An open bug: only a VM that can never move would keep the bound here.
TEST_F(HandoffTimeoutTest, FinalThatRoundsCannotShrinkHoldsTheGuestLongerThanTheBound) {
  GetFabric().SetOptions({.latency = 10ms});
  OversizeNextFinal(8 << 20);
  const uint64_t blackout_us = Migrate(guest_, kDestination).blackout_us();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(blackout_us, 200'000), "blackout_us");
}

TEST_F(HandoffTimeoutTest, EarlierTimeoutsDoNotExtendTheDeadlineOfAFinalWithinItsBudget) {
  for (int count = 0; count < 7; ++count) {
    OversizeNextFinal(100'000);
    FreezeDestinationAtCut(2s);
    const v1::AttemptSummary summary = Migrate(guest_, kDestination);
    ASSERT_THAT(summary, IsAborted());
    EXPECT_GT(summary.final_bytes(), 90'000);
    EXPECT_LT(summary.handoff_us(), 150'000) << count;
    RunFor(3s);
  }
}

class SlowLinkTest : public HandoffTimeoutTest {
 protected:
  v1::AttemptSummary MigrateWithFinalWithinBudget(uint32_t destination) {
    OversizeNextFinal(100'000);
    const v1::AttemptSummary summary = Migrate(guest_, destination);
    EXPECT_GT(summary.final_bytes(), 90'000);
    EXPECT_LT(summary.final_bytes(), MigrationOptions().final_budget_bytes);
    RunFor(3s);
    return summary;
  }

  void SetDestinationRate(uint64_t bytes_per_second) {
    GetWorld().GetMachine(kDestination).link.SetCapacity(bytes_per_second, 64 << 10);
  }

  // FINAL needs 500 ms there.
  void TimeOutOnSlowLink() {
    SetDestinationRate(200'000);
    ASSERT_THAT(MigrateWithFinalWithinBudget(kDestination), IsAborted());
  }
};

// The parameters are the link's rate, and the time between the attempts.
class SlowLinkRetryTest : public SlowLinkTest,
                          public testing::WithParamInterface<std::tuple<uint64_t, Duration>> {};

TEST_P(SlowLinkRetryTest, FinalWithinItsBudgetArrivesInTheSecondAttempt) {
  SetDestinationRate(std::get<uint64_t>(GetParam()));
  EXPECT_THAT(MigrateWithFinalWithinBudget(kDestination), IsAborted());
  RunFor(std::get<Duration>(GetParam()));
  EXPECT_THAT(MigrateWithFinalWithinBudget(kDestination), IsCompleted());
}

INSTANTIATE_TEST_SUITE_P(Links, SlowLinkRetryTest,
                         testing::Combine(testing::Values(50'000, 375'000),
                                          testing::Values<Duration>(0s, 20s)));

TEST_F(SlowLinkTest, DeadlineTowardAnotherDestinationIsNotExtended) {
  TimeOutOnSlowLink();
  KillAtPhase(MigrationPhase::kCut, kSpareHost);
  EXPECT_LT(MigrateWithFinalWithinBudget(kSpareHost).handoff_us(), 150'000);
}

TEST_F(SlowLinkTest, DeadlineOverARepairedLinkIsNotExtended) {
  TimeOutOnSlowLink();
  SetDestinationRate(1'000'000'000);
  FreezeDestinationAtCut(2s);
  EXPECT_LT(MigrateWithFinalWithinBudget(kDestination).handoff_us(), 150'000);
}

TEST_F(SlowLinkTest, FreezeDuringOneMeasurementDoesNotExtendTheDeadline) {
  TimeOutOnSlowLink();
  SetDestinationRate(1'000'000'000);
  FilterPackets(FilterAction::kHold, [](const auto& transmission, const auto&) {
    return transmission.packet.size() > kPageSize;
  });
  OversizeNextFinal(100'000);
  FreezeDestinationAtCut(2s);
  const auto migration = StartMigration(guest_, kDestination);
  RunFor(1s);
  ASSERT_GT(GetFabric().GetHeldCount(), 0);
  Deliver();
  EXPECT_THAT(Await(migration), IsAborted());
  EXPECT_LT(Await(migration).handoff_us(), 150'000);
}

TEST_F(SlowLinkTest, FreezesOfAHostWithoutReceiveTimestampsDoNotExtendTheDeadline) {
  GetHost(kDestination).GetNetwork().DisableReceiveTimestamps();
  for (int count = 0; count < 7; ++count) {
    FreezeDestinationAtCut(1500ms);
    const v1::AttemptSummary summary = MigrateWithFinalWithinBudget(kDestination);
    ASSERT_THAT(summary, IsAborted());
    EXPECT_LT(summary.handoff_us(), 150'000) << count;
  }
}

TEST_F(SlowLinkTest, LossesDoNotExtendTheDeadline) {
  GetFabric().SetOptions({.latency = 10ms});
  for (int count = 0; count < 7; ++count) {
    OnNextPhase(MigrationPhase::kCut,
                [this](const MigrationEvent&) { DropMessages(wire::AttemptMessage::STATE_CHUNK); });
    const v1::AttemptSummary summary = MigrateWithFinalWithinBudget(kDestination);
    ASSERT_THAT(summary, IsAborted());
    EXPECT_LT(summary.handoff_us(), 150'000) << count;
    Deliver();
  }
}

// The parameter is FINAL's size: just below and above the one that counts as oversized.
class SlowFinalTest : public HandoffTimeoutTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(SlowFinalTest, VmMovesOverAPathThatNeedsLongerThanTheTimeout) {
  GetWorld().GetMachine(kDestination).link.SetCapacity(1'200'000, 1 << 20);
  v1::AttemptSummary summary;
  for (int count = 0; count < 6 && summary.outcome() != v1::MIGRATION_OUTCOME_COMPLETED; ++count) {
    OversizeNextFinal(GetParam());
    summary = Migrate(guest_, kDestination);
    RunFor(2s);
  }
  EXPECT_THAT(summary, IsCompleted());
  EXPECT_GT(summary.final_bytes(), GetParam() - kPageSize);
}

INSTANTIATE_TEST_SUITE_P(Sizes, SlowFinalTest, testing::Values(200'000, 300'000));

// The state of the first round with tables holds 256 KiB of the guest's unacknowledged writes.
TEST_F(HandoffTimeoutTest, RepeatsOfALargeStateDoNotFillTheQueueOfASlowDestination) {
  const uint32_t handle =
      Call(guest_, calls::Map(peer_, Call(peer_, calls::Grant(guest_, kSharedPage)).ref()))
          .handle();
  FilterStreamFramesFrom(kSource, FilterAction::kDrop);
  for (int count = 0; count < 64; ++count) {
    StartCall(guest_, calls::WriteGrant(handle, 0, std::string(kPageSize, 'x')));
  }
  RunFor(10ms);
  DuplexLink& link = GetWorld().GetMachine(kDestination).link;
  link.SetCapacity(1'500'000, 1 << 20);
  const auto migration = StartMigration(guest_, kDestination);
  Duration max_delay{};
  EXPECT_TRUE(GetWorld().RunUntil(
      [&] {
        max_delay = std::max(max_delay, link.ingress.GetDelay(GetWorld().Now()));
        return migration->has_value();
      },
      10s));
  EXPECT_THAT(Await(migration), IsCompleted());
  EXPECT_GT(Await(migration).wire_bytes(), 256 << 10);
  EXPECT_LT(max_delay / 1ms, 200);
}

TEST_F(HandoffTimeoutTest, AttemptWhoseStateNeverArrivesEndsWithItsCause) {
  DropMessages(wire::AttemptMessage::STATE_CHUNK);
  const auto migration = StartMigration(guest_, kDestination);
  RunFor(9s);
  EXPECT_FALSE(migration->has_value());
  RunFor(2s);
  ASSERT_TRUE(migration->has_value());
  EXPECT_THAT(Await(migration).reason(), testing::HasSubstr("none of the VM's state for 10 s"));
  Deliver();
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
}

class BlackoutTest : public TranscriptTest,
                     public testing::WithParamInterface<std::pair<MigrationPhase, Duration>> {};

TEST_P(BlackoutTest, OmitsTheTimeInWhichTheSourceCannotHearOfTheGate) {
  OnNextPhase(GetParam().first, [this](const MigrationEvent&) {
    PartitionOneWay(kSource, kDestination);
    PartitionOneWay(kDestination, kSource);
  });
  const auto migration = StartMigration(guest_, kDestination, {.waits_for_record = true});
  RunFor(GetParam().second);
  GetFabric().RemoveAllFaults();
  EXPECT_THAT(Await(migration), IsCompleted());
  // The source reads the directory at least this often.
  EXPECT_LT(Await(migration).blackout_us(), 100'000);
}

INSTANTIATE_TEST_SUITE_P(Partitions, BlackoutTest,
                         testing::Values(std::pair(MigrationPhase::kReleased, 1500ms),
                                         std::pair(MigrationPhase::kReleased, 5s),
                                         std::pair(MigrationPhase::kGateOpened, 1500ms),
                                         std::pair(MigrationPhase::kGateOpened, 5s)));

TEST_F(HandoffTimeoutTest, FirstHandoffOnALongPathWaitsForItsRoundTrip) {
  GetFabric().SetOptions({.latency = 100ms});
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
  EXPECT_EQ(GetTimeoutCount(kSource), 0);
}

class SlowPathTest : public HandoffTimeoutTest, public testing::WithParamInterface<LinkOptions> {};

TEST_P(SlowPathTest, NoHandoffIsAborted) {
  GetFabric().SetOptions(GetParam());
  for (uint32_t index = 0; index < 100; ++index) {
    ASSERT_THAT(Migrate(guest_, index % 2 == 0 ? kDestination : kSource), IsCompleted()) << index;
    RunFor(500ms);
  }
}

INSTANTIATE_TEST_SUITE_P(Paths, SlowPathTest,
                         testing::Values(LinkOptions{.latency = 20ms},
                                         LinkOptions{.latency = 2ms, .jitter = 5ms},
                                         LinkOptions{.latency = 2ms, .jitter = 40ms},
                                         LinkOptions{.latency = 2ms, .loss_probability = 0.05},
                                         LinkOptions{.egress_bytes_per_second = 2'000'000,
                                                     .egress_queue_bytes = 1 << 20}));

}  // namespace
}  // namespace cutover::simulator

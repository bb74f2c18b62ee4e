// The throttle and FINAL's budgets, which bound the blackout and the stall.
#include <gtest/gtest-spi.h>

#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

constexpr uint64_t kFinalBudgetBytes = MigrationOptions().final_budget_bytes;

// A guest that an API client drives, and that dirties its memory faster than the link copies it.
class ThrottleTest : public TranscriptTest {
 protected:
  static constexpr uint32_t kWriteBytes = 256 << 10;
  static constexpr uint32_t kMemoryBytes = 4 << 20;
  static constexpr Duration kWriteInterval = 5ms;

  static WorldOptions CreateSlowLinkOptions(uint64_t bytes_per_second) {
    WorldOptions options = CreateWorldOptions(4);
    options.hosts[kSource].bandwidth_bytes_per_second = bytes_per_second;
    return options;
  }

  explicit ThrottleTest(uint64_t bytes_per_second = 16 << 20)
      : TranscriptTest(kPeerHost, CreateSlowLinkOptions(bytes_per_second)) {
    WriteRepeatedly();
    migration_ = StartMigration(writer_, kDestination);
    EXPECT_TRUE(GetWorld().RunUntil(
        [&] { return GetHost(kSource).GetCounters().Get(Counter::kThrottleSteps) > 0; }, 10s));
  }

  void WriteRepeatedly() {
    const ApiCall write = calls::WriteMemory(write_count_ * kWriteBytes % kMemoryBytes,
                                             std::string(kWriteBytes, 'x'));
    client_.Call(write.call, {}, [this](const auto&) {
      ++write_count_;
      GetWorld().GetOperator().Post([this] { WriteRepeatedly(); }, kWriteInterval);
    });
  }

  // The writes that complete in `duration`, over those of a guest that is not throttled.
  double MeasureProgress(Duration duration) {
    const uint64_t first_count = write_count_;
    RunFor(duration);
    return static_cast<double>(write_count_ - first_count) * ToSeconds(kWriteInterval) /
           ToSeconds(duration);
  }

  const VmId writer_ = CreateVm(kSource, kMemoryBytes / kPageSize);
  GuestClient client_{GetWorld(), writer_, 1};
  uint64_t write_count_ = 0;
  Future<v1::AttemptSummary> migration_;
};

TEST_F(ThrottleTest, SlowsAnApiGuestUntilFinalFitsItsBudget) {
  EXPECT_LT(MeasureProgress(200ms), 0.3);
  const v1::AttemptSummary summary = Await(migration_);
  EXPECT_THAT(summary, IsCompleted());
  EXPECT_GT(summary.longest_throttle_us(), 0);
  EXPECT_LE(summary.final_bytes(), kFinalBudgetBytes);
  EXPECT_GT(MeasureProgress(500ms), 0.9);
}

TEST_F(ThrottleTest, IsLiftedWhileTheDrainIsPaused) {
  GetHost(kSource).GetCore().SetMigrationsSuspended(true);
  EXPECT_GT(MeasureProgress(500ms), 0.9);
  GetHost(kSource).GetCore().SetMigrationsSuspended(false);
  EXPECT_LT(MeasureProgress(200ms), 0.3);
  EXPECT_THAT(Await(migration_), IsCompleted());
}

TEST_F(ThrottleTest, IsLiftedWhileTheDirectoryIsDown) {
  // The held pages keep the attempt from cutting before its host has noticed the outage.
  GetFabric().SetFilter([](const Transmission& transmission) {
    return transmission.pages.empty() ? FilterAction::kDeliver : FilterAction::kHold;
  });
  GetWorld().GetDirectory().SetAllMembersUp(false);
  RunFor(4s);
  Deliver();
  EXPECT_GT(MeasureProgress(1s), 0.9);
  EXPECT_FALSE(migration_->has_value());
  GetWorld().GetDirectory().SetAllMembersUp(true);
  EXPECT_THAT(Await(migration_), IsCompleted());
}

class SlowLinkThrottleTest : public ThrottleTest {
 protected:
  SlowLinkThrottleTest() : ThrottleTest(2 << 20) {}
};

// An open bug: a guest that dirties less than the link copies needs this long for 256 KiB.
TEST_F(SlowLinkThrottleTest, GuestWaitsLongerThanTheBound) {
  const v1::AttemptSummary summary = Await(migration_, 60s);
  EXPECT_THAT(summary, IsCompleted());
  const uint64_t throttle_us = summary.longest_throttle_us();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(throttle_us, 200'000), "throttle_us");
}

class FinalBudgetTest : public TranscriptTest {
 protected:
  static constexpr size_t kReadCount = 48;

  // A host may have one FINAL in flight.
  static WorldOptions CreateOneFinalOptions() {
    WorldOptions options = CreateOptions();
    options.hosts[kSource].core.migration.host_final_budget_bytes = kFinalBudgetBytes;
    return options;
  }

  FinalBudgetTest() : TranscriptTest(kPeerHost, CreateOneFinalOptions()) {}

  void StartReads(VmId vm) {
    while (reads_.size() < kReadCount)
      reads_.push_back(StartCall(vm, calls::ReadGrant(handle_, 0, kPageSize)));
  }

  void ExpectReadsToEnd() {
    for (const auto& read : reads_) EXPECT_EQ(Await(read).data().size(), kPageSize);
  }

  std::vector<Future<v1::GuestReply>> reads_;
};

TEST_F(FinalBudgetTest, CountsCachedReadResults) {
  const auto migration = StartStalledMigration();
  GetHost(kSource).GetCore().SetMigrationsSuspended(true);
  Deliver();
  RunFor(100ms);
  FilterStreamFramesFrom(kSource, FilterAction::kDrop);
  StartReads(peer_);
  RunFor(20ms);
  GetHost(kSource).GetCore().SetMigrationsSuspended(false);
  EXPECT_LE(Await(migration).final_bytes(), kFinalBudgetBytes / 8);
  ExpectReadsToEnd();
}

TEST_F(FinalBudgetTest, CountsCompletionsThatQueueDuringThePause) {
  constexpr PageIndex kReaderPageCount = 400;
  const VmId reader = CreateVm(kSource, kReaderPageCount);
  const uint32_t ref = Call(peer_, calls::Grant(reader, kSharedPage)).ref();
  ASSERT_EQ(Call(reader, calls::Map(peer_, ref)).handle(), handle_);
  FilterStreamFramesFrom(kPeerHost, FilterAction::kHold);
  StartReads(reader);
  OnNextPhase(MigrationPhase::kPaused, [&](const MigrationEvent&) { Deliver(); });
  const auto migration = StartMigration(reader, kDestination);
  // Each round leaves more than FINAL holds, so the attempt pauses the guest for a round.
  const Counters& counters = GetHost(kSource).GetCounters();
  while (counters.Get(Counter::kPausesBeforeSeal) == 0 && !migration->has_value()) {
    StartCall(reader, calls::WriteMemory(0, std::string(3 * kFinalBudgetBytes, 'x')));
    RunFor(50us);
  }
  EXPECT_GT(counters.Get(Counter::kPausesBeforeSeal), 0);
  EXPECT_LE(Await(migration).final_bytes(), kFinalBudgetBytes);
  ExpectReadsToEnd();
}

TEST_F(FinalBudgetTest, CountsTheRepliesThatSessionsKeep) {
  WritePage(kSharedPage, "old");
  StartReads(peer_);
  ExpectReadsToEnd();
  constexpr uint64_t kClientId = 1000;
  std::deque<GuestClient> clients;
  const auto send_first_call = [&] {
    const auto data = std::make_shared<std::optional<std::string>>();
    clients.emplace_back(GetWorld(), peer_, kClientId)
        .Call(calls::ReadGrant(handle_, 0, kPageSize).call, {},
              [data](const auto& reply) { *data = reply.value().data(); });
    return Await(data).substr(0, 3);
  };
  EXPECT_EQ(send_first_call(), "old");
  WritePage(kSharedPage, "new");
  EXPECT_LE(Migrate(peer_, kDestination).final_bytes(), kFinalBudgetBytes / 8);
  EXPECT_EQ(send_first_call(), "old");
}

TEST_F(FinalBudgetTest, HandoffThatIsStuckAfterALostReadyBlocksNoOtherCut) {
  const auto stuck = StartStalledMigration();
  GetHost(kSource).GetCore().SetMigrationsSuspended(true);
  Deliver();
  RunFor(100ms);
  WritePage(kPrivatePage, "own");
  // The destination commits and then stops, before the source has heard from it.
  FilterPackets(FilterAction::kDrop, [](const auto&, const DecodedPacket& packet) {
    return packet.Contains(wire::AttemptMessage::READY) ||
           packet.Contains(wire::AttemptMessage::ABORT);
  });
  GetFabric().AddFault(
      {&GetWorld().GetMachine(kSource), &GetWorld().GetDirectory().GetMachine(), false, 30ms});
  OnNextPhase(MigrationPhase::kCommitted,
              [&](const MigrationEvent&) { GetHost(kDestination).GetProcess().Pause(); });
  GetHost(kSource).GetCore().SetMigrationsSuspended(false);
  RunUntilPhase(MigrationPhase::kCommitted);
  Deliver();
  EXPECT_THAT(Await(StartMigration(CreateVm(kSource), kSpareHost), 2s), IsCompleted());
  EXPECT_FALSE(stuck->has_value());
}

}  // namespace
}  // namespace cutover::simulator

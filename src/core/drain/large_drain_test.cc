// Drains of several racks at once.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "directory/test_fleet.h"
#include "drain/agent/attempt_pacer.h"
#include "drain/drain_fixture.h"
#include "drain/drain_snapshot.h"

namespace cutover {
namespace {

class LargeDrainTest : public DrainFixture {
 protected:
  static constexpr int kSourceCount = 100;

  // Rack 0 is drained, and rack 1 is the better destination.
  void CreateFleet(int vms_per_source) {
    fleet_.AddRack(0, kSourceCount);
    fleet_.AddRack(1, 100);
    fleet_.AddRack(2, 20, {.capacity_bytes = kGiB});
    for (int index = 0; index < kSourceCount; ++index)
      fleet_.CreateVms(fmt::format("r0h{}", index), vms_per_source, 64 * kKiB);
    fleet_.RunFor(1s);
  }

  void SetDirectoryLatency(Duration latency) {
    for (const auto& [name, host] : fleet_.GetHosts()) host->store.SetLatency(latency);
  }

  size_t CountMovesDuring(Duration duration) {
    const size_t count = fleet_.GetHistory().size();
    fleet_.RunFor(duration);
    return fleet_.GetHistory().size() - count;
  }
};

TEST_F(LargeDrainTest, PlanAvoidsADeadRackAndProbesOnlyASample) {
  CreateFleet(4);
  for (int index = 0; index < 100; ++index) fleet_.KillHost(fmt::format("r1h{}", index));

  const v1::DrainPlan plan = fleet_.Call(&DrainClient::PlanDrain, SelectRack(0)).value();
  EXPECT_TRUE(plan.fits());
  ASSERT_EQ(plan.moves_size(), 4 * kSourceCount);
  for (const v1::PlannedMove& move : plan.moves())
    ASSERT_THAT(move.destination(), testing::StartsWith("r2"));
  EXPECT_LE(fleet_.GetProbeCount(), 128);
}

TEST_F(LargeDrainTest, PlannerThatHearsNoHostStillGivesEachSourceAPlan) {
  CreateFleet(4);
  for (const auto& [name, host] : fleet_.GetHosts()) host->is_partitioned = true;
  EXPECT_FALSE(fleet_.Call(&DrainClient::PlanDrain, SelectRack(0))->fits());

  StartDrain(SelectRack(0));
  const KeyValue entry = fleet_.GetDatabase().Get(GetDirectiveKey("r0h0")).value();
  EXPECT_FALSE(
      ParseRecord<records::HostDirective>(entry.key, entry.value)->plan().targets().empty());
}

class LargeStatusTest : public LargeDrainTest {
 protected:
  void SetUp() override {
    CreateFleet(40);
    id_ = StartDrain(SelectRack(0));
    ASSERT_TRUE(fleet_.RunUntil([&] { return CountVms("r1h0") > 0; }));
    UpdateDrains(v1::UpdateDrainsRequest::ACTION_PAUSE);
    fleet_.RunFor(1s);
    host_ = &fleet_.StartHost("r0h0");
    client_ = DrainClient::Create(
        {host_->client.GetTimers(), host_->client, [this] { return fleet_.GetUnixMs(); }}, 10s);
    fleet_.RunFor(1s);
  }

  uint64_t CountStatusRequests() {
    const uint64_t count = host_->store.GetCommitCount();
    bool is_done = false;
    client_->GetDrains({}, [&](const auto& list) { is_done = list->drains(0).is_loss_checked(); });
    EXPECT_TRUE(fleet_.RunUntil([&] { return is_done; }, 1s));
    return host_->store.GetCommitCount() - count;
  }

  uint64_t id_ = 0;
  FakeFleet::Host* host_ = nullptr;
  std::unique_ptr<DrainClient> client_;
};

TEST_F(LargeStatusTest, ReadsNoVmUntilAHostMayHaveLostOne) {
  EXPECT_LT(CountStatusRequests(), 15);

  fleet_.KillHost("r1h0");
  fleet_.FenceHost("r1h0");
  EXPECT_GT(CountStatusRequests(), 30);
}

// An open bug: nothing records that an earlier status has found no loss in the new generation.
TEST_F(LargeStatusTest, EachStatusAfterARecoveryReadsEveryVm) {
  const KeyValue entry = fleet_.GetDatabase().Get(GetDrainKey(id_)).value();
  records::DrainRecord drain = ParseRecord<records::DrainRecord>(entry.key, entry.value).value();
  drain.set_directory_generation(drain.directory_generation() + 1);
  ASSERT_TRUE(
      fleet_.GetDatabase()
          .Execute({.on_success = {StoreOperation::Put(entry.key, drain.SerializeAsString())}})
          .ok());
  CountStatusRequests();
  const uint64_t request_count = CountStatusRequests();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(request_count, 15), "request_count");
}

TEST_F(LargeDrainTest, PacedSourceStartsSeveralAttemptsInOneTurn) {
  AttemptPacer pacer(fleet_.StartHost("source").client, [] {});
  pacer.Start(/*source_count=*/200);
  ASSERT_TRUE(fleet_.RunUntil([&] { return !pacer.IsWaiting(); }));
  int start_count = 0;
  for (; start_count < 10 && !pacer.IsWaiting(); ++start_count) pacer.RecordStart();
  EXPECT_EQ(start_count, 4);
}

TEST_F(LargeDrainTest, AttemptsSlowDownWithTheDirectoryAndRecover) {
  constexpr int kVmsPerSource = 100;
  CreateFleet(kVmsPerSource);
  const uint64_t id = StartDrain(SelectRack(0));
  EXPECT_GT(CountMovesDuring(1s), 1000);

  SetDirectoryLatency(250ms);
  fleet_.RunFor(3s);
  // From the lowest rate to that for 200 ms of excess delay.
  EXPECT_THAT(CountMovesDuring(4s), testing::AllOf(testing::Ge(4 * 40), testing::Le(4 * 110)));

  SetDirectoryLatency(1ms);
  const TimePoint start_time = fleet_.Now();
  EXPECT_EQ(WaitForDrain(id).progress().moved_vm_count(), kVmsPerSource * kSourceCount);
  EXPECT_LT(fleet_.Now() - start_time, 8s);
}

TEST_F(LargeDrainTest, SourcesThatWaitForTheirTurnSendFewReports) {
  CreateFleet(100);
  StartDrain(SelectRack(0));
  fleet_.RunFor(1s);
  SetDirectoryLatency(600ms);
  fleet_.RunFor(6s);
  const size_t count = fleet_.GetMessageCount();
  EXPECT_GT(CountMovesDuring(10s), 400);
  // Four reports a second from each source, and their answers, would be 8,000.
  EXPECT_LT(fleet_.GetMessageCount() - count, 6000);
}

// One source of a drain, whose directory answers in 500 ms after a restart.
class RecoveryPacingTest : public DirectoryTest {
 protected:
  void WriteKey() {
    EXPECT_TRUE(Await<absl::StatusOr<TransactionResult>>(
                    host_.client, &StoreClient::Commit,
                    Transaction{.on_success = {StoreOperation::Put("key", "")}}, kNoTimeout)
                    .ok());
  }

  void RestartDirectory(uint32_t source_count) {
    WriteKey();
    pacer_.Start(source_count);
    RunUntil([&] { return !pacer_.IsWaiting(); });
    const GenerationId generation = host_.client.GetGenerationId();
    database_.Restore(database_.CreateBackup());
    RunUntil([&] { return host_.client.GetGenerationId() != generation; });
    host_.store.SetLatency(500ms);
  }

  int CountStartsDuring(Duration duration) {
    int start_count = 0;
    for (const TimePoint end = clock_.Now() + duration; clock_.Now() < end;) {
      WriteKey();
      if (pacer_.IsWaiting()) continue;
      pacer_.RecordStart();
      ++start_count;
    }
    return start_count;
  }

  TestHost& host_ = CreateAttachedHost("source");
  AttemptPacer pacer_{host_.client, [] {}};
};

TEST_F(RecoveryPacingTest, LargeDrainYieldsToTheClaimsForAMinute) {
  RestartDirectory(/*source_count=*/400);
  EXPECT_LE(CountStartsDuring(30s), 1);
  CountStartsDuring(30s);
  ASSERT_FALSE(host_.client.GetStore().GetAttachment().generation.is_open);
  // This source's share of 50 attempts a second.
  EXPECT_GE(CountStartsDuring(80s), 7);
}

TEST_F(RecoveryPacingTest, SmallDrainDoesNotYield) {
  RestartDirectory(/*source_count=*/40);
  EXPECT_GE(CountStartsDuring(30s), 15);
}

}  // namespace
}  // namespace cutover

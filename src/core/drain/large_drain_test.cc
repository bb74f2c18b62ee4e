// Drains of several racks at once.
#include <fmt/format.h>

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

TEST_F(LargeDrainTest, StatusReadsNoVmUntilAHostMayHaveLostOne) {
  CreateFleet(40);
  StartDrain(SelectRack(0));
  ASSERT_TRUE(fleet_.RunUntil([&] { return CountVms("r1h0") > 0; }));
  UpdateDrains(v1::UpdateDrainsRequest::ACTION_PAUSE);
  fleet_.RunFor(1s);
  FakeFleet::Host& host = fleet_.StartHost("r0h0");
  const auto client = DrainClient::Create(
      {host.client.GetTimers(), host.client, [&] { return fleet_.GetUnixMs(); }}, 10s);
  const auto count_status_requests = [&] {
    const uint64_t count = host.store.GetCommitCount();
    bool is_done = false;
    client->GetDrains({}, [&](const auto& list) { is_done = list->drains(0).is_loss_checked(); });
    EXPECT_TRUE(fleet_.RunUntil([&] { return is_done; }, 1s));
    return host.store.GetCommitCount() - count;
  };
  fleet_.RunFor(1s);
  EXPECT_LT(count_status_requests(), 15);

  fleet_.KillHost("r1h0");
  fleet_.FenceHost("r1h0");
  EXPECT_GT(count_status_requests(), 30);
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

}  // namespace
}  // namespace cutover

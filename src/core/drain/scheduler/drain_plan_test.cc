// A dry run says "fits" exactly if the drain can end.
#include <fmt/format.h>

#include "drain/drain_fixture.h"
#include "drain/scheduler/destination_chooser.h"

namespace cutover {
namespace {

class DrainPlanTest : public DrainFixture {
 protected:
  v1::DrainPlan PlanDrain(const v1::StartDrainRequest& request) {
    fleet_.RunFor(5s);
    return fleet_.Call(&DrainClient::PlanDrain, request).value();
  }

  // Returns the spec of a new VM of 1 MiB, without FakeFleet's wait for each one's report.
  v1::VmSpec& AddVm(const std::string& host) {
    const VmId id{++last_vm_id_};
    v1::VmSpec& spec = fleet_.GetHost(host).vms[id].first;
    spec.set_id(last_vm_id_);
    spec.set_name(fmt::format("vm{:061}", last_vm_id_));
    spec.set_memory_bytes(kMiB);
    fleet_.GetHost(host).agent->NotifyVmsChanged();
    return spec;
  }

  // Starts a drain in which `small` of r0h1 would also fit on r1h0, the only host for a VM of r0h0.
  uint64_t StartDrainAndCutOffSmallHost() {
    fleet_.AddRack(0, 2, {.bandwidth_bytes_per_second = kMiB});
    fleet_.StartHost("r1h0", {.rack = 1, .capacity_bytes = 100 * kMiB});
    fleet_.StartHost("r1h1", {.rack = 1, .capacity_bytes = 60 * kMiB});
    fleet_.StartHost("r1h2", {.rack = 1, .capacity_bytes = 170 * kMiB});
    fleet_.CreateVms("r0h0", 1, 160 * kMiB);
    fleet_.CreateVms("r0h0", 1, 80 * kMiB);
    fleet_.CreateVms("r0h1", 1, 40 * kMiB);
    settings_.set_max_in_flight(1);
    const uint64_t id = StartDrain(SelectRack(0));
    fleet_.RunFor(2s);
    fleet_.GetHost("r1h1").is_partitioned = true;
    return id;
  }

  uint64_t last_vm_id_ = 1'000'000;
};

TEST_F(DrainPlanTest, CountsVmsThatARunningDrainHasPlannedOntoItsHosts) {
  fleet_.AddRack(0, 2);
  for (const char* host : {"r0h0", "r0h1"}) fleet_.CreateVms(host, 4, kGiB);
  settings_.set_max_in_flight(1);
  StartDrain(SelectHosts({"r0h0"}));
  fleet_.AddRack(1, 1, {.capacity_bytes = 5 * kGiB});

  EXPECT_FALSE(PlanDrain(SelectHosts({"r0h1"})).fits());
}

TEST_F(DrainPlanTest, FindsAPlacementThatSwapsMiss) {
  fleet_.AddRack(0, 1);
  fleet_.AddRack(1, 2, {.capacity_bytes = 73 * kMiB});
  for (const uint64_t size : {32, 32, 24, 16, 16, 12, 12}) fleet_.CreateVms("r0h0", 1, size * kMiB);

  EXPECT_TRUE(PlanDrain(SelectRack(0)).fits());
  EXPECT_EQ(WaitForDrain(StartDrain(SelectRack(0))).state(), v1::DRAIN_STATE_COMPLETED);
}

TEST_F(DrainPlanTest, PlacesNoNativeGuestOnAHostThatCannotRunIt) {
  fleet_.AddRack(0, 1);
  fleet_.AddRack(1, 1, {.processor_features = 0b01});
  AddVm("r0h0").mutable_native()->set_processor_features(0b11);
  EXPECT_FALSE(PlanDrain(SelectRack(0)).fits());

  fleet_.AddRack(2, 1, {.processor_features = 0b111});
  EXPECT_EQ(PlanDrain(SelectRack(0)).moves(0).destination(), "r2h0");
}

TEST_F(DrainPlanTest, CountsTheLimitOfVmsOfADestination) {
  fleet_.AddRack(0, 1);
  fleet_.AddRack(1, 1, {.max_vm_count = 3});
  AddVm("r1h0");
  for (int index = 0; index < 2; ++index) AddVm("r0h0");
  EXPECT_TRUE(PlanDrain(SelectRack(0)).fits());

  AddVm("r0h0");
  const v1::DrainPlan plan = PlanDrain(SelectRack(0));
  ASSERT_EQ(plan.blockers_size(), 1);
  EXPECT_THAT(plan.blockers(0).reason(), testing::HasSubstr("vm.max_map_count"));

  fleet_.AddRack(2, 1, {.max_vm_count = 1});
  EXPECT_TRUE(PlanDrain(SelectRack(0)).fits());
}

TEST_F(DrainPlanTest, CountsALimitThatHasChangedOnAnIdleDestination) {
  fleet_.AddRack(0, 1);
  fleet_.AddRack(1, 1, {.max_vm_count = 0});
  AddVm("r0h0");
  fleet_.RunFor(60s);
  EXPECT_FALSE(PlanDrain(SelectRack(0)).fits());

  for (const uint32_t max_vm_count : {1, 0}) {
    fleet_.GetHost("r1h0").options.max_vm_count = max_vm_count;
    fleet_.RunFor(10s);
    EXPECT_EQ(PlanDrain(SelectRack(0)).fits(), max_vm_count > 0);
  }
}

TEST_F(DrainPlanTest, CountsVmsThatTheReportHasNoRoomToList) {
  fleet_.AddRack(0, 1);
  fleet_.AddRack(1, 1, {.capacity_bytes = 8000 * kMiB});
  for (int index = 0; index < 8000; ++index) AddVm("r0h0");
  EXPECT_EQ(PlanDrain(SelectRack(0)).moves_size(), 8000);

  AddVm("r0h0");
  EXPECT_FALSE(PlanDrain(SelectRack(0)).fits());
}

TEST_F(DrainPlanTest, HostWhoseReportOmitsVmsHasNoProofButDrains) {
  fleet_.AddRack(0, 2);
  for (int index = 0; index < 8000; ++index)
    AddVm("r0h0").set_anti_affinity_group(fmt::format("g{:062}", index));

  const v1::DrainPlan plan = PlanDrain(SelectHosts({"r0h0"}));
  ASSERT_FALSE(plan.fits());
  EXPECT_THAT(plan.blockers(0).reason(), testing::HasSubstr("report is full"));
  StartDrain(SelectHosts({"r0h0"}));
  EXPECT_TRUE(fleet_.RunUntil([&] { return !fleet_.GetHistory().empty(); }, 60s));
}

TEST_F(DrainPlanTest, PlansTheVmsOfAFullDeadHost) {
  fleet_.AddRack(0, 1);
  fleet_.AddRack(1, 8);
  for (int index = 0; index < 32'000; ++index) AddVm("r0h0");
  fleet_.RunFor(10s);
  fleet_.KillHost("r0h0");

  EXPECT_EQ(PlanDrain(SelectRack(0)).moves_size() + PlanDrain(SelectRack(0)).blockers_size(),
            32'000);
}

TEST(FailureHistoryTest, RetryFollowsWithinFiveSeconds) {
  FailureHistory failures;
  Random random(1);
  for (int index = 0; index < 100; ++index) {
    failures.Record({}, "", TimePoint(), random);
    EXPECT_LE(failures.retry_time, TimePoint() + 5s);
  }
}

TEST_F(DrainPlanTest, VmWaitsForItsSilentHostRatherThanTakeAnothersOnlyRoom) {
  const uint64_t id = StartDrainAndCutOffSmallHost();
  // Its usage keeps the reservation for that VM.
  fleet_.GetHost("r1h1").store.SetFault(MemoryStore::Fault::kLoseRequests);
  fleet_.RunFor(30s);
  fleet_.GetHost("r1h1").store.SetFault(MemoryStore::Fault::kNone);
  fleet_.GetHost("r1h1").is_partitioned = false;
  fleet_.RunFor(600s);

  EXPECT_EQ(GetStatus(id).state(), v1::DRAIN_STATE_COMPLETED);
}

TEST_F(DrainPlanTest, VmTakesAnyRoomOnceItsHostIsFenced) {
  StartDrainAndCutOffSmallHost();
  fleet_.FenceHost("r1h1");

  EXPECT_TRUE(fleet_.RunUntil([&] { return CountVms("r0h1") == 0; }, 60s));
}

class TightFleetTest : public DrainPlanTest, public testing::WithParamInterface<int> {};

// Each destination has at most 2 MiB more than some set of the VMs needs.
TEST_P(TightFleetTest, DrainThatFitsEndsDespiteAborts) {
  Random random(GetParam());
  const int source_count = 1 + static_cast<int>(random.DrawBelow(4));
  fleet_.AddRack(0, source_count);
  for (uint64_t host_index = 3 + random.DrawBelow(6); host_index > 0; --host_index) {
    uint64_t capacity_bytes = random.DrawBelow(3) * kMiB;
    for (uint64_t vm_index = 2 + random.DrawBelow(4); vm_index > 0; --vm_index) {
      const uint64_t size_bytes = (4 + random.DrawBelow(60)) * kMiB;
      capacity_bytes += size_bytes;
      fleet_.CreateVms(fmt::format("r0h{}", random.DrawBelow(source_count)), 1, size_bytes);
    }
    fleet_.StartHost(fmt::format("r1h{}", host_index),
                     {.rack = 1, .capacity_bytes = capacity_bytes});
  }
  const bool fits = PlanDrain(SelectRack(0)).fits();
  const uint64_t id = StartDrain(SelectRack(0));
  fleet_.should_abort = [count = 0](const auto& /*attempt*/) mutable {
    ++count;
    return count < 60 && count % 7 == 0;
  };
  fleet_.RunFor(400s);

  EXPECT_TRUE(!fits || GetStatus(id).state() == v1::DRAIN_STATE_COMPLETED);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TightFleetTest, testing::Range(0, 300));

TEST_F(DrainPlanTest, CountsTheTimeOfVmsInFlight) {
  fleet_.AddRack(0, 1);
  fleet_.AddRack(1, 1);
  fleet_.CreateVms("r0h0", 1, 64 * kMiB);
  settings_.set_bandwidth_bytes_per_second(kMiB);
  StartDrain(SelectRack(0));

  v1::StartDrainRequest request = SelectRack(0);
  request.mutable_settings()->set_deadline_unix_ms(fleet_.GetUnixMs() + 30'000);
  const v1::DrainPlan plan = PlanDrain(request);
  EXPECT_NEAR(plan.estimated_ms(), 60'000, 3000);
  EXPECT_FALSE(plan.fits());
}

TEST_F(DrainPlanTest, CountsTheLimitsOfAHostsRunningDrain) {
  fleet_.AddRack(0, 2);
  fleet_.AddRack(1, 1);
  fleet_.CreateVms("r0h0", 3, 64 * kMiB);
  settings_.set_max_in_flight(1);
  settings_.set_bandwidth_bytes_per_second(kMiB);
  settings_.set_deadline_unix_ms(fleet_.GetUnixMs() + 60'000);
  StartDrain(SelectHosts({"r0h0"}));

  v1::StartDrainRequest request = SelectRack(0);
  EXPECT_GE(PlanDrain(request).estimated_ms(), 128'000);
  EXPECT_FALSE(PlanDrain(request).fits());
  request.mutable_settings()->set_bandwidth_bytes_per_second(64 * kMiB);
  EXPECT_TRUE(PlanDrain(request).fits());
}

}  // namespace
}  // namespace cutover

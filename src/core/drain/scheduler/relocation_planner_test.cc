#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "drain/drain_fixture.h"
#include "drain/scheduler/placement_balance.h"
#include "drain/scheduler/placement_instances.h"
#include "drain/scheduler/placement_room.h"

namespace cutover {
namespace {

using testing::Each;
using testing::UnorderedElementsAre;

std::optional<Placement> MakeRoom(const PlacementInstance& instance) {
  return PlaceVmsByMakingRoom(instance.sources, instance.candidates, instance.residents,
                              PlaceVms(instance.sources, instance.candidates));
}

std::vector<uint64_t> ListRelocatedSizes(const Placement& placement) {
  std::vector<uint64_t> sizes;
  for (const auto& relocation : placement.relocations)
    sizes.push_back(relocation.vm->memory_bytes());
  return sizes;
}

// Replays the plan, and returns each host's used bytes.
std::vector<uint64_t> ApplyPlan(const PlacementInstance& instance, const Placement& placement) {
  std::vector<uint64_t> used_bytes;
  for (const Candidate& host : instance.candidates) used_bytes.push_back(host.capacity.used_bytes);
  std::set<const v1::VmSpec*> vms;
  // No relocation depends on another's having left.
  for (const auto& [vm, source, destination] : placement.relocations) {
    EXPECT_TRUE(vms.insert(vm).second);
    EXPECT_LE(used_bytes[destination] += vm->memory_bytes(),
              instance.candidates[destination].capacity.capacity_bytes);
  }
  for (const auto& [vm, source, destination] : placement.relocations)
    used_bytes[source] -= vm->memory_bytes();
  for (const Placement::Move& move : placement.moves) {
    const size_t host = move.destination_index.value();
    EXPECT_LE(used_bytes[host] += move.vm->memory_bytes(),
              instance.candidates[host].capacity.capacity_bytes);
  }
  return used_bytes;
}

TEST(MakeRoomTest, ChoosesTheHostAndTheVmsWithTheFewestBytes) {
  PlacementInstance instance;
  instance.AddVm(0, 64);
  // The emptiest host would have to give up 32 for the 14 that it lacks.
  instance.AddHost(114, {32, 32});
  instance.AddHost(108, {32, 16, 8, 4, 2});
  instance.AddHost(40, {});
  EXPECT_THAT(ListRelocatedSizes(MakeRoom(instance).value()), UnorderedElementsAre(16, 2));
}

TEST(MakeRoomTest, SeparatesNeitherAnAffinityGroupNorPeersThatCanMoveTogether) {
  PlacementInstance instance;
  instance.AddVm(0, 20);
  instance.AddHost(50, {4, 4, 3, 3, 20});
  instance.AddHost(10, {});
  instance.residents[0].peer_edges = {{2, 3, 1}};
  for (const int index : {0, 1}) instance.residents[0].vms[index].set_affinity_group("shop");
  EXPECT_THAT(ListRelocatedSizes(MakeRoom(instance).value()), UnorderedElementsAre(3, 3));
}

TEST(MakeRoomTest, MovesNothingIfThatEmptiesNoHost) {
  PlacementInstance instance;
  instance.AddVm(0, 20);
  instance.AddVm(0, 20);
  instance.AddHost(30, {8, 8});
  instance.AddHost(10, {});
  EXPECT_FALSE(MakeRoom(instance));
}

TEST(MakeRoomTest, MakesNoRoomForASourceThatWouldNotAskForIt) {
  PlacementInstance instance;
  instance.AddVm(0, 20);
  instance.AddHost(30, {8, 8});
  instance.AddHost(10, {});
  EXPECT_TRUE(MakeRoom(instance));
  instance.sources[0].requests_relocations = false;
  EXPECT_FALSE(MakeRoom(instance));
}

TEST(MakeRoomTest, DrainsARackOfAFleetThatHasNoLargeHole) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    const PlacementInstance instance = CreateFleetInstance(seed, 10, 200, 0.88, 0.92);
    const Placement placement = MakeRoom(instance).value();
    ApplyPlan(instance, placement);
  }
}

TEST(BalanceTest, EvensEqualVmsWithTheFewestMoves) {
  PlacementInstance instance;
  for (const size_t vm_count : {12, 12, 6, 6, 6, 6, 0, 0})
    instance.AddHost(kGiB, std::vector<uint64_t>(vm_count, kMiB));
  const Placement placement = BalanceHosts(instance.candidates, instance.residents);
  EXPECT_THAT(ApplyPlan(instance, placement), Each(6 * kMiB));
  EXPECT_EQ(placement.relocations.size(), 12);
}

TEST(BalanceTest, LeavesADifferenceOfOneVmAndOtherPoolsAlone) {
  PlacementInstance instance;
  for (const size_t vm_count : {2, 1, 2, 0})
    instance.AddHost(kGiB, std::vector<uint64_t>(vm_count, kMiB));
  instance.candidates[3].capacity.pool = "backend";
  EXPECT_THAT(BalanceHosts(instance.candidates, instance.residents).relocations,
              testing::IsEmpty());
}

TEST(BalanceTest, SplitsInferredPeersButNoAffinityGroup) {
  PlacementInstance instance;
  instance.AddHost(kGiB, std::vector<uint64_t>(8, kMiB));
  instance.AddHost(kGiB, {});
  for (size_t index = 0; index < 7; ++index)
    instance.residents[0].peer_edges.push_back({index, index + 1, 1});
  EXPECT_THAT(ApplyPlan(instance, BalanceHosts(instance.candidates, instance.residents)),
              Each(4 * kMiB));
  for (v1::VmSpec& vm : instance.residents[0].vms) vm.set_affinity_group("shop");
  EXPECT_THAT(BalanceHosts(instance.candidates, instance.residents).relocations,
              testing::IsEmpty());
}

TEST(BalanceTest, MovesLittleMoreThanTheExcessOfAnUnevenFleet) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    const PlacementInstance instance = CreateFleetInstance(seed, 0, 100, 0.2, 1);
    const Placement placement = BalanceHosts(instance.candidates, instance.residents);
    double mean_bytes = 0;
    for (const Candidate& host : instance.candidates)
      mean_bytes += host.capacity.used_bytes / 100.0;
    double excess_bytes = 0;
    for (const Candidate& host : instance.candidates)
      excess_bytes += std::max(0.0, host.capacity.used_bytes - mean_bytes);
    double moved_bytes = 0;
    for (const uint64_t size_bytes : ListRelocatedSizes(placement)) moved_bytes += size_bytes;
    EXPECT_LE(moved_bytes, 1.15 * excess_bytes);
    const auto [min_bytes, max_bytes] = std::ranges::minmax(ApplyPlan(instance, placement));
    EXPECT_GE(min_bytes, 0.88 * mean_bytes);
    EXPECT_LE(max_bytes, 1.12 * mean_bytes);
  }
}

TEST(BalanceTest, SecondRebalanceMovesNoVm) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    const PlacementInstance first =
        CreateFleetInstance(seed, 0, 3 + (seed % 10), 0, 0.2 + (0.1 * (seed % 8)));
    const Placement placement = BalanceHosts(first.candidates, first.residents);
    ApplyPlan(first, placement);
    std::vector<std::vector<uint64_t>> sizes(first.candidates.size());
    for (size_t host = 0; host < sizes.size(); ++host) {
      for (const v1::VmSpec& vm : first.residents[host].vms) {
        const auto move = std::ranges::find(placement.relocations, &vm, &Placement::Relocation::vm);
        sizes[move == placement.relocations.end() ? host : move->destination_index].push_back(
            vm.memory_bytes());
      }
    }
    PlacementInstance second;
    for (const std::vector<uint64_t>& host : sizes) second.AddHost(512 * kGiB, host);
    EXPECT_EQ(BalanceHosts(second.candidates, second.residents).relocations.size(), 0) << seed;
  }
}

// Each destination has 40 of its 256 MiB free.
class FullFleetTest : public DrainFixture {
 protected:
  FullFleetTest() {
    fleet_.AddRack(0, 2, {.capacity_bytes = 64 * kMiB});
    fleet_.AddRack(1, 6, {.capacity_bytes = 256 * kMiB});
    for (int index = 0; index < 6; ++index)
      fleet_.CreateVms(fmt::format("r1h{}", index), 27, 8 * kMiB);
    fleet_.CreateVms("r0h0", 1, 64 * kMiB);
    fleet_.CreateVms("r0h1", 1, 56 * kMiB);
  }
};

TEST_F(FullFleetTest, DrainMovesSmallVmsFirstAndNoAttemptIsRefused) {
  const v1::DrainPlan plan = fleet_.Call(&DrainClient::PlanDrain, SelectRack(0)).value();
  EXPECT_TRUE(plan.fits());
  EXPECT_EQ(plan.moves_size(), 2 + 5);

  const v1::DrainStatus status = WaitForDrain(StartDrain(SelectRack(0)));
  EXPECT_EQ(status.state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_EQ(status.progress().moved_vm_count(), 2);
  EXPECT_EQ(fleet_.GetHistory().size(), 2 + 5);
}

TEST_F(FullFleetTest, ConcurrentDrainsMakeRoomOnDifferentHosts) {
  ASSERT_TRUE(fleet_.SetCordon({"r0h0", "r0h1"}, true).ok());
  const uint64_t first_id = StartDrain(SelectHosts({"r0h0"}));
  const uint64_t second_id = StartDrain(SelectHosts({"r0h1"}));
  EXPECT_EQ(WaitForDrain(first_id).state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_EQ(WaitForDrain(second_id).state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_EQ(CountAttempts(v1::MIGRATION_OUTCOME_REFUSED), 0);
}

TEST_F(FullFleetTest, DrainMakesRoomOnlyOnHostsThatAnswer) {
  fleet_.KillHost("r1h0");
  fleet_.KillHost("r1h2");
  EXPECT_EQ(WaitForDrain(StartDrain(SelectRack(0))).state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_EQ(CountAttempts(v1::MIGRATION_OUTCOME_ABORTED), 0);
}

TEST_F(FullFleetTest, DrainEndsAlthoughTheHostThatMakesRoomDies) {
  ASSERT_TRUE(fleet_.SetCordon({"r0h1"}, true).ok());
  const uint64_t id = StartDrain(SelectHosts({"r0h0"}));
  ASSERT_TRUE(fleet_.RunUntil([&] { return !fleet_.GetAttempts().empty(); }));
  fleet_.KillHost(std::string(fleet_.GetAttempts().front().source));
  ASSERT_TRUE(fleet_.RunUntil([&] { return CountVms("r0h0") == 0; }, 60s));
  EXPECT_EQ(WaitForDrain(id).state(), v1::DRAIN_STATE_COMPLETED);
}

}  // namespace
}  // namespace cutover

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "drain/drain_fixture.h"
#include "drain/scheduler/placement_instances.h"

namespace cutover {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// By source and index there.
std::vector<std::vector<size_t>> ListDestinations(const PlacementInstance& instance) {
  std::vector<std::vector<size_t>> destinations;
  for (const PlacementSource& source : instance.sources)
    destinations.emplace_back(source.vms.size());
  for (const Placement::Move& move : PlaceVms(instance.sources, instance.candidates).moves) {
    destinations[move.source_index][move.vm - instance.sources[move.source_index].vms.data()] =
        move.destination_index.value();
  }
  return destinations;
}

uint64_t GetCutWeight(const PlacementInstance& instance) {
  const std::vector<std::vector<size_t>> destinations = ListDestinations(instance);
  uint64_t weight = 0;
  for (size_t index = 0; index < destinations.size(); ++index) {
    for (const PeerEdge& edge : instance.sources[index].peer_edges) {
      if (destinations[index][edge.first_index] != destinations[index][edge.second_index])
        weight += edge.weight;
    }
  }
  return weight;
}

TEST(PlacementGroupsTest, GivesEachGroupAHostThatHoldsAllOfIt) {
  PlacementInstance instance;
  for (size_t source = 0; source < 2; ++source) {
    for (const size_t vm_count : {3, 7, 5}) instance.AddRing(source, vm_count, kGiB);
    for (const uint64_t size_gib : {5, 3, 7}) instance.AddCandidate(size_gib * kGiB);
  }
  EXPECT_EQ(GetCutWeight(instance), 0);
}

TEST(PlacementGroupsTest, SplitsAGroupThatFitsNowhereAtItsLightestEdges) {
  PlacementInstance instance;
  instance.AddRing(0, 12, kGiB);
  for (PeerEdge& edge : instance.sources[0].peer_edges) edge.weight = 9;
  instance.sources[0].peer_edges[2].weight = instance.sources[0].peer_edges[7].weight = 1;
  for (int index = 0; index < 3; ++index) instance.AddCandidate(8 * kGiB);
  EXPECT_EQ(GetCutWeight(instance), 2);
}

TEST(PlacementGroupsTest, GroupLeavesTheOnlyLargeHoleToALargeVm) {
  PlacementInstance instance;
  instance.AddRing(0, 8, kGiB);
  instance.AddVm(0, 7 * kGiB);
  for (const uint64_t size_gib : {8, 4, 4}) instance.AddCandidate(size_gib * kGiB);
  EXPECT_EQ(ListDestinations(instance)[0].back(), 0);
  EXPECT_EQ(GetCutWeight(instance), 2);
}

TEST(PlacementGroupsTest, SplitsOneGroupWhereSourcesShareLinks) {
  PlacementInstance instance;
  for (size_t source = 0; source < 3; ++source) instance.AddRing(source, 40, kGiB);
  for (int index = 0; index < 2; ++index) instance.AddCandidate(256 * kGiB);
  for (const Candidate& candidate : PlaceVms(instance.sources, instance.candidates).candidates)
    EXPECT_LE(candidate.inbound_bytes, 68 * kGiB);
  EXPECT_EQ(GetCutWeight(instance), 2);
}

TEST(PlacementGroupsTest, AffinityGroupGathersOnTheHostOfItsOtherMembers) {
  PlacementInstance instance = CreateUniformInstance(3, 4, 6);
  for (PlacementSource& source : instance.sources) {
    source.vms[1].set_affinity_group("anchored");
    source.vms[2].set_affinity_group("free");
  }
  instance.candidates[4].affinity_groups = {"anchored"};
  instance.candidates[4].capacity.used_bytes = 200 * kGiB;
  const std::vector<std::vector<size_t>> destinations = ListDestinations(instance);
  for (const std::vector<size_t>& source : destinations) {
    EXPECT_EQ(source[1], 4);
    EXPECT_EQ(source[2], destinations[0][2]);
  }
}

TEST(PlacementGroupsTest, NoStrategyPutsTwoMembersWithRackScopeInOneRack) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    PlacementInstance instance = CreateTightInstance(seed, 4, 4 + (seed % 30), 0.02 * (seed % 9));
    for (PlacementSource& source : instance.sources) {
      for (v1::VmSpec& vm : source.vms) vm.set_anti_affinity_scope(v1::ANTI_AFFINITY_SCOPE_RACK);
    }
    for (uint32_t index = 0; index < instance.candidates.size(); ++index)
      instance.candidates[index].rack = index / 3;
    std::set<std::pair<size_t, std::string>> members;
    for (const Placement::Move& move : PlaceVms(instance.sources, instance.candidates).moves) {
      if (!move.destination_index || move.vm->anti_affinity_group().empty()) continue;
      EXPECT_TRUE(
          members.emplace(*move.destination_index / 3, move.vm->anti_affinity_group()).second)
          << seed;
    }
  }
}

TEST(PlacementGroupsTest, RackScopeNeedsAHostThatEnforcesIt) {
  PlacementInstance instance = CreateUniformInstance(1, 2, 3);
  instance.AddVm(0, kGiB, "db");
  v1::VmSpec& member = instance.sources[0].vms[2];
  member.set_anti_affinity_scope(v1::ANTI_AFFINITY_SCOPE_RACK);
  for (Candidate& candidate : instance.candidates) candidate.capacity.enforces_rack_scope = false;
  EXPECT_EQ(PlaceVms(instance.sources, instance.candidates, PlacementGoal::kShortestDrain)
                .CountUnplaced(),
            1);
  EXPECT_THAT(DescribeWhyNoneFits(instance.candidates, member), HasSubstr("3 of version 0.6.0"));
  instance.candidates[2].capacity.enforces_rack_scope = true;
  EXPECT_THAT(ListDestinations(instance)[0], ElementsAre(0, 0, 2));
}

class GroupDrainTest : public DrainFixture {
 protected:
  VmId CreateRackMember(const std::string& host) {
    const VmId id = fleet_.CreateVm(host, kMiB, "db").value();
    fleet_.GetHost(host).vms.at(id).first.set_anti_affinity_scope(v1::ANTI_AFFINITY_SCOPE_RACK);
    fleet_.GetHost(host).agent->NotifyVmsChanged();
    fleet_.RunFor(100ms);
    return id;
  }

  std::string FindHost(VmId vm) const {
    const auto& hosts = fleet_.GetHosts();
    return std::ranges::find_if(hosts,
                                [&](const auto& host) { return host.second->vms.contains(vm); })
        ->first;
  }
};

TEST_F(GroupDrainTest, PeersThatAppearOnAnIdleHostMoveToOneHost) {
  fleet_.AddRack(0, 1);
  fleet_.AddRack(1, 4, {.capacity_bytes = 2 * kMiB});
  std::vector<VmId> vms;
  for (int index = 0; index < 8; ++index) vms.push_back(fleet_.CreateVm("r0h0", kMiB).value());
  fleet_.RunFor(60s);
  for (int index = 0; index < 4; ++index)
    fleet_.GetHost("r0h0").local_peers.pairs.push_back({vms[index], vms[7 - index], 100});
  fleet_.RunFor(300ms);

  EXPECT_EQ(WaitForDrain(StartDrain(SelectRack(0))).state(), v1::DRAIN_STATE_COMPLETED);
  for (int index = 0; index < 4; ++index) EXPECT_EQ(FindHost(vms[index]), FindHost(vms[7 - index]));
}

TEST_F(GroupDrainTest, DrainSendsMembersToRacksWithoutOne) {
  for (uint32_t rack = 0; rack < 5; ++rack) fleet_.AddRack(rack, 3);
  const std::vector<VmId> vms = {CreateRackMember("r0h0"), CreateRackMember("r0h1"),
                                 CreateRackMember("r1h0"), CreateRackMember("r3h2")};

  EXPECT_EQ(WaitForDrain(StartDrain(SelectRack(0))).state(), v1::DRAIN_STATE_COMPLETED);
  std::set<std::string> racks;
  for (const VmId vm : vms) racks.insert(FindHost(vm).substr(0, 2));
  EXPECT_THAT(racks, ElementsAre("r1", "r2", "r3", "r4"));
  EXPECT_EQ(CountAttempts(v1::MIGRATION_OUTCOME_REFUSED), 0);

  const auto started = fleet_.Call(&DrainClient::StartDrain, SelectRack(1)).value();
  EXPECT_EQ(started.blocked_vm_count(), 1);
  EXPECT_THAT(started.first_blocker().reason(), HasSubstr("in a rack with a VM"));
}

TEST_F(GroupDrainTest, OneOfTwoConcurrentMovesEntersARack) {
  for (uint32_t rack = 0; rack < 3; ++rack) fleet_.AddRack(rack, 2);
  const std::vector<VmId> vms = {CreateRackMember("r0h0"), CreateRackMember("r1h0")};
  fleet_.GetHost("r0h0").agent->MigrateVm({vms[0], "r2h0"}, [](const auto& /*result*/) {});
  fleet_.GetHost("r1h0").agent->MigrateVm({vms[1], "r2h1"}, [](const auto& /*result*/) {});
  fleet_.RunFor(5s);

  EXPECT_EQ(FindHost(vms[0]), "r2h0");
  EXPECT_EQ(FindHost(vms[1]), "r1h0");
}

}  // namespace
}  // namespace cutover

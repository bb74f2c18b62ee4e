#include "drain/scheduler/placement.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "drain/scheduler/placement_instances.h"

namespace cutover {
namespace {

using testing::Each;
using testing::ElementsAre;

std::vector<size_t> CountVmsPerCandidate(const PlacementInstance& instance,
                                         PlacementGoal goal = PlacementGoal::kShortestDrain) {
  std::vector<size_t> counts(instance.candidates.size());
  for (const Placement::Move& move : PlaceVms(instance.sources, instance.candidates, goal).moves) {
    if (move.destination_index) ++counts[*move.destination_index];
  }
  return counts;
}

void ExpectValid(const PlacementInstance& instance, const Placement& placement) {
  std::map<size_t, uint64_t> used_bytes;
  std::set<std::pair<size_t, std::string>> groups;
  for (const Placement::Move& move : placement.moves) {
    if (!move.destination_index) continue;
    const size_t index = *move.destination_index;
    EXPECT_LE(used_bytes[index] += move.vm->memory_bytes(),
              instance.candidates[index].capacity.capacity_bytes);
    const std::string& group = move.vm->anti_affinity_group();
    EXPECT_TRUE(group.empty() || groups.emplace(index, group).second) << group;
  }
}

TEST(PlacementTest, PairsEachSourceWithItsOwnDestination) {
  const PlacementInstance instance = CreateUniformInstance(40, 40, 100);
  std::set<std::pair<size_t, size_t>> pairs;
  std::set<size_t> destinations;
  for (const Placement::Move& move : PlaceVms(instance.sources, instance.candidates).moves) {
    pairs.emplace(move.source_index, move.destination_index.value());
    destinations.insert(*move.destination_index);
  }

  EXPECT_EQ(pairs.size(), 40);
  EXPECT_EQ(destinations.size(), 40);
}

TEST(PlacementTest, NoDownlinkGetsMoreThanOneUplinkSends) {
  PlacementInstance instance = CreateUniformInstance(6, 40, 18);
  for (uint32_t index = 0; index < 6; ++index) instance.sources[index].rack = index / 2;
  for (uint32_t index = 0; index < 18; ++index) instance.candidates[index].rack = 3 + index / 6;

  std::vector<size_t> rack_counts(3);
  const std::vector<size_t> counts = CountVmsPerCandidate(instance);
  for (size_t index = 0; index < counts.size(); ++index) rack_counts[index / 6] += counts[index];
  EXPECT_THAT(rack_counts, Each(80));
}

TEST(PlacementTest, BalancesFewerDestinationsThanSources) {
  const PlacementInstance instance = CreateUniformInstance(3, 40, 2);
  EXPECT_THAT(CountVmsPerCandidate(instance), Each(60));

  // Only the middle source is split, and it moves on to the link that the first source frees.
  std::vector<std::vector<size_t>> destinations(3);
  for (const Placement::Move& move : PlaceVms(instance.sources, instance.candidates).moves) {
    std::vector<size_t>& sequence = destinations[move.source_index];
    if (sequence.empty() || sequence.back() != move.destination_index) {
      sequence.push_back(move.destination_index.value());
    }
  }
  EXPECT_THAT(destinations, ElementsAre(ElementsAre(0), ElementsAre(1, 0), ElementsAre(1)));
}

TEST(PlacementTest, LoadsEachLinkInProportionToItsBandwidth) {
  PlacementInstance instance = CreateUniformInstance(1, 40, 2);
  instance.candidates[0].bandwidth_bytes_per_second = kMiB;
  instance.candidates[1].bandwidth_bytes_per_second = 3 * kMiB;

  EXPECT_THAT(CountVmsPerCandidate(instance), ElementsAre(10, 30));
}

TEST(PlacementTest, GivesALonePatchedHostToOneSource) {
  PlacementInstance instance = CreateUniformInstance(10, 10, 11);
  instance.candidates[10].is_patched = true;

  std::vector<size_t> source_indexes;
  for (const Placement::Move& move : PlaceVms(instance.sources, instance.candidates).moves) {
    if (move.destination_index == 10) source_indexes.push_back(move.source_index);
  }
  EXPECT_EQ(source_indexes, std::vector<size_t>(10, 0));
}

TEST(PlacementTest, FewestMovesPrefersPatchedHostUntilItsLinkIsFourTimesTheFloor) {
  PlacementInstance instance = CreateUniformInstance(10, 10, 11);
  instance.candidates[10].is_patched = true;

  EXPECT_EQ(CountVmsPerCandidate(instance, PlacementGoal::kFewestMoves)[10], 40);
}

TEST(PlacementTest, EmptyPatchedHostWinsOverAFullerOneThatWasPatchedLater) {
  PlacementInstance instance = CreateUniformInstance(1, 10, 3);
  for (uint64_t index = 0; index < 3; ++index) {
    instance.candidates[index].is_patched = true;
    instance.candidates[index].last_drained_id = index + 1;
  }
  instance.candidates[2].capacity.used_bytes = 20 * kGiB;

  EXPECT_THAT(CountVmsPerCandidate(instance), ElementsAre(0, 10, 0));
}

TEST(PlacementTest, KeepsVmsInTheirPools) {
  PlacementInstance instance = CreateUniformInstance(1, 3, 2);
  instance.candidates[0].capacity.pool = "backend";
  instance.sources[0].vms[0].set_pool("backend");

  EXPECT_THAT(CountVmsPerCandidate(instance), ElementsAre(1, 2));
}

TEST(PlacementTest, SwapsWhereBestFitFails) {
  PlacementInstance instance;
  for (const uint64_t size_bytes : {5, 4, 3, 3, 3, 2}) instance.AddVm(0, size_bytes);
  instance.AddCandidate(10);
  instance.AddCandidate(10);

  EXPECT_EQ(
      PlaceVms(instance.sources, instance.candidates, PlacementStrategy::kBestFit).CountUnplaced(),
      1);
  EXPECT_EQ(PlaceVms(instance.sources, instance.candidates).CountUnplaced(), 0);
}

TEST(PlacementTest, NeverOvercommitsOrBreaksAntiAffinity) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    SCOPED_TRACE(seed);
    const double slack_fraction = (static_cast<double>(seed % 4) - 2) / 20;
    const PlacementInstance instance = CreateTightInstance(seed, 4, 2 + seed % 30, slack_fraction);
    for (const PlacementStrategy strategy : {PlacementStrategy::kPair, PlacementStrategy::kBestFit,
                                             PlacementStrategy::kBestFitWithSwaps}) {
      ExpectValid(instance, PlaceVms(instance.sources, instance.candidates, strategy));
    }
    const PlacementInstance shared_links = CreateTightInstance(seed, 30, 2 + seed % 5, 3);
    ExpectValid(shared_links, PlaceVms(shared_links.sources, shared_links.candidates));
  }
}

TEST(PlacementTest, PlacesEveryVmInANearlyFullFleet) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    const PlacementInstance instance = CreateTightInstance(seed, 4, 60, 0.05);
    EXPECT_EQ(PlaceVms(instance.sources, instance.candidates).CountUnplaced(), 0) << seed;
  }
}

}  // namespace
}  // namespace cutover

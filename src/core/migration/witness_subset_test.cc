// Compares the selected witnesses with all candidates, in each fleet of up to four racks.
#include "migration/witness_subset.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>
#include <string>

#include "migration/attempt.h"

namespace cutover {
namespace {

constexpr size_t kSideCount = 2;
constexpr uint32_t kRackCount = 4;

size_t CountCombinations(size_t value_count, size_t host_count) {
  size_t count = 1;
  for (size_t index = 0; index < host_count; ++index) count *= value_count;
  return count;
}

// Hosts 0 and 1 are the sides, and the others are the candidates.
struct Fleet {
  std::vector<uint32_t> racks;
  // A host whose status has no rack is in one nevertheless.
  std::vector<wire::WitnessStatus> statuses;

  std::string Describe() const {
    std::string text;
    for (size_t host = 0; host < racks.size(); ++host) {
      text += "[in " + std::to_string(racks[host]) + ": " + statuses[host].ShortDebugString() + "]";
    }
    return text;
  }
};

// `layout` has a digit in base kRackCount for each host, and `rackless_mask` a bit. `cordons` has a
// digit for each candidate: 0 if it is in service, 1 if it is cordoned, 2 if it is drained.
Fleet CreateFleet(size_t host_count, size_t layout, size_t rackless_mask, size_t cordons) {
  Fleet fleet;
  for (size_t host = 0; host < host_count; ++host, layout /= kRackCount) {
    fleet.racks.push_back(layout % kRackCount);
    wire::WitnessStatus& status = fleet.statuses.emplace_back();
    if (((rackless_mask >> host) & 1) == 0) status.set_rack(fleet.racks.back());
    if (host < kSideCount) continue;
    status.set_is_cordoned(cordons % 3 >= 1);
    status.set_is_drained(cordons % 3 == 2);
    cordons /= 3;
  }
  return fleet;
}

// Each fault is the mask of the hosts that it separates from the others.
std::vector<size_t> ListSingleFaults(const Fleet& fleet) {
  std::vector<size_t> faults(kRackCount);
  for (size_t host = 0; host < fleet.racks.size(); ++host) {
    faults[fleet.racks[host]] |= size_t{1} << host;
    faults.push_back(size_t{1} << host);
  }
  return faults;
}

// How many of the quorums of a winner and of a takeover `side` reaches.
int CountQuorums(size_t side, size_t fault, const std::vector<size_t>& witnesses) {
  const auto is_reachable = [&](size_t host) { return ((fault >> host ^ fault >> side) & 1) == 0; };
  // The other side's message replaces the votes.
  if (is_reachable(1 - side)) return 2;
  const size_t vote_count = std::ranges::count_if(
      witnesses, [&](size_t index) { return is_reachable(kSideCount + index); });
  // A takeover needs the other side's death, so its host must be among those that have failed.
  const bool can_take_over = ((fault >> side) & 1) == 0 && 2 * vote_count > witnesses.size();
  return (2 * vote_count >= witnesses.size() ? 1 : 0) + (can_take_over ? 1 : 0);
}

// Either side can be the winner, since etcd's majority can be inside an isolated rack.
testing::AssertionResult CheckQuorums(const Fleet& fleet) {
  const std::vector candidates(fleet.statuses.begin() + kSideCount, fleet.statuses.end());
  const std::vector<size_t> witnesses =
      SelectWitnessSubset(fleet.statuses[0], fleet.statuses[1], candidates);
  if (witnesses.empty() != candidates.empty()) {
    return testing::AssertionFailure() << "no witness in " << fleet.Describe();
  }
  std::vector<size_t> all_indexes(candidates.size());
  std::iota(all_indexes.begin(), all_indexes.end(), 0);
  for (const size_t fault : ListSingleFaults(fleet)) {
    for (size_t side = 0; side < kSideCount; ++side) {
      if (CountQuorums(side, fault, witnesses) < CountQuorums(side, fault, all_indexes)) {
        return testing::AssertionFailure()
               << "side " << side << " loses a quorum with " << testing::PrintToString(witnesses)
               << " after the fault with mask " << fault << " in " << fleet.Describe();
      }
    }
  }
  return testing::AssertionSuccess();
}

class WitnessSubsetTest : public testing::TestWithParam<size_t> {};

INSTANTIATE_TEST_SUITE_P(EachCandidateCount, WitnessSubsetTest,
                         testing::Range<size_t>(0, kMaxWitnessCount + 1));

TEST_P(WitnessSubsetTest, NoSingleFaultRemovesAQuorumThatAllCandidatesWouldKeep) {
  const size_t host_count = kSideCount + GetParam();
  // By symmetry, the source is in rack 0.
  for (size_t layout = 0; layout < CountCombinations(kRackCount, host_count);
       layout += kRackCount) {
    for (size_t rackless_mask = 0; rackless_mask < size_t{1} << host_count; ++rackless_mask) {
      for (size_t cordons = 0; cordons < CountCombinations(3, GetParam()); ++cordons) {
        ASSERT_TRUE(CheckQuorums(CreateFleet(host_count, layout, rackless_mask, cordons)));
      }
    }
  }
}

// With all three, the destination would have one vote of three after the failure of rack 0.
TEST(WitnessOmissionTest, OmitsOneOfTwoCandidatesInTheRackOfASide) {
  const auto create_status = [](uint32_t rack) {
    wire::WitnessStatus status;
    status.set_rack(rack);
    return status;
  };
  EXPECT_THAT(SelectWitnessSubset(create_status(0), create_status(1),
                                  {create_status(0), create_status(0), create_status(2)}),
              testing::ElementsAre(testing::AnyOf(0U, 1U), 2U));
}

}  // namespace
}  // namespace cutover

#include "swarm/swarm.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "base/allowed_cores.h"

namespace cutover::swarm {
namespace {

SwarmResult RunSeeds(uint64_t seed_count, const PlanOverrides& overrides = {}) {
  const uint32_t job_count = std::min(CountAllowedCores(), 8U);
  return RunSwarm({.seed_count = seed_count, .job_count = job_count, .overrides = overrides})
      .value();
}

TEST(SwarmTest, SeedsPassAndReachEveryRareBranch) {
  const SwarmResult result = RunSeeds(6000);
  for (const auto& [seed, reason] : result.failures) {
    ADD_FAILURE() << reason << "\nreplay: cutover simulate --swarm --first-seed " << seed
                  << " --seeds 1 --trace";
  }
  EXPECT_EQ(result.statistics.seed_count, 6000);
  EXPECT_GT(result.statistics.repeated_seed_count, 0);
  EXPECT_GT(result.statistics.refused_call_count, 0);
  EXPECT_GT(result.statistics.operator_answer_count, 0);
  EXPECT_GT(result.statistics.restore_count, 0);
  EXPECT_GT(result.statistics.scheduler_fault_count, 0);
  EXPECT_THAT(result.statistics.fault_counts, testing::Each(testing::Gt(0)));
  for (size_t index = 0; index < kCounterNames.size(); ++index) {
    const auto counter = static_cast<Counter>(index);
    const bool is_expected =
        counter != Counter::kMalformedPackets && counter != Counter::kDuplicatesStopped;
    EXPECT_EQ(result.statistics.counters.values[index] > 0, is_expected) << kCounterNames[index];
  }
}

TEST(SwarmTest, TracingDoesNotChangeARun) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    EXPECT_EQ(RunSeed(seed, {}, [](std::string_view) {}).digest, RunSeed(seed, {}).digest) << seed;
  }
}

TEST(SwarmTest, CatchesTheOneSidedCut) {
  EXPECT_FALSE(RunSeeds(100, {.cut_mode = CutMode::kOneSided}).failures.empty());
}

class MutationTest : public testing::TestWithParam<int> {};

std::vector<int> ListSwarmMutations() {
  std::vector<int> numbers(static_cast<int>(Mutation::kCount) - 1);
  std::iota(numbers.begin(), numbers.end(), 1);
  // simulator/mutation_test.cc catches these.
  std::erase(numbers, static_cast<int>(Mutation::kNoDestinationMarker));
  std::erase(numbers, static_cast<int>(Mutation::kConfirmWhileReclaiming));
  std::erase(numbers, static_cast<int>(Mutation::kTrustOldAbort));
  std::erase(numbers, static_cast<int>(Mutation::kKeepOldCommit));
  std::erase(numbers, static_cast<int>(Mutation::kAcceptOldFinal));
  std::erase(numbers, static_cast<int>(Mutation::kReportBeforeClaim));
  // simulator/forgotten_state_test.cc catches this.
  std::erase(numbers, static_cast<int>(Mutation::kTrustForgottenPeers));
  // simulator/simulation_test.cc catches these.
  std::erase(numbers, static_cast<int>(Mutation::kDropNotifications));
  std::erase(numbers, static_cast<int>(Mutation::kWrongMapCount));
  return numbers;
}

INSTANTIATE_TEST_SUITE_P(EachMutation, MutationTest, testing::ValuesIn(ListSwarmMutations()),
                         testing::PrintToStringParamName());

TEST_P(MutationTest, IsCaughtOnASeedThatPassesWithoutIt) {
  const SwarmResult result = RunSeeds(20000, {.mutation = static_cast<Mutation>(GetParam())});
  ASSERT_FALSE(result.failures.empty());
  EXPECT_EQ(RunSeed(result.failures.front().seed, {}).violation, "");
}

}  // namespace
}  // namespace cutover::swarm

#include <fmt/format.h>

#include <set>

#include "drain/drain_fixture.h"

namespace cutover {
namespace {

using testing::HasSubstr;

enum class Fault : uint8_t { kDead, kPartitioned, kPartitionedFromSource };

// Rack 1 is faulty, and has the most free memory. Rack 2 is healthy.
class DestinationLivenessTest : public DrainFixture, public testing::WithParamInterface<Fault> {
 protected:
  void CreateFleet(int faulty_count, int healthy_count) {
    fleet_.StartHost("source");
    fleet_.CreateVms("source", 5, 4 * kMiB);
    fleet_.AddRack(1, faulty_count);
    fleet_.AddRack(2, healthy_count, {.capacity_bytes = kGiB});
    for (int index = 0; index < faulty_count; ++index) InjectFault(fmt::format("r1h{}", index));
  }

  void InjectFault(const std::string& name) {
    if (GetParam() == Fault::kDead) fleet_.KillHost(name);
    fleet_.GetHost(name).is_partitioned = GetParam() == Fault::kPartitioned;
    if (GetParam() == Fault::kPartitionedFromSource) {
      fleet_.GetHost(name).partitioned_sources = {"source"};
    }
  }

  v1::DrainPlan PlanDrain() {
    return fleet_.Call(&DrainClient::PlanDrain, SelectHosts({"source"})).value();
  }

  absl::StatusOr<v1::AttemptSummary> MigrateFirstVm() {
    return fleet_.MigrateVm("source", {.vm = fleet_.GetHost("source").vms.begin()->first});
  }

  void ExpectCompletionWithoutFailure(uint64_t id, Duration timeout) {
    EXPECT_TRUE(fleet_.RunUntil([&] { return CountVms("source") == 0; }, timeout));
    EXPECT_EQ(WaitForDrain(id).state(), v1::DRAIN_STATE_COMPLETED);
    EXPECT_EQ(CountAttempts(v1::MIGRATION_OUTCOME_COMPLETED), fleet_.GetHistory().size());
  }
};

INSTANTIATE_TEST_SUITE_P(Faults, DestinationLivenessTest,
                         testing::Values(Fault::kDead, Fault::kPartitioned,
                                         Fault::kPartitionedFromSource));

TEST_P(DestinationLivenessTest, DryRunMigrateAndDrainUseOnlyLiveHosts) {
  CreateFleet(40, 4);
  const TimePoint start_time = fleet_.Now();
  const v1::DrainPlan plan = PlanDrain();
  EXPECT_TRUE(plan.fits());
  ASSERT_EQ(plan.moves_size(), 5);
  for (const auto& move : plan.moves()) EXPECT_THAT(move.destination(), HasSubstr("r2"));
  EXPECT_THAT(MigrateFirstVm().value().destination(), HasSubstr("r2"));
  EXPECT_LT(fleet_.Now() - start_time, 2500ms);
  ExpectCompletionWithoutFailure(StartDrain(SelectHosts({"source"})), 1s);
}

TEST_P(DestinationLivenessTest, OneLiveHostIsFoundBehindSeveralPagesOfFaultyHosts) {
  CreateFleet(300, 1);
  EXPECT_EQ(PlanDrain().moves(0).destination(), "r2h0");
  EXPECT_EQ(MigrateFirstVm().value().destination(), "r2h0");
  ExpectCompletionWithoutFailure(StartDrain(SelectHosts({"source"})), 1s);
}

TEST_P(DestinationLivenessTest, HostsThatFailAfterThePlanCostNoAttempt) {
  CreateFleet(0, 1);
  fleet_.AddRack(1, 200);
  settings_.set_max_in_flight(1);
  const uint64_t id = StartDrain(SelectHosts({"source"}));
  fleet_.RunUntil(
      [&] { return !fleet_.GetAttempts().empty() && fleet_.GetAttempts()[0].is_sealed; });
  UpdateDrains(Update::ACTION_PAUSE);
  fleet_.RunFor(1s);
  ASSERT_TRUE(fleet_.GetAttempts().empty());
  for (int index = 0; index < 200; ++index) InjectFault(fmt::format("r1h{}", index));
  UpdateDrains(Update::ACTION_RESUME);
  ExpectCompletionWithoutFailure(id, 6s);
}

TEST_P(DestinationLivenessTest, UnreachableMemoryDoesNotMakeADrainFit) {
  CreateFleet(3, 0);
  fleet_.StartHost("small", {.capacity_bytes = 8 * kMiB});
  const v1::DrainPlan plan = PlanDrain();
  EXPECT_FALSE(plan.fits());
  ASSERT_EQ(plan.blockers_size(), 3);
  EXPECT_THAT(plan.blockers(0).reason(), HasSubstr("3 unreachable"));

  const uint64_t id = StartDrain(SelectHosts({"source"}));
  fleet_.RunFor(300s);
  EXPECT_THAT(GetStatus(id).hosts(0).vms(0).wait_detail(), HasSubstr("3 unreachable"));
  EXPECT_THAT(std::string(MigrateFirstVm().status().message()), HasSubstr("3 unreachable"));
  EXPECT_LT(fleet_.GetProbeCount(), 150);

  if (GetParam() == Fault::kDead) fleet_.StartHost("r1h2");
  fleet_.GetHost("r1h2").is_partitioned = false;
  fleet_.GetHost("r1h2").partitioned_sources.clear();
  ExpectCompletionWithoutFailure(id, 10s);
}

TEST_P(DestinationLivenessTest, ProbeCountDoesNotGrowWithTheFleet) {
  CreateFleet(40, 1960);
  EXPECT_THAT(PlanDrain().moves(0).destination(), HasSubstr("r2"));
  EXPECT_LE(fleet_.GetProbeCount(), 9);
  ExpectCompletionWithoutFailure(StartDrain(SelectHosts({"source"})), 1s);
  EXPECT_LE(fleet_.GetProbeCount(), 20);
}

class SourcePartitionTest : public DrainFixture {
 protected:
  SourcePartitionTest() {
    for (const char* name : {"first", "second"}) {
      fleet_.StartHost(name);
      fleet_.CreateVms(name, 2, 4 * kMiB);
    }
  }

  v1::DrainPlan PlanDrain() {
    return fleet_.Call(&DrainClient::PlanDrain, SelectHosts({"first", "second"})).value();
  }
};

TEST_F(SourcePartitionTest, DryRunBlocksExactlyTheVmsOfTheSourceThatIsCutOff) {
  fleet_.StartHost("shared");
  fleet_.RunFor(1s);
  for (const std::string source : {"first", "second"}) {
    fleet_.GetHost("shared").partitioned_sources = {source};
    const v1::DrainPlan plan = PlanDrain();
    EXPECT_FALSE(plan.fits());
    ASSERT_EQ(plan.blockers_size(), 2);
    for (const auto& blocker : plan.blockers()) EXPECT_EQ(blocker.source(), source);
  }
}

TEST_F(SourcePartitionTest, DryRunFitsIfEachSourceReachesAnotherHost) {
  fleet_.StartHost("a");
  fleet_.StartHost("b");
  fleet_.RunFor(1s);
  for (const auto& [of_first, of_second] : {std::pair("a", "b"), std::pair("b", "a")}) {
    fleet_.GetHost(of_first).partitioned_sources = {"second"};
    fleet_.GetHost(of_second).partitioned_sources = {"first"};
    const v1::DrainPlan plan = PlanDrain();
    ASSERT_EQ(plan.moves_size(), 4);
    for (const auto& move : plan.moves()) {
      EXPECT_EQ(move.destination(), move.source() == "first" ? of_first : of_second);
    }
  }
}

}  // namespace
}  // namespace cutover

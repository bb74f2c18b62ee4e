#include <gtest/gtest.h>

#include <optional>

#include "drain/drain_fixture.h"

namespace cutover {
namespace {

// The link of the host "slow" needs 1,024 s for the VM.
class ForeignAttemptTest : public DrainFixture {
 protected:
  ForeignAttemptTest() {
    fleet_.StartHost("slow", {.bandwidth_bytes_per_second = 64 * kKiB});
    fleet_.AddRack(1, 2);
  }

  void StartMove(const std::string& source, const std::string& destination,
                 uint64_t memory_bytes = 64 * kMiB) {
    const VmId vm = fleet_.CreateVm(source, memory_bytes).value();
    fleet_.GetHost(source).agent->MigrateVm(
        {vm, destination}, [this](const auto& result) { outcome_ = result.value().outcome(); });
    fleet_.RunFor(1s);
  }

  Duration MeasureDrain(const std::string& host) {
    const TimePoint start_time = fleet_.Now();
    EXPECT_EQ(WaitForDrain(StartDrain(SelectHosts({host}))).state(), v1::DRAIN_STATE_COMPLETED);
    return fleet_.Now() - start_time;
  }

  std::optional<v1::MigrationOutcome> outcome_;
};

TEST_F(ForeignAttemptTest, SlowMoveTowardADrainingHostIsRejected) {
  StartMove("slow", "r1h0");
  EXPECT_LT(MeasureDrain("r1h0"), 25s);
  EXPECT_EQ(outcome_, v1::MIGRATION_OUTCOME_ABORTED);
  EXPECT_EQ(CountVms("slow"), 1);
}

TEST_F(ForeignAttemptTest, MoveThatEndsInTimeArrivesAndMovesOn) {
  StartMove("slow", "r1h0", kMiB);
  MeasureDrain("r1h0");
  EXPECT_EQ(outcome_, v1::MIGRATION_OUTCOME_COMPLETED);
  EXPECT_EQ(CountVms("r1h1"), 1);
}

TEST_F(ForeignAttemptTest, SlowMoveLeavesTheDrainHalfOfItsDeadline) {
  StartMove("slow", "r1h0");
  settings_.set_deadline_unix_ms(fleet_.GetUnixMs() + 6000);
  EXPECT_LT(MeasureDrain("r1h0"), 5s);
}

TEST_F(ForeignAttemptTest, DrainTakesOverAMoveToASlowDestination) {
  StartMove("r1h0", "slow");
  fleet_.GetHost("r1h0").bottleneck = v1::BOTTLENECK_DESTINATION;
  EXPECT_LT(MeasureDrain("r1h0"), 25s);
  EXPECT_EQ(CountVms("r1h1"), 1);
}

}  // namespace
}  // namespace cutover

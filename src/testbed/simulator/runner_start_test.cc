// A destination whose hypervisor is slow to start the guest.
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

class RunnerStartTest : public TranscriptTest {
 protected:
  static WorldOptions CreateSlowStartOptions() {
    WorldOptions options = CreateOptions();
    options.hosts[kDestination].core.hypervisor_delays.start = 3600s;
    options.hosts[kSpareHost].core.hypervisor_delays.start = 3s;
    return options;
  }

  RunnerStartTest() : TranscriptTest(kPeerHost, CreateSlowStartOptions()) {}
};

TEST_F(RunnerStartTest, AttemptAbortsIfTheRunnerDoesNotStart) {
  const v1::AttemptSummary summary = Await(StartMigration(guest_, kDestination));
  EXPECT_THAT(summary, IsAborted());
  EXPECT_THAT(summary.reason(), testing::HasSubstr("runner"));
  EXPECT_EQ(WaitForOwner(guest_), kSource);
}

TEST_F(RunnerStartTest, CutWaitsForASlowRunner) {
  const Future<v1::AttemptSummary> migration = StartMigration(guest_, kSpareHost);
  EXPECT_EQ(WaitForOwner(guest_), kSource);
  EXPECT_THAT(Await(migration), IsCompleted());
}

}  // namespace
}  // namespace cutover::simulator

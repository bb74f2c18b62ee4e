#include "drain/drain_fixture.h"

namespace cutover {
namespace {

constexpr uint64_t kConfiguredRate = 8 * kMiB;

class DrainStatusTest : public DrainFixture {
 protected:
  DrainStatusTest() {
    for (const uint32_t rack : {0, 1})
      fleet_.AddRack(rack, 2, {.bandwidth_bytes_per_second = kConfiguredRate});
    fleet_.CreateVms("r0h0", 1, 128 * kMiB);
    fleet_.CreateVms("r0h1", 1, 256 * kMiB);
  }
};

TEST_F(DrainStatusTest, ShowsTheLowerOfTheConfiguredAndTheRequestedBandwidth) {
  settings_.set_bandwidth_bytes_per_second(kGiB);
  const uint64_t id = StartDrain(SelectRack(0));
  EXPECT_EQ(GetStatus(id).hosts(0).bandwidth_limit_bytes_per_second(), kConfiguredRate);
  settings_.set_bandwidth_bytes_per_second(kMiB);
  UpdateDrains(Update::ACTION_UNSPECIFIED, id, settings_);
  EXPECT_EQ(GetStatus(id).hosts(0).bandwidth_limit_bytes_per_second(), kMiB);
}

TEST_F(DrainStatusTest, RateCountsPagesThatAreSentAgain) {
  fleet_.GetHost("r0h0").dirty_bytes_per_second = kConfiguredRate;
  const uint64_t id = StartDrain(SelectRack(0));
  fleet_.RunFor(10s);
  const v1::HostDrainStatus host = GetStatus(id).hosts(0);
  EXPECT_GT(host.progress().remaining_bytes(), 127 * kMiB);
  EXPECT_NEAR(host.bytes_per_second(), kConfiguredRate, 0.05 * kConfiguredRate);
  EXPECT_EQ(host.vms(0).dirty_bytes_per_second(), kConfiguredRate);
}

TEST_F(DrainStatusTest, PausedHostHasNoRate) {
  const uint64_t id = StartDrain(SelectRack(0));
  fleet_.RunFor(3s);
  UpdateDrains(Update::ACTION_PAUSE, id);
  EXPECT_EQ(GetStatus(id).hosts(0).bytes_per_second(), 0);
}

TEST_F(DrainStatusTest, StragglerIsTheHostThatEndsLastOrMakesNoProgress) {
  const uint64_t id = StartDrain(SelectRack(0));
  fleet_.RunFor(3s);
  EXPECT_EQ(GetStatus(id).straggler(), "r0h1");
  fleet_.KillHost("r0h0");
  fleet_.RunFor(12s);
  EXPECT_EQ(GetStatus(id).straggler(), "r0h0");
  fleet_.FenceHost("r0h0");
  EXPECT_EQ(GetStatus(id).straggler(), "r0h1");
  EXPECT_EQ(WaitForDrain(id).straggler(), "");
}

}  // namespace
}  // namespace cutover

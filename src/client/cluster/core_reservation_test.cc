#include "cluster/core_reservation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/units.h"

namespace cutover {
namespace {

TEST(HasCoresForLoopsTest, LeavesHalfToAnUnlimitedCopy) {
  EXPECT_TRUE(HasCoresForLoops(16, 0, 32));
  EXPECT_FALSE(HasCoresForLoops(17, 0, 32));
}

TEST(HasCoresForLoopsTest, LeavesALimitedCopyWhatItCanUse) {
  EXPECT_TRUE(HasCoresForLoops(20, 256 * kMiB, 32));
  EXPECT_FALSE(HasCoresForLoops(20, kGiB, 32));
  EXPECT_TRUE(HasCoresForLoops(16, 100 * kGiB, 32));
}

TEST(HasCoresForLoopsTest, ASmallMachineHasNone) {
  EXPECT_FALSE(HasCoresForLoops(2, kMiB, 4));
  EXPECT_FALSE(HasCoresForLoops(1, 0, 0));
}

TEST(HasCoresForLoopsTest, ALoneHostNeedsThreeCores) {
  EXPECT_TRUE(HasCoresForLoops(1, 0, 3));
  EXPECT_FALSE(HasCoresForLoops(1, 0, 2));
}

TEST(CoreReservationTest, AvoidsTheAssignedCoresUntilItEnds) {
  const CoreSet allowed = CoreSet::GetCurrent();
  {
    const CoreReservation reservation(2, 0);
    ClusterSpec spec{.hosts = std::vector<HostSpec>(2)};
    reservation.AssignCores(spec);
    const std::vector<uint32_t> avoided = (allowed - CoreSet::GetCurrent()).ListCores();
    EXPECT_EQ(avoided.size(), HasCoresForLoops(2, 0, allowed.ListCores().size()) ? 2 : 0);
    EXPECT_THAT(spec.hosts.back().config.loop_cores,
                ::testing::Optional(::testing::UnorderedElementsAreArray(avoided)));
  }
  EXPECT_EQ(CoreSet::GetCurrent().ListCores(), allowed.ListCores());
}

}  // namespace
}  // namespace cutover

#include "cluster/core_reservation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "base/units.h"

namespace cutover {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

CoreSet CreateCores(uint32_t first, size_t count) {
  std::vector<uint32_t> cores(count);
  std::iota(cores.begin(), cores.end(), first);
  return CoreSet(cores);
}

TEST(PlanLoopCoresTest, TakesTheLastAllowedCores) {
  EXPECT_THAT(PlanLoopCores(3, 0, CreateCores(40, 8)), ElementsAre(45, 46, 47));
}

TEST(PlanLoopCoresTest, LeavesHalfToAnUnlimitedCopy) {
  EXPECT_THAT(PlanLoopCores(16, 0, CreateCores(0, 32)), SizeIs(16));
  EXPECT_THAT(PlanLoopCores(17, 0, CreateCores(0, 32)), IsEmpty());
}

TEST(PlanLoopCoresTest, LeavesALimitedCopyWhatItCanUse) {
  EXPECT_THAT(PlanLoopCores(20, 256 * kMiB, CreateCores(0, 32)), SizeIs(20));
  EXPECT_THAT(PlanLoopCores(20, kGiB, CreateCores(0, 32)), IsEmpty());
  EXPECT_THAT(PlanLoopCores(16, 100 * kGiB, CreateCores(0, 32)), SizeIs(16));
}

TEST(PlanLoopCoresTest, ReservesNothingOnASmallMachine) {
  EXPECT_THAT(PlanLoopCores(1, kMiB, CreateCores(0, 4)), IsEmpty());
  EXPECT_THAT(PlanLoopCores(1, 0, CoreSet()), IsEmpty());
}

TEST(CoreReservationTest, AvoidsThePlannedCoresUntilItEnds) {
  const CoreSet allowed = CoreSet::GetCurrent();
  const std::vector<uint32_t> planned = PlanLoopCores(2, 0, allowed);
  {
    const CoreReservation reservation(2, 0);
    ClusterSpec spec{.hosts = std::vector<HostSpec>(2)};
    reservation.AssignCores(spec);
    EXPECT_EQ(spec.hosts.back().config.loop_cores, planned);
    EXPECT_EQ((allowed - CoreSet::GetCurrent()).ListCores(), planned);
  }
  EXPECT_EQ(CoreSet::GetCurrent().ListCores(), allowed.ListCores());
}

}  // namespace
}  // namespace cutover

#include "system/interrupt_counts.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <sstream>

namespace cutover {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

TEST(InterruptCountsTest, SumsTheDeviceRowsOfOnlineCores) {
  std::istringstream table(R"(            CPU0       CPU1       CPU5
  24:          1          0         20  IO-APIC   5-edge      ACPI:Ged
1036:          2          0 5000000000  PCI-MSIX-0000:00:02.0   1-edge      virtio1-req.0
 LOC:        900        900        900   Local timer interrupts
 ERR:          0
)");
  EXPECT_THAT(ParseInterruptCounts(table),
              ElementsAre(Pair(0, 3), Pair(1, 0), Pair(5, 5'000'000'020)));
}

TEST(InterruptCountsTest, AnEmptyTableHasNoCounts) {
  std::istringstream table;
  EXPECT_THAT(ParseInterruptCounts(table), IsEmpty());
}

TEST(InterruptCountsTest, SelectsTheFewestAndThenTheHighestIndex) {
  const CoreSet allowed(std::array{0U, 1U, 2U, 3U, 4U});
  EXPECT_THAT(SelectLeastInterruptedCores(allowed, 3, {{0, 0}, {2, 7}, {3, 5}, {4, 9}}),
              ElementsAre(1, 0, 3));
}

}  // namespace
}  // namespace cutover

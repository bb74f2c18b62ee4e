#include "bench/core_usage.h"

#include <gtest/gtest.h>

#include <sstream>

namespace cutover {
namespace {

TEST(CoreUsageTest, SumsOnlyTheGivenCores) {
  std::istringstream statistics(
      "cpu  9000 9000 9000 9000 9000 9000 9000 9000 0 0\n"
      "cpu0 100 200 300 1000 50 100 100 150 0 0\n"
      "cpu1 7000 7000 7000 7000 7000 7000 7000 7000 0 0\n"
      "cpu2 100 0 0 1900 0 0 0 0 0 0\n"
      "intr 5 5\n");
  cpu_set_t cores{};
  CPU_SET(0, &cores);
  CPU_SET(2, &cores);
  const bench::CoreUsage usage = ParseCoreUsage(statistics, cores, 100);
  EXPECT_DOUBLE_EQ(usage.core_seconds(), 40);
  EXPECT_DOUBLE_EQ(usage.busy_seconds(), 9);
  EXPECT_DOUBLE_EQ(usage.disk_seconds(), 0.5);
  EXPECT_DOUBLE_EQ(usage.stolen_seconds(), 1.5);
}

}  // namespace
}  // namespace cutover

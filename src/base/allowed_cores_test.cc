#include "base/allowed_cores.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

namespace cutover {
namespace {

TEST(AllowedCoresTest, FollowsTheAffinityMaskOfTheCallingThread) {
  const uint32_t initial_count = CountAllowedCores();
  std::thread([] {
    cpu_set_t mask{};
    CPU_SET(sched_getcpu(), &mask);
    ASSERT_EQ(sched_setaffinity(0, sizeof(mask), &mask), 0);
    EXPECT_EQ(CountAllowedCores(), 1);
  }).join();
  EXPECT_EQ(CountAllowedCores(), initial_count);
}

}  // namespace
}  // namespace cutover

#include "system/thread_priority.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

namespace cutover {
namespace {

constexpr int kMaxNice = 19;

TEST(ThreadPriorityTest, PromptThreadKeepsItsNiceLevelAndStartsOtherKindsOfThread) {
  std::jthread([] {
    const int nice_level = nice(1);
    SetThreadPriority(ThreadPriority::kPrompt);
    EXPECT_EQ(nice(0), nice_level);
    EXPECT_EQ(sched_getscheduler(0), SCHED_OTHER | SCHED_RESET_ON_FORK);
    std::jthread([nice_level] {
      EXPECT_EQ(sched_getscheduler(0), SCHED_OTHER);
      SetThreadPriority(ThreadPriority::kBackground);
      EXPECT_EQ(sched_getscheduler(0), SCHED_BATCH);
      EXPECT_EQ(nice(0), std::min(nice_level + 5, kMaxNice));
    }).join();
  }).join();
}

TEST(ThreadPriorityTest, SuspendedThreadKeepsAPolicyThatPreempts) {
  std::jthread([] {
    SetPromptnessSuspended(true);
    EXPECT_EQ(sched_getscheduler(0), SCHED_OTHER);
    SetThreadPriority(ThreadPriority::kPrompt);
    for (const bool is_suspended : {true, false}) {
      SetPromptnessSuspended(is_suspended);
      EXPECT_EQ(sched_getscheduler(0), SCHED_OTHER | SCHED_RESET_ON_FORK);
    }
  }).join();
}

}  // namespace
}  // namespace cutover

#include "event_loop/deferring_mutex.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace cutover {
namespace {

TEST(DeferringMutexTest, ChangeRunsAtOnceIfTheMutexIsFree) {
  DeferringMutex mutex;
  bool has_run = false;
  mutex.RunOrDefer([&] { has_run = true; });
  EXPECT_TRUE(has_run);
}

TEST(DeferringMutexTest, CallerDoesNotWaitForTheHolderWhichRunsTheChangesInOrder) {
  DeferringMutex mutex;
  std::vector<int> values;
  std::unique_lock lock(mutex);
  std::thread([&] {
    for (const int value : {1, 2}) mutex.RunOrDefer([&values, value] { values.push_back(value); });
  }).join();
  EXPECT_TRUE(values.empty());
  lock.unlock();
  EXPECT_EQ(values, (std::vector{1, 2}));
}

TEST(DeferringMutexTest, EveryChangePrecedesTheNextLockUnderContention) {
  DeferringMutex mutex;
  int change_count = 0;
  const std::jthread contender([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const std::lock_guard lock(mutex);
      EXPECT_GE(change_count, 0);
    }
  });
  for (int expected_count = 1; expected_count <= 10'000; ++expected_count) {
    mutex.RunOrDefer([&] { ++change_count; });
    const std::lock_guard lock(mutex);
    ASSERT_EQ(change_count, expected_count);
  }
}

}  // namespace
}  // namespace cutover

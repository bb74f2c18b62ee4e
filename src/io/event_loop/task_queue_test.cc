#include "event_loop/task_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <thread>
#include <vector>

namespace cutover {
namespace {

TEST(TaskQueueTest, RunsEachThreadsTasksOnceAndInOrder) {
  static constexpr int kTaskCount = 20000;
  TaskQueue queue;
  std::array<int, 4> run_counts{};
  std::vector<std::jthread> threads;
  threads.reserve(run_counts.size());
  for (int& run_count : run_counts) {
    threads.emplace_back([&queue, &run_count] {
      for (int index = 0; index < kTaskCount; ++index) {
        queue.Push([&run_count, index] { EXPECT_EQ(run_count++, index); });
      }
    });
  }
  while (std::ranges::min(run_counts) < kTaskCount) queue.RunTasks();
  EXPECT_TRUE(queue.IsEmpty());
}

TEST(TaskQueueTest, TaskThatARunPushesWaitsForTheNextRun) {
  TaskQueue queue;
  bool has_run = false;
  EXPECT_TRUE(queue.Push([&] { EXPECT_TRUE(queue.Push([&] { has_run = true; })); }));
  EXPECT_FALSE(queue.Push([] {}));
  queue.RunTasks();
  EXPECT_FALSE(has_run);
  queue.RunTasks();
  EXPECT_TRUE(has_run);
}

}  // namespace
}  // namespace cutover

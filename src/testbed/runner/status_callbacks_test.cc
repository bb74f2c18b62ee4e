#include "runner/status_callbacks.h"

#include <gtest/gtest.h>

#include <deque>
#include <optional>

namespace cutover {
namespace {

TEST(RunConcurrentlyTest, StartsATaskWhenAnotherEndsAndReportsTheFirstError) {
  std::deque<Fleet::StatusCallback> tasks;
  std::optional<absl::Status> result;
  RunConcurrently(
      3, 2, [&](size_t, const Fleet::StatusCallback& done) { tasks.push_back(done); },
      [&](const absl::Status& status) { result = status; });
  ASSERT_EQ(tasks.size(), 2);
  tasks[1](absl::AbortedError("second"));
  ASSERT_EQ(tasks.size(), 3);
  tasks[2](absl::AbortedError("third"));
  EXPECT_FALSE(result.has_value());
  tasks[0](absl::OkStatus());
  EXPECT_EQ(result, absl::AbortedError("second"));
}

TEST(RunConcurrentlyTest, DoesNotNestTasksThatEndAtOnce) {
  constexpr size_t kTaskCount = 1'000'000;
  size_t started_count = 0;
  std::optional<absl::Status> result;
  RunConcurrently(
      kTaskCount, 1,
      [&](size_t, const Fleet::StatusCallback& done) {
        ++started_count;
        done(absl::OkStatus());
      },
      [&](const absl::Status& status) { result = status; });
  EXPECT_EQ(started_count, kTaskCount);
  EXPECT_EQ(result, absl::OkStatus());
}

}  // namespace
}  // namespace cutover

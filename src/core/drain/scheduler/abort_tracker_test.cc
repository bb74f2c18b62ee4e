#include "drain/scheduler/abort_tracker.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

constexpr TimePoint kStart(1s);

TEST(AbortTrackerTest, AttemptsThatAbortTogetherCountOnce) {
  const HostRef host = HostRef::Create("a", 1, "");
  AbortTracker tracker;
  tracker.RecordAbort(host, kStart);
  for (int index = 0; index < 40; ++index) tracker.RecordAbort(host, kStart + 300s + index * 1ms);

  EXPECT_FALSE(tracker.IsAbortLimitReached(3, 120s));
  EXPECT_TRUE(tracker.IsAbortLimitReached(2, 120s));
  EXPECT_FALSE(tracker.IsAbortLimitReached(2, 400s));
  EXPECT_FALSE(tracker.IsAbortLimitReached(0, 0s));
  tracker.RecordCompletion(host);
  EXPECT_FALSE(tracker.IsAbortLimitReached(1, 0s));
}

TEST(AbortTrackerTest, PenaltyDoublesAndEndsWithTheIncarnation) {
  const HostRef host = HostRef::Create("a", 1, "");
  AbortTracker tracker;
  tracker.RecordAbort(host, kStart);
  EXPECT_FALSE(tracker.ShouldAvoid(host, kStart + 5s));
  tracker.RecordAbort(host, kStart + 5s);

  EXPECT_TRUE(tracker.ShouldAvoid(host, kStart + 14s));
  EXPECT_FALSE(tracker.ShouldAvoid(host, kStart + 15s));
  EXPECT_FALSE(tracker.ShouldAvoid(HostRef::Create("a", 2, ""), kStart + 6s));
}

}  // namespace
}  // namespace cutover

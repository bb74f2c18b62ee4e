#include "client/resend_backoff.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

TEST(ResendBackoffTest, DelaysOnlyLargeCallsThatAHostCouldNotHold) {
  constexpr size_t kLargeBytes = size_t{1} << 20;
  const absl::Status refusal = absl::ResourceExhaustedError("the host is short of memory");
  ResendBackoff backoff;
  Duration longest_delay{};
  for (int count = 0; count < 100; ++count) {
    longest_delay = std::max(longest_delay, backoff.DrawDelay(refusal, kLargeBytes));
  }
  EXPECT_GT(longest_delay, ResendBackoff::kMaxDelay / 2);
  EXPECT_LT(longest_delay, ResendBackoff::kMaxDelay);
  EXPECT_EQ(backoff.DrawDelay(refusal, 100), Duration::zero());
  EXPECT_EQ(backoff.DrawDelay(absl::UnavailableError("the VM has left"), kLargeBytes),
            Duration::zero());
  for (int count = 0; count < 10; ++count) backoff.OnSuccess();
  EXPECT_LT(backoff.DrawDelay(refusal, kLargeBytes), 100ms);
}

}  // namespace
}  // namespace cutover

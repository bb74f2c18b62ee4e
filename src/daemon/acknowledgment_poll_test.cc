#include "daemon/acknowledgment_poll.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

constexpr TimePoint kStart{1s};

TEST(AcknowledgmentPollTest, PollsAfterALoneOperationUntilTheNextFlush) {
  AcknowledgmentPoll poll;
  poll.OnFlush(kStart, 100us, 0);
  EXPECT_EQ(poll.GetEnd(), kStart + 150us);
  poll.OnFlush(kStart + 80us, 0us, 1);
  EXPECT_LT(poll.GetEnd(), kStart);
}

TEST(AcknowledgmentPollTest, DoesNotPollAfterAReply) {
  AcknowledgmentPoll poll;
  poll.OnFlush(kStart, 100us, 1);
  EXPECT_LT(poll.GetEnd(), kStart);
}

TEST(AcknowledgmentPollTest, DoesNotPollOnASlowNetwork) {
  AcknowledgmentPoll poll;
  poll.OnFlush(kStart, 1ms, 0);
  EXPECT_LT(poll.GetEnd(), kStart);
}

TEST(AcknowledgmentPollTest, DoesNotPollBetweenFrequentOperations) {
  AcknowledgmentPoll poll;
  poll.OnFlush(kStart, 100us, 0);
  poll.OnFlush(kStart + 300us, 100us, 0);
  EXPECT_LT(poll.GetEnd(), kStart);
  poll.OnFlush(kStart + 700us, 100us, 0);
  EXPECT_GT(poll.GetEnd(), kStart + 700us);
}

}  // namespace
}  // namespace cutover

#include "rpc/large_request_queue.h"

#include <gmock/gmock.h>

#include "base/units.h"

namespace cutover {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kLargeBytes = LargeRequestQueue::kMaxSmallRequestBytes + 1;

// Socket 1 has the only slot, and sockets 2 and 3 wait.
class LargeRequestQueueTest : public testing::Test {
 protected:
  LargeRequestQueueTest() {
    for (const int socket : {1, 2, 3}) queue_.OnReceived(socket, kLargeBytes, now_);
    EXPECT_THAT(AdmitSockets(), ElementsAre(1));
  }

  std::vector<int> AdmitSockets() { return queue_.AdmitSockets(/*slot_count=*/1, now_); }

  TimePoint now_;
  LargeRequestQueue queue_;
};

TEST_F(LargeRequestQueueTest, CompleteRequestPassesItsSlotToTheLongestWaiting) {
  EXPECT_THAT(AdmitSockets(), IsEmpty());
  queue_.EndRequest(1, kMiB);
  EXPECT_THAT(AdmitSockets(), ElementsAre(2));
  EXPECT_TRUE(queue_.IsWaiting(3));
}

TEST_F(LargeRequestQueueTest, ProbeChangesNeitherASlotNorTheOrder) {
  EXPECT_FALSE(queue_.EndRequest(1, 10));
  EXPECT_FALSE(queue_.EndRequest(2, 10));
  EXPECT_THAT(AdmitSockets(), IsEmpty());
  queue_.EndRequest(1, kMiB);
  EXPECT_THAT(AdmitSockets(), ElementsAre(2));
}

TEST_F(LargeRequestQueueTest, SmallRequestsDoNotWait) {
  for (int count = 0; count < 1000; ++count) {
    queue_.OnReceived(4, 4500, now_);
    ASSERT_FALSE(queue_.IsWaiting(4));
    queue_.EndRequest(4, 4096);
  }
}

TEST_F(LargeRequestQueueTest, IdleSocketLosesItsSlotAndQueuesAgain) {
  now_ += LargeRequestQueue::kIdleTimeout;
  EXPECT_THAT(AdmitSockets(), ElementsAre(2));
  queue_.OnReceived(1, 1, now_);
  EXPECT_TRUE(queue_.IsWaiting(1));
}

TEST_F(LargeRequestQueueTest, SlowSocketKeepsItsSlotUntilTheSlotTimeout) {
  const TimePoint deadline = now_ + LargeRequestQueue::kSlotTimeout;
  for (; now_ < deadline; now_ += LargeRequestQueue::kIdleTimeout / 2) {
    queue_.OnReceived(1, 1, now_);
    ASSERT_THAT(AdmitSockets(), IsEmpty());
  }
  EXPECT_THAT(AdmitSockets(), ElementsAre(2));
}

}  // namespace
}  // namespace cutover

#include "page_transport/receive_table.h"

#include <gtest/gtest.h>

#include "memory/mapped_memory.h"

namespace cutover {
namespace {

constexpr AttemptId kLargeAttempt{VmId{1}, 2};
constexpr AttemptId kSmallAttempt{VmId{2}, 2};
constexpr HostId kLargeSource{1};
constexpr HostId kSmallSource{2};

class ReceiveTableTest : public testing::Test {
 protected:
  ReceiveTableTest() {
    AddAttempt(kLargeAttempt, kLargeSource, 1000);
    AddAttempt(kSmallAttempt, kSmallSource, 100);
    EXPECT_FALSE(table_.RecordFrame(kLargeAttempt, kLargeSource, 250, now_));
  }

  void AddAttempt(AttemptId attempt, HostId source, uint64_t page_count) {
    table_.Add(attempt, source, allocator_->Allocate(page_count * kPageSize).value());
  }

  std::unique_ptr<MemoryAllocator> allocator_ = CreateMappedMemoryAllocator();
  ReceiveTable table_;
  TimePoint now_{1s};
};

TEST_F(ReceiveTableTest, AttemptWithTheLargestShareOfItsMemoryLeads) {
  EXPECT_TRUE(table_.RecordFrame(kSmallAttempt, kSmallSource, 20, now_));
  EXPECT_FALSE(table_.RecordFrame(kSmallAttempt, kSmallSource, 20, now_));
  EXPECT_TRUE(table_.RecordFrame(kLargeAttempt, kLargeSource, 20, now_));
}

TEST_F(ReceiveTableTest, SilentLeaderIsReplacedUntilItsNextFrame) {
  now_ += ReceiveTable::kLeaderTimeout;
  EXPECT_FALSE(table_.RecordFrame(kSmallAttempt, kSmallSource, 1, now_));
  EXPECT_FALSE(table_.RecordFrame(kLargeAttempt, kLargeSource, 1, now_));
  EXPECT_TRUE(table_.RecordFrame(kSmallAttempt, kSmallSource, 1, now_));
}

TEST_F(ReceiveTableTest, RemovedLeaderIsReplacedAtOnce) {
  table_.Remove(kLargeAttempt);
  EXPECT_FALSE(table_.RecordFrame(kSmallAttempt, kSmallSource, 1, now_));
}

TEST_F(ReceiveTableTest, AttemptsThatShareTheLeadersConnectionsDoNotYield) {
  const AttemptId attempt{VmId{3}, 2};
  AddAttempt(attempt, kLargeSource, 1000);
  EXPECT_FALSE(table_.RecordFrame(attempt, kLargeSource, 1, now_));
}

TEST_F(ReceiveTableTest, FramesForAnotherHostsAttemptDoNotCount) {
  table_.RecordFrame(kSmallAttempt, kLargeSource, 100, now_);
  EXPECT_TRUE(table_.RecordFrame(kSmallAttempt, kSmallSource, 1, now_));
}

}  // namespace
}  // namespace cutover

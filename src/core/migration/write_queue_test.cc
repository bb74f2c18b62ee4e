#include "migration/write_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <utility>
#include <vector>

namespace cutover {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class WriteQueueTest : public testing::Test {
 protected:
  WriteQueueTest() {
    log_.SetPeerWriteObserver(
        [this](const DirtyLog::PeerWrite& write) { queue_.OnWrite(write, is_staging_); });
  }

  // Offsets and lengths.
  std::vector<std::pair<int, int>> TakeExtents(PageIndex page) {
    std::vector<std::pair<int, int>> extents;
    for (const Extent& extent : queue_.TakeWrites(page).extents)
      extents.emplace_back(extent.offset, extent.length);
    return extents;
  }

  DirtyLog log_{4};
  WriteQueue queue_{log_};
  bool is_staging_ = false;
};

TEST_F(WriteQueueTest, PagesLeaveOnceInTheOrderOfTheirFirstWritesUnlessTheGuestHasDirtiedThem) {
  for (const PageIndex page : {2, 1, 0, 2}) log_.MarkPeerExtent({page, 0, 8});
  log_.MarkGuestPage(1);
  EXPECT_EQ(queue_.Pop(false), 2);
  EXPECT_EQ(queue_.Pop(false), 0);
  EXPECT_EQ(queue_.Pop(false), std::nullopt);
}

TEST_F(WriteQueueTest, DistantWritesKeepTheirOwnExtents) {
  log_.MarkPeerExtent({0, 0, 64});
  log_.MarkPeerExtent({0, 4000, 64});
  log_.MarkPeerExtent({0, 8, 8});
  log_.MarkPeerExtent({0, 3990, 80});
  EXPECT_THAT(TakeExtents(0), ElementsAre(Pair(0, 64), Pair(3990, 80)));
}

TEST_F(WriteQueueTest, TooManyWritesLeaveOnlyTheLogsRange) {
  for (uint16_t index = 0; index <= WriteQueue::kMaxExtentsPerPage; ++index)
    log_.MarkPeerExtent({0, static_cast<uint16_t>(16 * index), 8});
  EXPECT_THAT(TakeExtents(0), IsEmpty());
}

TEST_F(WriteQueueTest, PageIsStagedOnlyIfStagedWritesCoverAllThatIsUnsent) {
  log_.MarkPeerExtent({0, 0, 256});
  is_staging_ = true;
  log_.MarkPeerExtent({0, 512, 256});
  EXPECT_EQ(queue_.GetStagedBytes(), 0);
  log_.MarkPeerExtent({0, 0, 1024});
  EXPECT_EQ(queue_.GetStagedBytes(), 1024);
  EXPECT_EQ(queue_.Pop(false), std::nullopt);
  EXPECT_EQ(queue_.Pop(true), 0);
}

TEST_F(WriteQueueTest, MissingCopyIsSentAsBytesUnlessALaterWriteHasReplacedIt) {
  is_staging_ = true;
  for (const PageIndex page : {0, 1}) log_.MarkPeerExtent({page, 0, 256});
  for (const Extent& missing : {Extent{0, 0, 128}, Extent{1, 128, 256}}) {
    log_.RestorePeerExtent(missing);
    queue_.OnCopyMissing(missing);
  }
  EXPECT_EQ(queue_.Pop(true), 0);
  EXPECT_EQ(queue_.Pop(true), std::nullopt);
  EXPECT_EQ(queue_.Pop(false), 1);
  EXPECT_THAT(TakeExtents(1), IsEmpty());
}

}  // namespace
}  // namespace cutover

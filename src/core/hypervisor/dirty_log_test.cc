#include "hypervisor/dirty_log.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

TEST(DirtyLogTest, PeerWritesToOnePageMergeIntoTheRangeThatCoversThem) {
  DirtyLog log(4);
  log.MarkPeerExtent({2, 100, 10});
  log.MarkPeerExtent({2, 20, 5});
  log.MarkPeerExtent({2, 50, 5});
  log.MarkPeerExtent({3, 0, kPageSize});
  EXPECT_EQ(log.GetPeerBytes(), 90 + kPageSize);
  EXPECT_EQ(log.GetGuestBytes(), 0);

  const Extent extent = log.TakePeerExtent(2);
  EXPECT_EQ(extent.GetAddress(), 2 * kPageSize + 20);
  EXPECT_EQ(extent.length, 90);
  EXPECT_EQ(log.GetPeerBytes(), kPageSize);
  EXPECT_FALSE(log.GetPeerPages().Contains(2));
}

TEST(DirtyLogTest, ClearPageClearsBothLogs) {
  DirtyLog log(4);
  log.MarkGuestPage(1);
  log.MarkPeerExtent({1, 8, 8});
  log.ClearPage(1);
  EXPECT_EQ(log.GetGuestBytes(), 0);
  EXPECT_EQ(log.GetPeerBytes(), 0);

  log.MarkPeerExtent({1, 100, 4});
  EXPECT_EQ(log.TakePeerExtent(1).offset, 100);
}

TEST(DirtyLogTest, CountsAStoreOnlyToACleanPage) {
  DirtyLog log(4);
  log.MarkGuestPage(1);
  log.MarkGuestPage(1);
  EXPECT_EQ(log.GetDirtiedPageCount(), 1);
  EXPECT_EQ(log.GetRedirtiedPageCount(), 0);
  log.ClearPage(1);
  log.MarkGuestPage(1);
  EXPECT_EQ(log.GetDirtiedPageCount(), 2);
  EXPECT_EQ(log.GetRedirtiedPageCount(), 1);
}

}  // namespace
}  // namespace cutover

#include "migration/block_hash_policy.h"

#include <gtest/gtest.h>

#include <numeric>

namespace cutover {
namespace {

constexpr PageIndex kRegionCount = 64;
constexpr PageIndex kPageCount = kRegionCount * kPagesPerHugePage;

class BlockHashPolicyTest : public testing::Test {
 protected:
  // Sends each huge page of a guest that dirties all that is sent. A page that has hashes takes
  // `changed_bytes`. Returns how many batches recorded hashes.
  PageIndex RunRound(uint64_t changed_bytes) {
    PageIndex recording_count = 0;
    for (PageIndex region = 0; region < kRegionCount; ++region) {
      PageBatch batch{.pages = std::vector<PageIndex>(kPagesPerHugePage)};
      std::iota(batch.pages.begin(), batch.pages.end(), region * kPagesPerHugePage);
      policy_.MeasureDirtyRate(log_);
      policy_.PrepareBatch(batch);
      const uint64_t page_bytes = hashed_regions_.Contains(region) ? changed_bytes : kPageSize;
      policy_.OnBatchEnded(batch.pages.front(), kPagesPerHugePage * (page_bytes + 4));
      for (const PageIndex page : batch.pages) {
        log_.ClearPage(page);
        log_.MarkGuestPage(page);
      }
      if (!batch.records_hashes) continue;
      hashed_regions_.Insert(region);
      ++recording_count;
    }
    return recording_count;
  }

  BlockHashPolicy policy_{kPageCount, Mutation::kNone};
  DirtyLog log_{kPageCount};
  Bitmap hashed_regions_{kRegionCount};
};

TEST_F(BlockHashPolicyTest, KeepsHashingWhileTwoBlocksOfAPageAreUnchanged) {
  RunRound(kPageSize);
  EXPECT_EQ(RunRound(kPageSize - (2 * kBlockBytes)), kRegionCount);
}

TEST_F(BlockHashPolicyTest, HashesALargeWorkingSetThatWasDirtyBeforeTheFirstBatch) {
  for (PageIndex page = 0; page < kPageCount / 2; ++page) log_.MarkGuestPage(page);
  EXPECT_EQ(RunRound(kBlockBytes), kRegionCount);
}

TEST_F(BlockHashPolicyTest, OnlySamplesAGuestThatRewritesWholePagesUntilItStops) {
  RunRound(kPageSize);
  RunRound(kPageSize);
  EXPECT_EQ(RunRound(kPageSize), kRegionCount / 8);
  EXPECT_EQ(RunRound(kBlockBytes), kRegionCount);
}

}  // namespace
}  // namespace cutover

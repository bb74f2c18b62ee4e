#include "base/bitmap.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/random.h"

namespace cutover {
namespace {

class BitmapTest : public testing::TestWithParam<uint32_t> {};

INSTANTIATE_TEST_SUITE_P(SizesAroundAWord, BitmapTest, testing::Values(1, 63, 64, 65, 300));
INSTANTIATE_TEST_SUITE_P(SizesAroundABlock, BitmapTest, testing::Values(32'768, 32'769, 1 << 21));

TEST_P(BitmapTest, MatchesAnOrderedSet) {
  const uint32_t size = GetParam();
  std::array bitmaps = {Bitmap(size), Bitmap(size)};
  std::array<std::set<uint32_t>, 2> models;
  const auto find_next = [&](size_t side, uint32_t start) {
    const auto found = models[side].lower_bound(start);
    return found == models[side].end() ? size : *found;
  };
  Random random(size);
  for (int step = 0; step < 5000; ++step) {
    const size_t side = random.DrawBelow(2);
    const auto index = static_cast<uint32_t>(random.DrawBelow(size));
    // Sparse sets have the empty words that a search must skip.
    if (random.DrawBool(0.02)) {
      ASSERT_EQ(bitmaps[side].Insert(index), models[side].insert(index).second);
    } else {
      ASSERT_EQ(bitmaps[side].Erase(index), models[side].erase(index) == 1);
    }
    ASSERT_EQ(bitmaps[side].GetCount(), models[side].size());

    const auto start = static_cast<uint32_t>(random.DrawBelow(size + 2));
    ASSERT_EQ(bitmaps[side].FindNext(start), find_next(side, start));
    ASSERT_EQ(bitmaps[0].FindNextInUnion(bitmaps[1], start),
              std::min(find_next(0, start), find_next(1, start)));
  }
}

int64_t CountPageFaults() {
  rusage usage{};
  EXPECT_EQ(getrusage(RUSAGE_THREAD, &usage), 0);
  return usage.ru_minflt;
}

// The pages of a VM of 1 TiB. Their words would fill 8,192 pages.
TEST(LargeBitmapTest, SparseSetTouchesLittleMemory) {
  constexpr uint32_t kSize = 1 << 28;
  const int64_t initial_fault_count = CountPageFaults();
  Bitmap bitmap(kSize);
  for (const uint32_t index : {0U, 32'767U, 32'768U, kSize - 1}) EXPECT_TRUE(bitmap.Insert(index));
  EXPECT_TRUE(bitmap.Erase(32'768));
  EXPECT_EQ(bitmap.FindNext(1), 32'767);
  EXPECT_EQ(bitmap.FindNext(32'768), kSize - 1);
  EXPECT_LT(CountPageFaults() - initial_fault_count, 1000);
}

}  // namespace
}  // namespace cutover

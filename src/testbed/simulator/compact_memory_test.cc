#include "simulator/compact_memory.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"
#include "workload/content.h"

namespace cutover::simulator {
namespace {

constexpr uint64_t kSizeBytes = uint64_t{2} * kPageSize;

// Makes the same random change to `memory` and to `model`.
void ApplyRandomChange(Random& random, CompactMemory& memory, std::vector<uint8_t>& model) {
  const bool is_whole_page = random.DrawBool(0.05);
  const uint64_t offset = is_whole_page ? 0 : random.DrawBelow(kPageSize);
  const uint64_t max_length = std::min<uint64_t>(kPageSize - offset, 8 << random.DrawBelow(10));
  const uint64_t length = is_whole_page ? kPageSize : 1 + random.DrawBelow(max_length);
  const uint64_t address = (random.DrawBelow(2) * kPageSize) + offset;
  const MutableByteSpan range(&model[address], length);
  const uint64_t seed = random.DrawBelow(50);
  GeneratePattern(seed, range);
  const uint64_t kind = random.DrawBelow(8);
  if (kind < 3) {
    memory.Fill(address, static_cast<uint32_t>(length), seed);
    return;
  }
  if (kind == 3) range.back() ^= 1;
  if (kind == 4) std::ranges::fill(range, 0);
  memory.Write(address, range);
}

TEST(CompactMemoryTest, MatchesAByteArray) {
  Random random(1);
  CompactMemory memory(kSizeBytes);
  std::vector<uint8_t> model(kSizeBytes);
  for (int step = 0; step < 20000; ++step) {
    ApplyRandomChange(random, memory, model);
    const uint64_t address = random.DrawBelow(kSizeBytes);
    std::vector<uint8_t> actual(1 + random.DrawBelow(kSizeBytes - address));
    memory.Read(address, actual);
    ASSERT_TRUE(std::ranges::equal(actual, ByteSpan(&model[address], actual.size()))) << step;
  }
}

TEST(CompactMemoryTest, WritesAcrossPages) {
  CompactMemory memory(kSizeBytes);
  memory.Write(kPageSize - 2, AsBytes("abcd"));
  std::array<uint8_t, 4> actual{};
  memory.Read(kPageSize - 2, actual);
  EXPECT_EQ(AsText(actual), "abcd");
}

TEST(CompactMemoryTest, ImageAndItsCopyExpandOnlyAroundAStore) {
  constexpr PageIndex kPageCount = 2000;
  constexpr PageIndex kFirstImagePage = 100;
  constexpr PageIndex kStoredPage = 1900;
  CompactMemory memory(kPageCount * kPageSize);
  CompactMemory copy(kPageCount * kPageSize);
  for (PageIndex page = kFirstImagePage; page < kPageCount; ++page) {
    memory.Fill(uint64_t{page} * kPageSize, kPageSize, page * kImageSeedStride);
    copy.SetPage(page, memory.GetPage(page));
  }
  EXPECT_EQ(memory.CountExpandedPages() + copy.CountExpandedPages(), 0);
  memory.Fill(uint64_t{kStoredPage} * kPageSize, kPageSize, 1);
  EXPECT_EQ(memory.CountExpandedPages(), kPageCount % 512);
  for (PageIndex page = 0; page < kPageCount; ++page) {
    const uint64_t seed = page < kFirstImagePage ? 0 : page * kImageSeedStride;
    ASSERT_EQ(copy.GetPage(page).GetPatternSeed(), seed);
    ASSERT_EQ(memory.GetPage(page).GetPatternSeed(), page == kStoredPage ? 1 : seed);
  }
}

TEST(CompactPageTest, ComparesBytesAndNotTheRepresentation) {
  CompactPage page;
  page.Fill(0, kPageSize, 7);
  CompactPage copy = page;
  std::array<uint8_t, 3> bytes{};
  page.Read(100, bytes);
  copy.Write(100, bytes);
  EXPECT_TRUE(page.HasSameBytes(copy));
  bytes[0] ^= 1;
  copy.Write(100, bytes);
  EXPECT_FALSE(page.HasSameBytes(copy));
}

TEST(CompactPageTest, IsZeroAgainOnceItsBytesAreCleared) {
  CompactPage page;
  page.Write(70, AsBytes("x"));
  EXPECT_FALSE(page.IsZero());
  page.Write(70, std::array<uint8_t, 1>{});
  EXPECT_TRUE(page.IsZero());
}

}  // namespace
}  // namespace cutover::simulator

#include "hypervisor/tracked_table.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace cutover {
namespace {

struct CountingEntry {
  static inline uint64_t read_count = 0;

  uint32_t value = 0;

  bool IsFree() const {
    ++read_count;
    return value == 0;
  }
};

using Table = TrackedTable<CountingEntry>;

uint32_t ScanForFreeIndex(const Table& table) {
  uint32_t index = 1;
  while (table.Find(index) != nullptr) ++index;
  return index;
}

TEST(TrackedTableTest, InsertChoosesTheLowestFreeIndexAfterErasuresAndImports) {
  Random random(1);
  Table table;
  for (int step = 1; step <= 20'000; ++step) {
    if (step % 1000 == 0) {
      std::string changes;
      table.StartTracking();
      table.ExportChanges(changes);
      table = {};
      ASSERT_TRUE(table.ImportChanges(AsBytes(changes), [](auto...) { return true; }));
    } else if (table.GetSize() > 1 && random.DrawBool(0.55)) {
      table.Erase(1 + random.DrawBelow(table.GetSize() - 1));
    } else {
      const uint32_t expected_index = ScanForFreeIndex(table);
      ASSERT_EQ(table.Insert({1}), expected_index);
    }
  }
}

TEST(TrackedTableTest, ReusingIndexesDoesNotScanTheEntriesBetweenThem) {
  constexpr uint32_t kEntryCount = 100'000;
  Table table;
  for (uint32_t index = 1; index <= kEntryCount; ++index) table.Insert({1});
  table.Erase(kEntryCount - 1);
  table.Erase(1);
  CountingEntry::read_count = 0;
  EXPECT_EQ(table.Insert({1}), 1);
  EXPECT_EQ(table.Insert({1}), kEntryCount - 1);
  EXPECT_EQ(table.Insert({1}), kEntryCount + 1);
  EXPECT_LT(CountingEntry::read_count, 10);
}

}  // namespace
}  // namespace cutover

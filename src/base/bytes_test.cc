#include "base/bytes.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <string>

#include "base/random.h"

namespace cutover {
namespace {

TEST(ByteQueueTest, MatchesAString) {
  ByteQueue queue;
  std::string model;
  Random random(1);
  for (int step = 0; step < 5000; ++step) {
    if (random.DrawBool(0.6)) {
      const std::string bytes(random.DrawBelow(400), static_cast<char>(step));
      if (random.DrawBool(0.5)) {
        queue.Append(AsBytes(bytes));
      } else {
        std::ranges::copy(bytes, queue.Prepare(bytes.size() + random.DrawBelow(100)).begin());
        queue.Commit(bytes.size());
      }
      model += bytes;
    } else {
      const size_t size = random.DrawBool(0.2) ? model.size() : random.DrawBelow(model.size() + 1);
      queue.ConsumeAndShrink(size);
      model.erase(0, size);
    }
    ASSERT_EQ(AsText(queue.GetBytes()), model);
    ASSERT_EQ(queue.IsEmpty(), model.empty());
  }
}

TEST(ByteQueueTest, AppendsTheContentsOfAMutableSpan) {
  std::array<uint8_t, 2> bytes = {'a', 'b'};
  ByteQueue queue;
  queue.Append(MutableByteSpan(bytes));
  EXPECT_EQ(AsText(queue.GetBytes()), "ab");
}

TEST(ByteReaderTest, ReadPastTheEndConsumesNothing) {
  std::string input;
  AppendRecord(input, uint32_t{7});
  ByteReader reader(AsBytes(input));
  uint64_t wide_value = 0;
  ByteSpan bytes;
  EXPECT_FALSE(reader.Read(wide_value));
  EXPECT_FALSE(reader.ReadBytes(5, bytes));

  uint32_t value = 0;
  EXPECT_TRUE(reader.Read(value));
  EXPECT_EQ(value, 7);
  EXPECT_TRUE(reader.IsEmpty());
}

}  // namespace
}  // namespace cutover

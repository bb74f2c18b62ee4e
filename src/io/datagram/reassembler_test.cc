#include "datagram/reassembler.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

class ReassemblerTest : public testing::Test {
 protected:
  std::optional<std::string> Add(uint32_t sequence, uint8_t index, uint8_t count,
                                 std::string_view fragment) {
    const std::optional<ByteSpan> record = reassembler_.AddFragment(
        {.fragment_index = index, .fragment_count = count, .sequence = sequence}, AsBytes(fragment),
        buffer_);
    return record.has_value() ? std::optional<std::string>(AsText(*record)) : std::nullopt;
  }

  Reassembler reassembler_;
  ByteQueue buffer_;
};

TEST_F(ReassemblerTest, ConsecutiveRecordsShareOneBuffer) {
  Add(1, 0, 2, "a");
  EXPECT_EQ(Add(1, 1, 2, "b"), "ab");
  const uint8_t* const storage = buffer_.GetBytes().data();
  Add(2, 0, 2, "c");
  EXPECT_EQ(Add(2, 1, 2, "d"), "cd");
  EXPECT_EQ(buffer_.GetBytes().data(), storage);
}

TEST_F(ReassemblerTest, JoinsReorderedAndRepeatedFragments) {
  EXPECT_EQ(Add(1, 2, 3, "c"), std::nullopt);
  EXPECT_EQ(Add(1, 0, 3, "a"), std::nullopt);
  EXPECT_EQ(Add(1, 0, 3, "a"), std::nullopt);
  EXPECT_EQ(Add(1, 1, 3, "b"), "abc");
  EXPECT_EQ(Add(1, 1, 3, "b"), std::nullopt);
}

TEST_F(ReassemblerTest, NeverMixesTwoRecords) {
  EXPECT_EQ(Add(1, 0, 2, "old"), std::nullopt);
  EXPECT_EQ(Add(2, 1, 2, "b"), std::nullopt);
  EXPECT_EQ(Add(2, 0, 2, "a"), "ab");
}

TEST_F(ReassemblerTest, JoinsInterleavedRecordsUnlessTheirSequencesAreFarApart) {
  EXPECT_EQ(Add(UINT32_MAX, 0, 2, "a"), std::nullopt);
  EXPECT_EQ(Add(1, 0, 2, "c"), std::nullopt);
  EXPECT_EQ(Add(UINT32_MAX, 1, 2, "b"), "ab");
  EXPECT_EQ(Add(2000, 0, 2, "e"), std::nullopt);
  EXPECT_EQ(Add(1, 1, 2, "d"), std::nullopt);
}

TEST_F(ReassemblerTest, HoldsABoundedNumberOfIncompleteRecords) {
  for (uint32_t sequence = 0; sequence <= Reassembler::kMaxRecordCount; ++sequence) {
    Add(sequence, 0, 2, "a");
  }
  EXPECT_EQ(Add(1, 1, 2, "b"), "ab");
  EXPECT_EQ(Add(0, 1, 2, "b"), std::nullopt);
}

TEST_F(ReassemblerTest, RefusesBadIndexesAndOversizedRecords) {
  EXPECT_EQ(Add(1, 0, 0, "a"), std::nullopt);
  EXPECT_EQ(Add(1, 2, 2, "a"), std::nullopt);
  EXPECT_EQ(Add(1, 0, 2, std::string(kMaxDatagramBytes, 'a')), std::nullopt);
  EXPECT_EQ(Add(1, 1, 2, "b"), std::nullopt);
}

}  // namespace
}  // namespace cutover

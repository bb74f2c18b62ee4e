#include "channel/reorder_buffer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>

namespace cutover {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

// Each operation is one byte, since the buffer does not decode them.
bool AddFrame(ReorderBuffer& buffer, Sequence first_sequence, const std::string& operations) {
  return buffer.Add({.header = {.first_sequence = first_sequence,
                                .operation_count = static_cast<uint16_t>(operations.size())},
                     .operations = AsBytes(operations)});
}

std::string TakeOperations(ReorderBuffer& buffer, Sequence applied) {
  return buffer.TakeNext(applied).value_or(ReorderBuffer::HeldFrame{}).operations;
}

TEST(ReorderBufferTest, ReleasesAFrameOnlyOnceTheOperationsBeforeItAreApplied) {
  ReorderBuffer buffer(100);
  AddFrame(buffer, 6, "fg");
  AddFrame(buffer, 3, "cd");
  EXPECT_EQ(TakeOperations(buffer, 1), "");
  EXPECT_EQ(TakeOperations(buffer, 2), "cd");
  EXPECT_EQ(TakeOperations(buffer, 4), "");
  EXPECT_EQ(TakeOperations(buffer, 6), "fg");
  EXPECT_FALSE(buffer.HasGap(7));
}

TEST(ReorderBufferTest, ListsTheGapsBetweenOverlappingFramesAndUpToAnEmptyOne) {
  ReorderBuffer buffer(100);
  AddFrame(buffer, 3, "cdef");
  AddFrame(buffer, 3, "c");
  AddFrame(buffer, 4, "d");
  AddFrame(buffer, 9, "i");
  EXPECT_TRUE(AddFrame(buffer, 13, ""));
  EXPECT_FALSE(AddFrame(buffer, 13, ""));
  EXPECT_THAT(buffer.ListGaps(1),
              ElementsAre(SequenceRange{2, 2}, SequenceRange{7, 8}, SequenceRange{10, 12}));
}

TEST(ReorderBufferTest, FrameThatDoesNotFitIsReportedAsAGap) {
  ReorderBuffer buffer(3);
  AddFrame(buffer, 2, "bc");
  AddFrame(buffer, 4, "de");
  EXPECT_THAT(buffer.ListGaps(0), ElementsAre(SequenceRange{1, 1}, SequenceRange{4, 5}));
  EXPECT_EQ(TakeOperations(buffer, 1), "bc");
  AddFrame(buffer, 5, "efg");
  EXPECT_THAT(buffer.ListGaps(3), ElementsAre(SequenceRange{4, 4}));
}

TEST(ReorderBufferTest, ListsABoundedNumberOfGaps) {
  ReorderBuffer buffer(1000);
  for (Sequence sequence = 2; sequence < 4 * kMaxReportedGaps; sequence += 2) {
    AddFrame(buffer, sequence, "x");
  }
  EXPECT_THAT(buffer.ListGaps(0), SizeIs(kMaxReportedGaps));
}

TEST(ReorderBufferTest, ListsOnlyTheGapsThatFramesHadShownByAGivenTime) {
  constexpr TimePoint kStart{10s};
  ReorderBuffer buffer(100);
  buffer.Add({5, 5}, AsBytes("e"), kStart);
  buffer.Add({3, 3}, AsBytes("c"), kStart + 2ms);
  buffer.Add({9, 9}, AsBytes("i"), kStart + 2ms);
  EXPECT_THAT(buffer.ListGaps(1, kStart - 1ms), SizeIs(0));
  EXPECT_THAT(buffer.ListGaps(1, kStart), ElementsAre(SequenceRange{2, 2}, SequenceRange{4, 4}));
  EXPECT_THAT(buffer.ListGaps(1, kStart + 2ms), SizeIs(3));
}

}  // namespace
}  // namespace cutover

#include "datagram/record_sequencer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace cutover {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class RecordSequencerTest : public testing::Test {
 protected:
  // Adds the records from `first` to `last`, and returns those that are decrypted meanwhile.
  std::vector<uint32_t> AddRecords(uint32_t first, uint32_t last) {
    std::vector<uint32_t> decrypted;
    for (uint32_t sequence = first; sequence != last + 1; ++sequence) {
      sequencer_.Add(sequence, AsBytes(std::to_string(sequence)), now_, [&](ByteSpan record) {
        decrypted.push_back(std::stoul(std::string(AsText(record))));
      });
    }
    return decrypted;
  }

  // Record 1 arrives too late. Record 101 is then missing, and the replay window starts with it.
  void StartHolding() {
    AddRecords(2, 100);
    ASSERT_THAT(AddRecords(1, 1), ElementsAre(1));
    ASSERT_THAT(AddRecords(102, 164), SizeIs(63));
  }

  RecordSequencer sequencer_;
  TimePoint now_{10s};
};

TEST_F(RecordSequencerTest, HoldsNothingOnALinkThatOnlyLosesRecords) {
  EXPECT_THAT(AddRecords(2, 100), SizeIs(99));
  EXPECT_THAT(AddRecords(500, 600), SizeIs(101));
}

TEST_F(RecordSequencerTest, HoldsTheRecordsThatWouldExpelALateOne) {
  StartHolding();
  EXPECT_THAT(AddRecords(165, 166), IsEmpty());
  EXPECT_THAT(AddRecords(101, 101), ElementsAre(101, 165, 166));
}

TEST_F(RecordSequencerTest, SkipsALostRecordAfterTheHoldTime) {
  StartHolding();
  AddRecords(165, 165);
  now_ += 10ms;
  EXPECT_THAT(AddRecords(166, 166), ElementsAre(165, 166));
}

TEST_F(RecordSequencerTest, HoldsABoundedNumberOfRecords) {
  StartHolding();
  EXPECT_THAT(AddRecords(165, 101 + kMaxReorderDistance), SizeIs(kMaxReorderDistance - 63));
}

TEST_F(RecordSequencerTest, StopsHoldingOnceNoRecordIsLate) {
  StartHolding();
  now_ += 6s;
  EXPECT_THAT(AddRecords(165, 165), ElementsAre(165));
}

TEST_F(RecordSequencerTest, SequencesWrapAround) {
  for (const uint32_t sequence : {1U << 30, 2U << 30, 3U << 30}) AddRecords(sequence, sequence);
  AddRecords(UINT32_MAX - 100, 50);
  EXPECT_THAT(AddRecords(52, 200), SizeIs(149));
}

}  // namespace
}  // namespace cutover

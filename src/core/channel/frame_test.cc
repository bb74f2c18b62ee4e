#include "channel/frame.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "hypervisor/guest_memory.h"

namespace cutover {
namespace {

// The fields of a valid frame with two results and one write.
struct FrameFields {
  StreamHeader header{.sender = VmId{1},
                      .receiver = VmId{2},
                      .sender_epoch = 1,
                      .first_sequence = 4,
                      .confirmed = 3,
                      .acknowledged = 9,
                      .operation_count = 1,
                      .result_bytes = 2 * sizeof(ResultHeader)};
  ResultHeader first_result{.sequence = 7};
  ResultHeader second_result{.sequence = 9};
  Operation write{.kind = OperationKind::kWrite, .length = 3};

  std::string Encode() const {
    std::string body;
    AppendRecord(body, header);
    AppendRecord(body, first_result);
    AppendRecord(body, second_result);
    AppendRecord(body, write);
    return body + std::string(write.length, 'w');
  }
};

TEST(FrameTest, SplitsABodyIntoResultsAndOperations) {
  const std::string body = FrameFields().Encode();
  const StreamFrame frame = ParseStreamFrame(AsBytes(body)).value();
  EXPECT_EQ(frame.results.size(), 2 * sizeof(ResultHeader));
  ByteReader reader(frame.operations);
  OperationView view;
  ASSERT_TRUE(ReadOperation(reader, view));
  EXPECT_EQ(AsText(view.payload), "www");
  EXPECT_TRUE(reader.IsEmpty());
}

TEST(FrameTest, RefusesEveryTruncationAndTrailingBytes) {
  const std::string body = FrameFields().Encode();
  for (size_t size = 0; size < body.size(); ++size) {
    EXPECT_FALSE(ParseStreamFrame(AsBytes(body).first(size))) << size;
  }
  EXPECT_FALSE(ParseStreamFrame(AsBytes(body + "x")));
}

TEST(FrameTest, RefusesEachFieldOutOfRange) {
  const std::vector<void (*)(FrameFields&)> edits = {
      [](FrameFields& fields) { fields.header.sender_epoch = 0; },
      [](FrameFields& fields) { fields.header.sender_epoch = UINT64_MAX; },
      [](FrameFields& fields) { fields.header.first_sequence = UINT64_MAX; },
      [](FrameFields& fields) { fields.header.confirmed = fields.header.first_sequence; },
      [](FrameFields& fields) { fields.header.acknowledged = 8; },
      [](FrameFields& fields) { fields.header.operation_count = 2; },
      [](FrameFields& fields) { fields.first_result.sequence = 9; },
      [](FrameFields& fields) { fields.first_result.code = UINT8_MAX; },
      [](FrameFields& fields) { fields.write.length = kPageSize + 1; },
      [](FrameFields& fields) { fields.write = {.kind = static_cast<OperationKind>(7)}; },
  };
  for (size_t index = 0; index < edits.size(); ++index) {
    FrameFields fields;
    edits[index](fields);
    EXPECT_FALSE(ParseStreamFrame(AsBytes(fields.Encode()))) << "edit " << index;
  }
}

}  // namespace
}  // namespace cutover

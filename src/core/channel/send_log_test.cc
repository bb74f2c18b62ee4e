#include "channel/send_log.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <string>

#include "base/random.h"

namespace cutover {
namespace {

// Payloads are up to twice the size from which they are shared.
constexpr uint32_t kWindowBytes = 3 * kPageSize;
constexpr size_t kPacketBytes = 2 * kPageSize;

std::string ExportLog(const SendLog& log, Sequence after) {
  std::string bytes;
  log.Export(after, bytes);
  EXPECT_EQ(bytes.size(), log.GetExportBytes(after));
  return bytes;
}

// Each operation is a write whose target is its sequence, so the model holds only the payloads.
class SendLogTest : public testing::Test {
 protected:
  void Append() {
    const auto sequence = static_cast<uint32_t>(acknowledged_ + payloads_.size() + 1);
    const std::string& payload =
        payloads_.emplace_back(random_.DrawBelow(kPageSize), static_cast<char>(sequence));
    log_.Append({.cookie = {sequence, 0}},
                {OperationKind::kWrite, static_cast<uint16_t>(payload.size()), sequence},
                AsBytes(payload));
  }

  void Acknowledge() {
    const auto count =
        static_cast<uint32_t>(std::min<size_t>(random_.DrawBelow(3), payloads_.size()));
    for (const LoggedOperation& logged : log_.GetOperations().first(count)) {
      EXPECT_EQ(logged.caller.cookie[0], ++acknowledged_);
      payloads_.pop_front();
    }
    log_.RemoveOldest(count);
    transmitted_count_ -= std::min<size_t>(transmitted_count_, count);
  }

  std::string EncodeOperation(size_t index) const {
    std::string bytes;
    AppendRecord(bytes,
                 Operation{OperationKind::kWrite, static_cast<uint16_t>(payloads_[index].size()),
                           static_cast<uint32_t>(acknowledged_ + index + 1)});
    return bytes + payloads_[index];
  }

  void Transmit() {
    size_t window_used_bytes = 0;
    for (size_t index = 0; index < transmitted_count_; ++index) {
      window_used_bytes += EncodeOperation(index).size();
    }
    std::string expected;
    while (transmitted_count_ < payloads_.size() &&
           window_used_bytes + expected.size() < kWindowBytes &&
           expected.size() + EncodeOperation(transmitted_count_).size() <= kPacketBytes) {
      expected += EncodeOperation(transmitted_count_++);
    }
    ByteQueue packet;
    std::vector<PacketHole> holes;
    log_.Transmit(packet, holes, kPacketBytes, kWindowBytes);
    FillHoles(packet.GetMutableBytes(), holes);
    EXPECT_EQ(AsText(packet.GetBytes()), expected);
  }

  void TakeRandomStep() {
    const uint64_t choice = random_.DrawBelow(20);
    if (choice < 7) {
      Append();
    } else if (choice < 15) {
      Acknowledge();
    } else if (choice < 19) {
      Transmit();
    } else {
      log_.Rewind();
      transmitted_count_ = 0;
    }
  }

  Random random_{1};
  SendLog log_;
  std::deque<std::string> payloads_;
  Sequence acknowledged_ = 0;
  size_t transmitted_count_ = 0;
};

TEST_F(SendLogTest, MatchesAQueueWithACursor) {
  for (int step = 0; step < 20'000 && !HasFailure(); ++step) {
    TakeRandomStep();
    EXPECT_EQ(log_.GetLastTransmitted(), acknowledged_ + transmitted_count_);
    EXPECT_EQ(log_.GetLastAppended(), acknowledged_ + payloads_.size());
    EXPECT_EQ(log_.IsEmpty(), payloads_.empty());
  }
}

TEST_F(SendLogTest, CopyFollowsIncrementalImports) {
  SendLog copy;
  for (int round = 0; round < 500; ++round) {
    for (uint64_t count = random_.DrawBelow(30); count > 0; --count) TakeRandomStep();
    ASSERT_TRUE(
        copy.Import(log_.GetAcknowledged(), AsBytes(ExportLog(log_, copy.GetLastAppended()))));
    ASSERT_EQ(copy.GetLastAppended(), log_.GetLastAppended());
    ASSERT_EQ(ExportLog(copy, 0), ExportLog(log_, 0));
  }
}

TEST_F(SendLogTest, ImportRefusesATruncatedRecordAndALowerAcknowledgment) {
  Append();
  const std::string records = ExportLog(log_, 0);
  SendLog copy;
  EXPECT_FALSE(copy.Import(5, AsBytes(records).first(records.size() - 1)));
  EXPECT_FALSE(copy.Import(4, {}));
}

TEST_F(SendLogTest, ReadIsChargedToTheWindowForItsResult) {
  for (int index = 0; index < 3; ++index) log_.Append({}, {OperationKind::kRead, kPageSize}, {});
  ByteQueue packet;
  std::vector<PacketHole> holes;
  EXPECT_EQ(log_.Transmit(packet, holes, kPacketBytes, 2 * kPageSize), 2);
}

TEST_F(SendLogTest, HoleOutlivesItsOperationAndRetransmissionHasNone) {
  const std::string payload(kPageSize, 'a');
  log_.Append({}, {OperationKind::kWrite, kPageSize}, AsBytes(payload));
  ByteQueue packet;
  std::vector<PacketHole> holes;
  ASSERT_EQ(log_.Transmit(packet, holes, kPacketBytes, kWindowBytes), 1);
  ASSERT_EQ(holes.size(), 1);
  ByteQueue repeated_packet;
  SendLog::Cursor cursor;
  ASSERT_EQ(log_.Retransmit(cursor, {1, 1}, repeated_packet, kPacketBytes), 1);
  log_.RemoveOldest(1);
  FillHoles(packet.GetMutableBytes(), holes);
  EXPECT_EQ(AsText(packet.GetBytes().last(kPageSize)), payload);
  EXPECT_EQ(AsText(repeated_packet.GetBytes()), AsText(packet.GetBytes()));
}

TEST_F(SendLogTest, GrowthCoversEverySharedPayloadInFewSteps) {
  size_t counted_bytes = 0;
  int step_count = 0;
  for (int count = 0; count < 256; ++count) {
    const size_t growth_bytes = log_.GetGrowthBytes(kPageSize);
    counted_bytes += growth_bytes;
    step_count += growth_bytes > 0 ? 1 : 0;
    log_.Append({}, {OperationKind::kWrite, kPageSize}, AsBytes(std::string(kPageSize, 'a')));
    ASSERT_GE(counted_bytes, log_.GetSizeBytes());
  }
  EXPECT_LT(step_count, 20);
}

}  // namespace
}  // namespace cutover

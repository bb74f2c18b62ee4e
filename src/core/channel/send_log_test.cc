#include "channel/send_log.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <string>

#include "base/random.h"

namespace cutover {
namespace {

constexpr uint32_t kWindowBytes = 600;
constexpr size_t kPacketBytes = 400;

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
        payloads_.emplace_back(random_.DrawBelow(200), static_cast<char>(sequence));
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
    log_.Transmit(packet, kPacketBytes, kWindowBytes);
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
  EXPECT_EQ(log_.Transmit(packet, kPacketBytes, 2 * kPageSize), 2);
}

}  // namespace
}  // namespace cutover

#include "datagram/datagram_writer.h"

#include <gtest/gtest.h>

#include <numeric>
#include <vector>

namespace cutover {
namespace {

class DatagramWriterTest : public testing::Test {
 protected:
  // Returns the size of each message that the kernel gets.
  std::vector<size_t> SendRecords(const std::vector<size_t>& record_sizes, bool accepts_padding,
                                  size_t max_datagram_bytes = 1472) {
    std::vector<size_t> message_sizes;
    const auto send = [&](std::span<mmsghdr> messages) {
      for (const mmsghdr& message : messages)
        message_sizes.push_back(message.msg_hdr.msg_iov->iov_len);
    };
    DatagramWriter writer(timers_, /*socket=*/0, send, local_);
    DatagramHeader header{.type = DatagramType::kPacket};
    for (const size_t size_bytes : record_sizes) {
      ++header.sequence;
      writer.QueueFragments({.accepts_padding = accepts_padding}, header,
                            std::vector<uint8_t>(size_bytes), max_datagram_bytes);
    }
    writer.Flush();
    return message_sizes;
  }

  static size_t SumSizes(const std::vector<size_t>& sizes) {
    return std::reduce(sizes.begin(), sizes.end());
  }

  ManualClock clock_;
  TimerQueue timers_{clock_};
  const LocalHost local_{HostRef{.id = HostId{1}}, TransportOptions{}};
};

TEST_F(DatagramWriterTest, RecordsOfThreePagesShareAMessageOnlyIfThePeerAcceptsPadding) {
  const std::vector<size_t> record_sizes = {12441, 12577, 12509, 12441, 12577};
  EXPECT_EQ(SendRecords(record_sizes, /*accepts_padding=*/true).size(), 1);
  EXPECT_EQ(SendRecords(record_sizes, /*accepts_padding=*/false).size(), record_sizes.size());
}

TEST_F(DatagramWriterTest, PaddingAddsAtMostAThirtySecond) {
  Random random(1);
  std::vector<size_t> record_sizes(1000);
  for (size_t& size_bytes : record_sizes) size_bytes = 1 + random.DrawBelow(16000);
  EXPECT_LE(SumSizes(SendRecords(record_sizes, /*accepts_padding=*/true)),
            SumSizes(SendRecords(record_sizes, /*accepts_padding=*/false)) * 33 / 32);
}

TEST_F(DatagramWriterTest, MessagesStayWithinTheLimitsOfLinux) {
  const std::vector<size_t> record_sizes(20, 15720);
  for (const size_t size_bytes : SendRecords(record_sizes, /*accepts_padding=*/true)) {
    EXPECT_LE(size_bytes, 65507);
  }
  for (const size_t size_bytes :
       SendRecords(record_sizes, /*accepts_padding=*/true, kMinDatagramBytes)) {
    EXPECT_LE(size_bytes, 64 * kMinDatagramBytes);
  }
}

}  // namespace
}  // namespace cutover

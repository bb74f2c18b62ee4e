#include "transport/datagram_sender.h"

#include <gtest/gtest.h>

#include <array>

namespace cutover {
namespace {

TEST(DatagramSenderTest, DatagramsStayInOrderAcrossBothThreads) {
  // Fits a socket's default buffer, and goes round the ring of batches several times.
  constexpr uint32_t kDatagramCount = 100;
  const FileDescriptor receiver(socket(AF_INET, SOCK_DGRAM, 0));
  const sockaddr_in loopback{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  ASSERT_EQ(bind(receiver.Get(), reinterpret_cast<const sockaddr*>(&loopback), sizeof(loopback)),
            0);
  const SocketAddress address = SocketAddress::GetLocalAddress(receiver.Get());

  const FileDescriptor source(socket(AF_INET, SOCK_DGRAM, 0));
  const std::unique_ptr<DatagramIo> io = CreateMmsgIo(source.Get());
  DatagramSender sender(source.Get(), *io);
  for (uint32_t index = 0; index < kDatagramCount; ++index) {
    sender.GetBatch().Add(address, {.sequence = index}, AsBytes("payload"));
    if (index % 2 == 1) sender.Flush(/*prefers_second_thread=*/index % 40 < 30);
  }
  for (uint32_t index = 0; index < kDatagramCount; ++index) {
    std::array<uint8_t, 100> buffer{};
    ByteSpan datagram(buffer.data(), recv(receiver.Get(), buffer.data(), buffer.size(), 0));
    DatagramHeader header;
    ASSERT_TRUE(ConsumeRecord(datagram, header));
    EXPECT_EQ(header.sequence, index);
    EXPECT_EQ(AsText(datagram), "payload");
  }
}

}  // namespace
}  // namespace cutover

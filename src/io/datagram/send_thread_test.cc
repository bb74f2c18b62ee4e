#include "datagram/send_thread.h"

#include <gtest/gtest.h>

#include <array>
#include <string>
#include <thread>

#include "socket/test_sockets.h"

namespace cutover {
namespace {

// Sends each packet's size and last byte, so that all of them fit a socket's default buffer.
class SummaryEncoder final : public PacketEncoder {
 public:
  explicit SummaryEncoder(const SocketAddress& address) : peer_{HostId{2}, address} {}

  void EncodePacket(ByteSpan packet, bool is_urgent, DatagramWriter& writer) override {
    writer.Queue(peer_,
                 {.type = DatagramType::kPacket, .sequence = static_cast<uint32_t>(packet.size())},
                 packet.last(1));
    if (is_urgent) writer.RequestWake(peer_);
  }

 private:
  DatagramPeer peer_;
};

class SendThreadTest : public testing::Test {
 protected:
  std::pair<DatagramHeader, std::string> ReceiveDatagram() const {
    std::array<uint8_t, 100> buffer{};
    ByteSpan datagram(buffer.data(), recv(receiver_.Get(), buffer.data(), buffer.size(), 0));
    DatagramHeader header;
    EXPECT_TRUE(ConsumeRecord(datagram, header));
    return {header, std::string(AsText(datagram))};
  }

  FileDescriptor receiver_ = BindLoopbackDatagramSocket();
  FileDescriptor source_{socket(AF_INET, SOCK_DGRAM, 0)};
  std::shared_ptr<PacketEncoder> encoder_ =
      std::make_shared<SummaryEncoder>(SocketAddress::GetLocalAddress(receiver_.Get()));
  LocalHost local_{HostRef{.id = HostId{1}}, TransportOptions{}};
  SendThread thread_{source_.Get(), local_};
};

TEST_F(SendThreadTest, PacketsStayInOrderAcrossFullAndFlushedBatches) {
  // Goes round the ring of batches several times.
  constexpr uint32_t kPacketCount = 100;
  constexpr uint32_t kFirstSizeBytes = 100'000;
  for (uint32_t index = 0; index < kPacketCount; ++index) {
    thread_.Queue(encoder_, AsBytes(std::string(kFirstSizeBytes + index, static_cast<char>(index))),
                  /*is_urgent=*/false);
    if (index % 5 == 4) thread_.Flush();
  }
  for (uint32_t index = 0; index < kPacketCount; ++index) {
    const auto [header, payload] = ReceiveDatagram();
    EXPECT_EQ(header.sequence, kFirstSizeBytes + index);
    EXPECT_EQ(payload, std::string(1, static_cast<char>(index)));
  }
}

TEST_F(SendThreadTest, IsIdleOnlyOnceAnUrgentPacketAndItsWakeUpHaveLeft) {
  EXPECT_TRUE(thread_.IsIdle());
  thread_.Queue(encoder_, AsBytes("packet"), /*is_urgent=*/true);
  EXPECT_FALSE(thread_.IsIdle());
  thread_.Flush();
  while (!thread_.IsIdle()) std::this_thread::yield();
  EXPECT_EQ(encoder_.use_count(), 1);
  EXPECT_EQ(ReceiveDatagram().first.type, DatagramType::kPacket);
  EXPECT_EQ(ReceiveDatagram().first.type, DatagramType::kWake);
}

}  // namespace
}  // namespace cutover

#include "datagram/sender_steering.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <array>

#include "base/random.h"
#include "datagram/datagram.h"
#include "socket/endpoint.h"
#include "socket/socket_address.h"
#include "socket/test_sockets.h"

namespace cutover {
namespace {

class SenderSteeringTest : public testing::Test {
 protected:
  // Returns true if the kernel delivers a datagram with `header` to `socket`.
  bool IsDeliveredTo(const DatagramHeader& header, const FileDescriptor& socket) const {
    const SocketAddress address = SocketAddress::GetLocalAddress(socket.Get());
    sendto(sender_.Get(), &header, sizeof(header), 0, address.Get(), address.GetSize());
    pollfd descriptor{.fd = socket.Get(), .events = POLLIN};
    return poll(&descriptor, 1, /*timeout=*/10'000) == 1 && recv(socket.Get(), nullptr, 0, 0) == 0;
  }

  void ExpectWakeAndHandshakeSockets() const {
    EXPECT_TRUE(IsDeliveredTo({.socket = SocketIndex::kWake}, endpoint_.wake_socket));
    EXPECT_TRUE(IsDeliveredTo({.socket = SocketIndex::kHandshake}, endpoint_.handshake_socket));
  }

  BoundEndpoint endpoint_ = BindEndpoint("127.0.0.1:0").value();
  FileDescriptor sender_ = BindLoopbackDatagramSocket();
};

TEST_F(SenderSteeringTest, KernelChoosesTheSameThreadForRankedAndOtherPeers) {
  Random random(1);
  std::vector<HostId> peers(100);
  for (HostId& peer : peers) peer = HostId{random.DrawBits()};
  for (size_t thread_count = 1; thread_count <= endpoint_.io_sockets.size(); ++thread_count) {
    const SenderSteering steering(thread_count, peers);
    ASSERT_TRUE(AttachSteeringProgram(endpoint_, steering.CreateProgram()).ok());
    for (const HostId peer : peers) {
      ASSERT_TRUE(
          IsDeliveredTo({.sender = peer}, endpoint_.io_sockets.at(steering.GetThreadIndex(peer))));
    }
    ExpectWakeAndHandshakeSockets();
  }
}

TEST_F(SenderSteeringTest, BusiestPeersGetDifferentThreadsDespiteEqualHashes) {
  const SenderSteering steering(2, std::array{HostId{2}, HostId{2}, HostId{4}});
  EXPECT_NE(steering.GetThreadIndex(HostId{2}), steering.GetThreadIndex(HostId{4}));
}

TEST_F(SenderSteeringTest, NewPeerTakesTheNextThreadAndMovesNoOtherPeer) {
  SenderSteering steering(2, std::array{HostId{2}});
  EXPECT_FALSE(steering.AddPeer(HostId{2}));
  EXPECT_TRUE(steering.AddPeer(HostId{4}));
  EXPECT_EQ(steering.GetThreadIndex(HostId{2}), 0);
  EXPECT_EQ(steering.GetThreadIndex(HostId{4}), 1);
}

TEST_F(SenderSteeringTest, DefaultProgramNeverChoosesTheSocketOfAThread) {
  ASSERT_TRUE(AttachSteeringProgram(endpoint_, SenderSteering(4, {}).CreateProgram()).ok());
  ASSERT_TRUE(SteerByFirstByte(endpoint_).ok());
  for (const uint8_t first_byte : {0, 3, 6, 255}) {
    EXPECT_TRUE(IsDeliveredTo({.socket = SocketIndex{first_byte}}, endpoint_.data_socket));
  }
  ExpectWakeAndHandshakeSockets();
}

}  // namespace
}  // namespace cutover

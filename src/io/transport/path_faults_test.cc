// Faults that only the kernel's network stack shows: paths that silently drop packets.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <netinet/udp.h>

#include <array>
#include <filesystem>
#include <string>

#include "socket/socket_address.h"
#include "transport/test_hosts.h"

namespace cutover {
namespace {

constexpr uint32_t kIpHeaderBytes = 20;
constexpr uint32_t kUnlimitedMtu = 1 << 20;

// Attaches a filter to each socket on the port of `host`, which drops inbound packets above `mtu`.
// Accepted connections inherit the listener's filter.
void SetInboundMtu(const TestHost& host, uint32_t mtu) {
  std::array<sock_filter, 4> instructions = {
      {{.code = BPF_LD | BPF_LEN},
       {.code = BPF_JMP | BPF_JGT, .jt = 0, .jf = 1, .k = mtu - kIpHeaderBytes},
       {.code = BPF_RET, .k = 0},
       {.code = BPF_RET, .k = UINT32_MAX}}};
  const sock_fprog program{.len = instructions.size(), .filter = instructions.data()};
  const SocketAddress address =
      *SocketAddress::Resolve(host.self.address, AF_INET, SocketAddress::Lookup::kNumericOnly);
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    SocketAddress local;
    socklen_t size = SocketAddress::kCapacity;
    if (getsockname(descriptor, local.Get(), &size) != 0 || local != address) continue;
    // With receive offload, the filter would see a whole run of datagrams as one packet.
    const int is_offloaded = 0;
    setsockopt(descriptor, SOL_UDP, UDP_GRO, &is_offloaded, sizeof(is_offloaded));
    ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)), 0);
  }
}

TEST(PathFaultsTest, DatagramSessionOpensAndCarriesLargePacketsAtTheLeastMtu) {
  TestCluster cluster;
  const auto sender = cluster.StartHost("sender");
  const auto receiver = cluster.StartHost("receiver");
  SetInboundMtu(*sender, 576);
  SetInboundMtu(*receiver, 576);
  EXPECT_TRUE(cluster.SendUntilReceived(*sender, *receiver, std::string(kMaxPacketBytes, 'a')));
  EXPECT_TRUE(cluster.SendUntilReceived(*receiver, *sender, std::string(kMaxPacketBytes, 'b')));
}

TEST(PathFaultsTest, DatagramSessionFollowsAFallingMtu) {
  TestCluster cluster;
  const auto sender = cluster.StartHost("sender");
  const auto receiver = cluster.StartHost("receiver");
  for (const uint32_t mtu : {kUnlimitedMtu, 9000U, 1500U, 1400U, 1280U, 1000U, 576U}) {
    SetInboundMtu(*receiver, mtu);
    EXPECT_TRUE(cluster.SendUntilReceived(*sender, *receiver, fmt::format("{:15000}", mtu))) << mtu;
  }
}

}  // namespace
}  // namespace cutover

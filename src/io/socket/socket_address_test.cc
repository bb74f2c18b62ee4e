#include "socket/socket_address.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

bool IsLocal(std::string_view text) {
  return SocketAddress::Resolve(text, AF_UNSPEC, SocketAddress::Lookup::kNumericOnly)->IsLocal();
}

TEST(SocketAddressTest, OnlyTheMachinesOwnAddressIsLocal) {
  EXPECT_TRUE(IsLocal("127.0.0.1:7000"));
  // The broadcast address of the loopback network is no interface's address.
  EXPECT_FALSE(IsLocal("127.255.255.255:7000"));
}

}  // namespace
}  // namespace cutover

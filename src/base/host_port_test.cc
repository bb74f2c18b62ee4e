#include "base/host_port.h"

#include <gmock/gmock.h>

namespace cutover {
namespace {

using testing::HasSubstr;

TEST(HostPortTest, ParsesOnlyHostAndPort) {
  EXPECT_EQ(ParseHostPort("[::1]:7400")->Format(), "[::1]:7400");
  EXPECT_EQ(ParseHostPort("etcd-0.example:0")->port, 0);
  EXPECT_EQ(ParseHostPort("[fe80::1%eth0]:1")->GetBareHost(), "fe80::1%eth0");
  for (const char* text :
       {"", "host", ":1", "host:", "host:65536", "host:-1", "unix:/a:1", "::1:7400", "[:::]:1"}) {
    EXPECT_THAT(std::string(ParseHostPort(text).status().message()), HasSubstr("HOST:PORT"));
  }
}

TEST(HostPortTest, AHostMayBeAnIpv6AddressWithOrWithoutBrackets) {
  EXPECT_EQ(ParseHost("2001:db8::1").value(), "[2001:db8::1]");
  EXPECT_EQ(ParseHost("[::1]").value(), "[::1]");
  EXPECT_EQ(ParseHost("etcd-0.example").value(), "etcd-0.example");
  for (const char* text : {"", "db:7400", "10.0.0.5:7400", "[::1]:7400"}) {
    EXPECT_THAT(std::string(ParseHost(text).status().message()), HasSubstr("no port"));
  }
}

}  // namespace
}  // namespace cutover

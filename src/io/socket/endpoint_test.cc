#include "socket/endpoint.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace cutover {
namespace {

using testing::HasSubstr;

TEST(EndpointTest, SelectsAPortAndHoldsItExclusively) {
  const auto endpoint = BindEndpoint("127.0.0.1:0");
  ASSERT_TRUE(endpoint.ok());
  EXPECT_EQ(endpoint->address, "127.0.0.1:" + std::to_string(endpoint->port));
  EXPECT_THAT(BindEndpoint(endpoint->address).status().ToString(), HasSubstr("already in use"));
}

TEST(EndpointTest, RefusesMalformedAddresses) {
  for (const char* address : {"", "127.0.0.1", ":80", "127.0.0.1:", "127.0.0.1:65536", "a:-1"}) {
    EXPECT_THAT(BindEndpoint(address).status().ToString(), HasSubstr("HOST:PORT")) << address;
  }
}

}  // namespace
}  // namespace cutover

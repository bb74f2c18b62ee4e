#include "bench/tcp_relay.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <array>

#include "bench/byte_stream.h"
#include "bench/process_usage.h"

namespace cutover {
namespace {

class TcpRelayTest : public testing::Test {
 protected:
  void SetUp() override {
    const FileDescriptor listener = *ListenOnTcp("127.0.0.1", 0);
    const uint16_t port = *relay_.AddRoute(
        member_, *ResolveTcpAddress("127.0.0.1", GetLocalPort(listener)),
        [this](uint16_t source_port, uint16_t relay_port) -> std::optional<Node> {
          const std::optional<uint64_t> inode = FindSocketInode(source_port, relay_port);
          EXPECT_TRUE(inode.has_value() && DoesProcessOwnSocket(getpid(), *inode));
          return host_;
        });
    client_ = CreatePlainStream(StartTcpConnection(*ResolveTcpAddress("127.0.0.1", port)));
    FileDescriptor accepted;
    while (!accepted.IsValid()) {
      loop_.WaitAndDispatch(loop_.Now() + 1ms);
      accepted = AcceptConnection(listener);
    }
    server_ = CreatePlainStream(std::move(accepted));
  }

  static std::string ReadAvailable(ByteStream& stream) {
    std::array<uint8_t, 64> buffer{};
    const absl::StatusOr<size_t> size = stream.Read(buffer);
    return size.ok() ? std::string(AsText({buffer.data(), *size})) : "closed";
  }

  std::string WaitForInput(ByteStream& stream) {
    std::string text;
    while ((text = ReadAvailable(stream)).empty()) loop_.WaitAndDispatch(loop_.Now() + 1ms);
    return text;
  }

  const Node host_ = Node::CreateHost(3);
  const Node member_ = Node::CreateMember(1);
  SteadyClock clock_;
  EventLoop loop_{clock_};
  TcpRelay relay_{loop_};
  std::unique_ptr<ByteStream> client_;
  std::unique_ptr<ByteStream> server_;
};

TEST_F(TcpRelayTest, HoldsOneDirectionUntilThePartitionHeals) {
  relay_.SetRules({{.target = host_, .drops_outbound = true}});
  ASSERT_TRUE(client_->Write(AsBytes("request")).ok());
  ASSERT_TRUE(server_->Write(AsBytes("event")).ok());
  EXPECT_EQ(WaitForInput(*client_), "event");
  EXPECT_EQ(ReadAvailable(*server_), "");

  relay_.SetRules({});
  EXPECT_EQ(WaitForInput(*server_), "request");
}

TEST_F(TcpRelayTest, HidesACloseBehindAPartition) {
  relay_.SetRules({{.target = member_, .drops_outbound = true, .drops_inbound = true}});
  server_.reset();
  for (int round = 0; round < 5; ++round) loop_.WaitAndDispatch(loop_.Now() + 1ms);
  EXPECT_EQ(ReadAvailable(*client_), "");

  relay_.SetRules({});
  EXPECT_EQ(WaitForInput(*client_), "closed");
}

TEST_F(TcpRelayTest, IgnoresRulesForOtherLinks) {
  relay_.SetRules({{.target = member_, .remote = Node::CreateHost(4), .drops_inbound = true}});
  ASSERT_TRUE(client_->Write(AsBytes("request")).ok());
  EXPECT_EQ(WaitForInput(*server_), "request");
}

TEST_F(TcpRelayTest, DeliversNoSoonerThanTheDelay) {
  relay_.SetRules({{.target = member_, .delay = 20ms}});
  const TimePoint start = loop_.Now();
  ASSERT_TRUE(client_->Write(AsBytes("request")).ok());
  EXPECT_EQ(WaitForInput(*server_), "request");
  EXPECT_GE(loop_.Now() - start, 20ms);
}

}  // namespace
}  // namespace cutover

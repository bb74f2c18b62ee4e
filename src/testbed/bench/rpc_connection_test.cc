#include "bench/rpc_connection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <optional>

#include "bench/sockets.h"

namespace cutover {
namespace {

class RpcConnectionTest : public testing::Test {
 protected:
  void Connect(std::string_view client_secret, std::string_view server_secret) {
    std::signal(SIGPIPE, SIG_IGN);
    const FileDescriptor listener = *ListenOnTcp("127.0.0.1", 0);
    FileDescriptor client =
        StartTcpConnection(*ResolveTcpAddress("127.0.0.1", GetLocalPort(listener)));
    FileDescriptor server;
    while (!server.IsValid()) server = AcceptConnection(listener);
    client_.emplace(loop_,
                    CreateSharedSecretStream(std::move(client), TlsSide::kClient, client_secret),
                    RpcConnection::Handlers{.on_close = [this](const absl::Status& reason) {
                      close_reason_ = reason;
                    }});
    server_.emplace(loop_,
                    CreateSharedSecretStream(std::move(server), TlsSide::kServer, server_secret),
                    RpcConnection::Handlers{.on_request = [this](const bench::Request& request,
                                                                 const RpcCallback& respond) {
                      ++request_count_;
                      serve_(request, respond);
                    }});
  }

  absl::StatusOr<bench::Reply> CallAndWait(const bench::Request& request) {
    std::optional<absl::StatusOr<bench::Reply>> result;
    client_->Call(request, [&](absl::StatusOr<bench::Reply> reply) { result = std::move(reply); });
    while (!result.has_value()) loop_.WaitAndDispatch(kNever);
    return *std::move(result);
  }

  SteadyClock clock_;
  EventLoop loop_{clock_};
  std::optional<RpcConnection> client_;
  std::optional<RpcConnection> server_;
  std::function<void(const bench::Request&, const RpcCallback&)> serve_;
  absl::Status close_reason_;
  int request_count_ = 0;
};

TEST_F(RpcConnectionTest, CarriesMessagesLargerThanTheSocketBuffers) {
  Connect("secret", "secret");
  serve_ = [](const bench::Request& request, const RpcCallback& respond) {
    bench::Reply reply;
    reply.set_ledger_chunk(request.finish().error());
    respond(reply);
  };
  bench::Request request;
  request.mutable_finish()->mutable_error()->resize(20'000'000, 'x');
  const absl::StatusOr<bench::Reply> reply = CallAndWait(request);
  ASSERT_TRUE(reply.ok()) << reply.status();
  EXPECT_TRUE(reply->ledger_chunk() == request.finish().error());
}

TEST_F(RpcConnectionTest, ReturnsTheHandlersError) {
  Connect("secret", "secret");
  serve_ = [](const bench::Request&, const RpcCallback& respond) {
    respond(absl::NotFoundError("no such VM"));
  };
  EXPECT_EQ(CallAndWait({}).status(), absl::NotFoundError("no such VM"));
}

TEST_F(RpcConnectionTest, FailsUnansweredCallsWhenThePeerIsDestroyedInItsHandler) {
  Connect("secret", "secret");
  serve_ = [this](const bench::Request&, const RpcCallback& respond) {
    server_.reset();
    respond(bench::Reply());
  };
  EXPECT_TRUE(absl::IsUnavailable(CallAndWait({}).status()));
  EXPECT_FALSE(client_->IsOpen());
}

TEST_F(RpcConnectionTest, DeliversNothingIfTheSecretsDiffer) {
  Connect("secret", "another secret");
  EXPECT_FALSE(CallAndWait({}).ok());
  EXPECT_TRUE(absl::IsUnauthenticated(close_reason_)) << close_reason_;
  EXPECT_EQ(request_count_, 0);
}

}  // namespace
}  // namespace cutover

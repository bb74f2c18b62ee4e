#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/host_port.h"
#include "cutover/v1/api.pb.h"
#include "rpc/method.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "tls/certificates.h"

namespace cutover {
namespace {

constexpr Duration kTimeout = 30s;

Credentials IssueCredentials(const KeyPair& authority, Role role) {
  const Identity identity = {role, "test"};
  const KeyPair pair = IssueCertificate(authority, {identity, {"127.0.0.1"}}).value();
  return {authority.certificate_pem, pair.certificate_pem, pair.key_pem, identity};
}

v1::GetVmRequest CreateRequest(const std::string& name) {
  v1::GetVmRequest request;
  request.set_name(name);
  return request;
}

// Echoes the name after `failure_count` retryable errors, or never answers if `is_silent`.
class TestServer {
 public:
  explicit TestServer(const CredentialStore* credentials, bool is_silent = false,
                      int failure_count = 0)
      : failure_count_(failure_count),
        server_(RpcServer::Create("127.0.0.1:0", credentials).value()) {
    server_->SetExecutor([](const std::function<void()>& task) { task(); });
    server_->AddMethod<v1::GetVmRequest, v1::GetVmReply>(
        [this, is_silent](const v1::GetVmRequest& request, const auto& responder) {
          if (is_silent) return unanswered_.push_back(responder);
          if (request.name().empty()) return responder.Send(absl::UnavailableError("no name"));
          if (failure_count_-- > 0) return responder.Send(absl::UnavailableError("not yet"));
          v1::GetVmReply reply;
          reply.mutable_vm()->set_host(request.name());
          responder.Send(reply);
        });
    server_->Start();
  }

  std::string GetAddress() const { return HostPort{"127.0.0.1", server_->GetPort()}.Format(); }

 private:
  std::atomic<int> failure_count_;
  std::vector<Responder<v1::GetVmReply>> unanswered_;
  std::unique_ptr<RpcServer> server_;
};

class TlsRpcTest : public ::testing::Test {
 protected:
  absl::Status CallWith(const Credentials* credentials) {
    RpcClient client(credentials);
    return client.Call<v1::GetVmReply>(server_.GetAddress(), CreateRequest("a"), kTimeout).status();
  }

  KeyPair authority_ = CreateCertificateAuthority("test CA").value();
  CredentialStore store_{{}, IssueCredentials(authority_, Role::kHost)};
  TestServer server_{&store_};
};

TEST_F(TlsRpcTest, AcceptsOnlyOperators) {
  const Credentials operator_credentials = IssueCredentials(authority_, Role::kOperator);
  EXPECT_EQ(CallWith(&operator_credentials), absl::OkStatus());
  const Credentials host_credentials = IssueCredentials(authority_, Role::kHost);
  EXPECT_TRUE(absl::IsPermissionDenied(CallWith(&host_credentials)));
}

TEST_F(TlsRpcTest, RefusesPlaintextAndOtherAuthorities) {
  EXPECT_TRUE(IsConnectionError(CallWith(nullptr)));
  Credentials foreign =
      IssueCredentials(CreateCertificateAuthority("test CA").value(), Role::kOperator);
  foreign.ca_pem = authority_.certificate_pem;
  EXPECT_TRUE(IsConnectionError(CallWith(&foreign)));
}

TEST(RpcTest, TellsAnAnswerFromAConnectionError) {
  auto server = std::make_unique<TestServer>(nullptr);
  const std::string address = server->GetAddress();
  RpcClient client(nullptr);
  EXPECT_EQ(client.Call<v1::GetVmReply>(address, CreateRequest(""), kTimeout).status(),
            absl::UnavailableError("no name"));
  server.reset();
  const absl::Status status =
      client.Call<v1::GetVmReply>(address, CreateRequest("a"), kTimeout).status();
  EXPECT_TRUE(IsConnectionError(status) && IsRetryable(status)) << status;
}

TEST(RpcTest, RefusesOversizedRequestsAndUnknownMethods) {
  const TestServer server(nullptr);
  RpcClient client(nullptr);
  const v1::GetVmRequest request = CreateRequest(std::string(kMaxRequestBytes + 1, 'a'));
  EXPECT_TRUE(absl::IsResourceExhausted(
      client.Call<v1::GetVmReply>(server.GetAddress(), request, kTimeout).status()));
  EXPECT_TRUE(absl::IsUnimplemented(
      client.Call<v1::ListVmsReply>(server.GetAddress(), v1::ListVmsRequest(), kTimeout).status()));
}

// Acknowledges each call, and answers it with Unavailable unless `is_silent`.
std::unique_ptr<RpcServer> StartAcknowledgingServer(bool is_silent,
                                                    std::vector<Responder<v1::GetVmReply>>& calls) {
  std::unique_ptr<RpcServer> server = RpcServer::Create("127.0.0.1:0", nullptr).value();
  server->SetExecutor([](const std::function<void()>& task) { task(); });
  server->AddMethod<v1::GetVmRequest, v1::GetVmReply>(
      [&calls, is_silent](const v1::GetVmRequest& /*request*/, const auto& responder) {
        calls.push_back(responder);
        responder.GetCall().Acknowledge();
        if (!is_silent) responder.Send(absl::UnavailableError("the directory is recovering"));
      });
  server->Start();
  return server;
}

TEST(RpcTest, CallFirstWaitsLongerForAHostThatAcknowledges) {
  std::vector<Responder<v1::GetVmReply>> calls;
  const std::unique_ptr<RpcServer> slow = StartAcknowledgingServer(/*is_silent=*/true, calls);
  const TestServer healthy(nullptr);
  RpcClient client(nullptr);
  // On a busy machine, an acknowledgment can miss the first hedge.
  Duration longest_time{};
  for (int round = 0; round < 10 && longest_time < 2s; ++round) {
    std::vector addresses = {HostPort{"127.0.0.1", slow->GetPort()}.Format(), healthy.GetAddress()};
    const TimePoint start_time = GetSteadyTime();
    ASSERT_TRUE(client.CallFirst<v1::GetVmReply>(addresses, CreateRequest("a"), kTimeout).ok());
    longest_time = std::max(longest_time, GetSteadyTime() - start_time);
  }
  EXPECT_GE(longest_time, 2s);
}

TEST(RpcTest, CallFirstPacesItsCallsAfterAcknowledgedErrors) {
  std::vector<Responder<v1::GetVmReply>> calls;
  std::unique_ptr<RpcServer> server = StartAcknowledgingServer(/*is_silent=*/false, calls);
  std::vector addresses(1000, HostPort{"127.0.0.1", server->GetPort()}.Format());
  EXPECT_FALSE(
      RpcClient(nullptr).CallFirst<v1::GetVmReply>(addresses, CreateRequest("a"), 1s).ok());
  server.reset();
  EXPECT_LE(calls.size(), 20);
}

TEST(RpcTest, CallFirstPassesOverASilentHost) {
  const TestServer silent(nullptr, true);
  const TestServer healthy(nullptr);
  std::vector<std::string> addresses = {silent.GetAddress(), healthy.GetAddress()};
  RpcClient client(nullptr);
  EXPECT_EQ(client.CallFirst<v1::GetVmReply>(addresses, CreateRequest("a"), kTimeout)->vm().host(),
            "a");
  EXPECT_EQ(addresses.front(), healthy.GetAddress());
}

TEST(RpcTest, CallFirstRepeatsAFailedCallWhileAnotherHostIsSilent) {
  const TestServer silent(nullptr, true);
  for (const bool is_silent_first : {true, false}) {
    const TestServer recovering(nullptr, false, /*failure_count=*/2);
    std::vector<std::string> addresses = {recovering.GetAddress(), silent.GetAddress()};
    if (is_silent_first) std::ranges::reverse(addresses);
    RpcClient client(nullptr);
    EXPECT_EQ(client.CallFirst<v1::GetVmReply>(addresses, CreateRequest("a"), kTimeout).status(),
              absl::OkStatus());
  }
}

TEST(RpcTest, CallFirstReturnsUnimplementedOnlyIfEveryHostAnswersSo) {
  const TestServer server(nullptr);
  std::vector<std::string> addresses = {server.GetAddress()};
  RpcClient client(nullptr);
  const auto list_vms = [&] {
    return client.CallFirst<v1::ListVmsReply>(addresses, v1::ListVmsRequest(), kTimeout).status();
  };
  EXPECT_TRUE(absl::IsUnimplemented(list_vms()));
  addresses.push_back(TestServer(nullptr).GetAddress());
  EXPECT_TRUE(absl::IsUnavailable(list_vms()));
}

TEST(RpcTest, CallEachReachesHostsBehindManySilentOnes) {
  const TestServer silent(nullptr, true);
  const TestServer healthy(nullptr);
  std::vector<std::string> addresses(100, silent.GetAddress());
  addresses.push_back(healthy.GetAddress());
  RpcClient client(nullptr);
  const auto results = client.CallEach<v1::GetVmReply>(
      addresses, CreateRequest("a"), kTimeout, [](const auto& result) { return result.ok(); });
  EXPECT_TRUE(absl::IsCancelled(results.front().status()));
  EXPECT_TRUE(results.back().ok());
}

TEST(RpcTest, CallerCanCancelWhileWaiting) {
  const TestServer silent(nullptr, true);
  RpcClient client(nullptr);
  int poll_count = 0;
  const auto result = client.Call<v1::GetVmReply>(
      silent.GetAddress(), CreateRequest("a"), kTimeout, [&] { return ++poll_count == 3; }, 1ms);
  EXPECT_TRUE(absl::IsCancelled(result.status()));
  EXPECT_EQ(poll_count, 3);
}

}  // namespace
}  // namespace cutover

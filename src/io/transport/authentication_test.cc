#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "memory/mapped_memory.h"
#include "tls/test_directory.h"
#include "transport/test_hosts.h"

namespace cutover {
namespace {

constexpr AttemptId kAttempt{VmId{7}, 2};

class AuthenticationTest : public testing::TestWithParam<ChannelProtocol> {
 protected:
  AuthenticationTest() {
    directory_.Write(IssueCredentials(cluster_.GetAuthority(), {{Role::kHost, "honest"}}));
    TestHostOptions options = cluster_.CreateOptions("honest");
    options.credentials = CredentialStore::Open(directory_.GetFiles()).value();
    honest_ = cluster_.StartHost(options);
  }

  // A host that calls itself "peer" and trusts the cluster's CA, whatever its certificate says.
  std::unique_ptr<TestHost> StartPeer(const KeyPair& issuer, const CertificateRequest& request) {
    Credentials credentials = IssueCredentials(issuer, request);
    credentials.certificate_pem += issuer.certificate_pem;
    credentials.ca_pem += cluster_.GetAuthority().certificate_pem;
    credentials.identity = {Role::kHost, "peer"};
    TestHostOptions options = cluster_.CreateOptions("peer");
    options.credentials = std::make_shared<CredentialStore>(CredentialFiles{}, credentials);
    return cluster_.StartHost(options);
  }

  absl::Status CopyPage(const TestHost& source, const TestHost& destination) {
    const std::unique_ptr<MemoryAllocator> allocator = CreateMappedMemoryAllocator();
    destination.GetPages().StartReceiving(kAttempt, source.self.id,
                                          *allocator->Allocate(kPageSize));
    std::optional<absl::Status> status;
    source.GetPages().Send(destination.self, {kAttempt, *allocator->Allocate(kPageSize), {0}},
                           [&](const auto& result) { status = result.status(); });
    EXPECT_TRUE(cluster_.RunUntil([&] { return status.has_value(); }));
    return status.value_or(absl::OkStatus());
  }

  void ExpectNoExchange(const TestHost& peer) {
    peer.Send(honest_->self, "inbound");
    honest_->Send(peer.self, "outbound");
    EXPECT_FALSE(CopyPage(peer, *honest_).ok());
    EXPECT_FALSE(CopyPage(*honest_, peer).ok());
    cluster_.RunFor(50ms);
    EXPECT_TRUE(honest_->packets.empty());
    EXPECT_TRUE(peer.packets.empty());
    EXPECT_TRUE(cluster_.SendUntilReceived(*cluster_.StartHost("other"), *honest_, "still works"));
  }

  void ReloadHonestHost(const KeyPair& issuer, const std::string& ca_pem) {
    Credentials credentials = IssueCredentials(issuer, {{Role::kHost, "honest"}});
    credentials.ca_pem = ca_pem;
    directory_.Write(credentials);
    ASSERT_TRUE(honest_->credentials->Reload().value());
  }

  TestCluster cluster_{true, {.channel_protocol = GetParam()}};
  CredentialDirectory directory_;
  std::unique_ptr<TestHost> honest_;
};

TEST_P(AuthenticationTest, AcceptsHostWithItsOwnCertificate) {
  const auto peer = StartPeer(cluster_.GetAuthority(), {{Role::kHost, "peer"}});
  EXPECT_TRUE(cluster_.SendUntilReceived(*peer, *honest_, "inbound"));
  EXPECT_TRUE(CopyPage(*peer, *honest_).ok());
  EXPECT_TRUE(CopyPage(*honest_, *peer).ok());
}

TEST_P(AuthenticationTest, RefusesAnotherAuthority) {
  ExpectNoExchange(*StartPeer(*CreateCertificateAuthority("other CA"), {{Role::kHost, "peer"}}));
}

TEST_P(AuthenticationTest, RefusesAnOperator) {
  ExpectNoExchange(*StartPeer(cluster_.GetAuthority(), {{Role::kOperator, "peer"}}));
}

TEST_P(AuthenticationTest, RefusesAnotherHostsCertificate) {
  ExpectNoExchange(*StartPeer(cluster_.GetAuthority(), {{Role::kHost, "neighbor"}}));
}

TEST_P(AuthenticationTest, RefusesAnExpiredCertificate) {
  ExpectNoExchange(*StartPeer(cluster_.GetAuthority(), {{Role::kHost, "peer"}, {}, -60s}));
}

TEST_P(AuthenticationTest, RefusesCertificateThatAHostHasSigned) {
  ExpectNoExchange(*StartPeer(*IssueCertificate(cluster_.GetAuthority(), {{Role::kHost, "signer"}}),
                              {{Role::kHost, "peer"}}));
}

TEST_P(AuthenticationTest, RefusesPlaintext) {
  TestHostOptions options = cluster_.CreateOptions("peer");
  options.credentials = nullptr;
  ExpectNoExchange(*cluster_.StartHost(options));
}

TEST_P(AuthenticationTest, RotatesTheAuthorityWithoutARestart) {
  const KeyPair& old_authority = cluster_.GetAuthority();
  const KeyPair new_authority = CreateCertificateAuthority("new CA").value();
  const auto old_peer = cluster_.StartHost("old");
  ASSERT_TRUE(cluster_.SendUntilReceived(*old_peer, *honest_, "before"));
  ASSERT_TRUE(CopyPage(*old_peer, *honest_).ok());

  // The old peer would refuse the new certificate, so only its existing sessions can carry these.
  ReloadHonestHost(new_authority, old_authority.certificate_pem + new_authority.certificate_pem);
  const auto new_peer = StartPeer(new_authority, {{Role::kHost, "peer"}});
  EXPECT_TRUE(cluster_.SendUntilReceived(*new_peer, *honest_, "both are trusted"));
  EXPECT_TRUE(cluster_.SendUntilReceived(*old_peer, *honest_, "the session is kept"));
  EXPECT_TRUE(CopyPage(*old_peer, *honest_).ok());

  ReloadHonestHost(new_authority, new_authority.certificate_pem);
  EXPECT_TRUE(cluster_.RunUntil([&] { return honest_->transport->GetSessionCount() == 1; }));
  EXPECT_FALSE(CopyPage(*old_peer, *honest_).ok());
  EXPECT_FALSE(cluster_.SendUntilReceived(*old_peer, *honest_, "after", 50ms));
  EXPECT_TRUE(cluster_.SendUntilReceived(*new_peer, *honest_, "only the new one is trusted"));
}

INSTANTIATE_TEST_SUITE_P(BothProtocols, AuthenticationTest,
                         testing::Values(ChannelProtocol::kUdp, ChannelProtocol::kTcp),
                         [](const auto& info) {
                           return info.param == ChannelProtocol::kUdp ? "Udp" : "Tcp";
                         });

TEST(TransportTest, RefusesToStartWithAnotherHostsCertificate) {
  TestCluster cluster;
  const TestHostOptions options = cluster.CreateOptions("r0h0");
  const auto transport = Transport::Create(cluster.GetLoop(), *BindEndpoint("127.0.0.1:0"),
                                           HostRef::Create("r0h1", 1, "127.0.0.1:1"),
                                           {.credentials = options.credentials.get()});
  EXPECT_THAT(transport.status().ToString(), testing::HasSubstr("expected cutover://host/r0h1"));
}

}  // namespace
}  // namespace cutover

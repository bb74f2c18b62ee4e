#include <gtest/gtest.h>
#include <openssl/crypto.h>

#include <array>

#include "base/check.h"
#include "tls/self_handshake.h"
#include "transport/test_hosts.h"

namespace cutover {
namespace {

// While it exists, OpenSSL's allocations succeed `success_count` times, and then fail.
class AllocationLimit {
 public:
  explicit AllocationLimit(int64_t success_count) {
    remaining_count = success_count;
    CRYPTO_get_mem_functions(&allocate, &resize, &release);
    CUTOVER_CHECK(CRYPTO_set_mem_functions(AllocateBlock, resize, release) == 1);
  }
  AllocationLimit(const AllocationLimit&) = delete;
  AllocationLimit& operator=(const AllocationLimit&) = delete;
  ~AllocationLimit() { CRYPTO_set_mem_functions(allocate, resize, release); }

  static bool HasFailed() { return remaining_count < 0; }

 private:
  static void* AllocateBlock(size_t size_bytes, const char* file, int line) {
    return --remaining_count < 0 ? nullptr : allocate(size_bytes, file, line);
  }

  static inline int64_t remaining_count = 0;
  static inline CRYPTO_malloc_fn allocate = nullptr;
  static inline CRYPTO_realloc_fn resize = nullptr;
  static inline CRYPTO_free_fn release = nullptr;
};

class AllocationFailureTest : public testing::TestWithParam<TlsProtocol> {
 protected:
  void SetUp() override { ASSERT_EQ(RunSelfHandshake(*context_, GetParam()), absl::OkStatus()); }

  Credentials credentials_ =
      IssueCredentials(CreateCertificateAuthority("test CA").value(), {{Role::kHost, "r0h0"}});
  std::shared_ptr<const TlsContext> context_ = TlsContext::Create(credentials_).value();
};

TEST_P(AllocationFailureTest, SessionWithoutMemoryFailsItsHandshakeAndIsNotPlaintext) {
  const AllocationLimit limit(0);
  TlsSession session(context_.get(), GetParam(), TlsSession::Side::kClient);
  ByteSpan input;
  ByteQueue output;
  EXPECT_FALSE(session.IsPlaintext());
  EXPECT_TRUE(absl::IsResourceExhausted(session.ContinueHandshake(input, output).status()));
}

TEST_P(AllocationFailureTest, SessionWithoutBuffersFailsToEncryptAndDecrypt) {
  TlsSession client(context_.get(), GetParam(), TlsSession::Side::kClient);
  TlsSession server(context_.get(), GetParam(), TlsSession::Side::kServer);
  ASSERT_EQ(CompleteHandshake(client, server), absl::OkStatus());
  client.ReleaseBuffers();
  server.ReleaseBuffers();
  const AllocationLimit limit(0);
  std::array<uint8_t, 1> plaintext{};
  ByteSpan input;
  ByteQueue output;
  EXPECT_FALSE(client.Encrypt(plaintext, output));
  EXPECT_EQ(server.Decrypt(input, plaintext), std::nullopt);
}

TEST_P(AllocationFailureTest, CertificateFunctionsReturnErrors) {
  const auto certificates = ParseCertificates(credentials_.certificate_pem).value();
  const auto trust_store = CreateTrustStore(credentials_.ca_pem).value();
  const AllocationLimit limit(0);
  EXPECT_FALSE(VerifyChain(certificates, *trust_store).ok());
  EXPECT_FALSE(GetAuthorityId(*certificates.front()).ok());
  EXPECT_FALSE(CreateTrustStore(credentials_.ca_pem).ok());
}

TEST_P(AllocationFailureTest, HandshakeRecoversFromAShortageThatBeginsAtAnyStep) {
  size_t failure_count = 0;
  for (int64_t success_count = 0;; success_count += 5) {
    const AllocationLimit limit(success_count);
    if (!RunSelfHandshake(*context_, GetParam()).ok()) ++failure_count;
    if (!AllocationLimit::HasFailed()) break;
  }
  EXPECT_GT(failure_count, 100);
  EXPECT_EQ(RunSelfHandshake(*context_, GetParam()), absl::OkStatus());
}

INSTANTIATE_TEST_SUITE_P(Protocols, AllocationFailureTest,
                         testing::Values(TlsProtocol::kTls, TlsProtocol::kDtls));

}  // namespace
}  // namespace cutover

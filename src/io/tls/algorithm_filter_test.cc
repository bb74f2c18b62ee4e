#include "tls/algorithm_filter.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include <string>

#include "session/local_host.h"
#include "tls/cipher_provider.h"
#include "tls/self_handshake.h"
#include "tls/test_directory.h"
#include "transport/test_hosts.h"

namespace cutover {
namespace {

struct KeyType {
  const char* test_name;
  const char* algorithm;
  // Null unless `algorithm` is EC.
  const char* curve = nullptr;
  // Null for an algorithm that hashes by itself.
  const char* digest = nullptr;
  // OpenSSL's DTLS 1.2 takes the other types only as a CA's key.
  bool is_host_key_type = true;
};

constexpr KeyType kP256{"P256", "EC", "P-256", "SHA256"};

OpenSslPtr<EVP_PKEY> GenerateKey(const KeyType& type) {
  EVP_PKEY_CTX* context = EVP_PKEY_CTX_new_from_name(nullptr, type.algorithm, nullptr);
  EVP_PKEY_keygen_init(context);
  if (type.curve != nullptr) EVP_PKEY_CTX_set_group_name(context, type.curve);
  EVP_PKEY* key = nullptr;
  EXPECT_EQ(EVP_PKEY_generate(context, &key), 1);
  EVP_PKEY_CTX_free(context);
  return OpenSslPtr<EVP_PKEY>(key);
}

std::string ReplaceKey(const std::string& certificate_pem, EVP_PKEY* key, EVP_PKEY* issuer_key,
                       const char* digest) {
  const OpenSslPtr<X509> certificate = std::move(ParseCertificates(certificate_pem)->front());
  EXPECT_EQ(X509_set_pubkey(certificate.get(), key), 1);
  EXPECT_GT(X509_sign(certificate.get(), issuer_key, EVP_get_digestbyname(digest)), 0);
  return WritePem([&](BIO* bio) { return PEM_write_bio_X509(bio, certificate.get()); }).value();
}

Credentials CreateCredentials(const KeyType& type, bool is_signed_by_authority) {
  const OpenSslPtr<EVP_PKEY> authority_key = GenerateKey(type);
  const OpenSslPtr<EVP_PKEY> key = GenerateKey(type.is_host_key_type ? type : kP256);
  Credentials credentials =
      IssueCredentials(CreateCertificateAuthority("test CA").value(), {{Role::kHost, "r0h0"}});
  credentials.ca_pem =
      ReplaceKey(credentials.ca_pem, authority_key.get(), authority_key.get(), type.digest);
  credentials.certificate_pem = ReplaceKey(
      credentials.certificate_pem, key.get(),
      is_signed_by_authority ? authority_key.get() : GenerateKey(type).get(), type.digest);
  credentials.key_pem =
      WritePem([&](BIO* bio) {
        return PEM_write_bio_PrivateKey(bio, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
      }).value();
  return credentials;
}

class AlgorithmFilterTest : public testing::TestWithParam<KeyType> {};

TEST_P(AlgorithmFilterTest, AcceptsCertificate) {
  const auto context =
      TlsContext::Create(CreateCredentials(GetParam(), /*is_signed_by_authority=*/true)).value();
  for (const TlsProtocol protocol : {TlsProtocol::kTls, TlsProtocol::kDtls}) {
    EXPECT_EQ(RunSelfHandshake(*context, protocol), absl::OkStatus());
  }
}

TEST_P(AlgorithmFilterTest, RefusesSignatureOfAnotherKey) {
  const auto context =
      TlsContext::Create(CreateCredentials(GetParam(), /*is_signed_by_authority=*/false)).value();
  for (const TlsProtocol protocol : {TlsProtocol::kTls, TlsProtocol::kDtls}) {
    EXPECT_THAT(RunSelfHandshake(*context, protocol).ToString(),
                testing::HasSubstr("certificate signature failure"));
  }
}

INSTANTIATE_TEST_SUITE_P(KeyTypes, AlgorithmFilterTest,
                         testing::Values(kP256, KeyType{"P384", "EC", "P-384", "SHA384"},
                                         KeyType{"Rsa", "RSA", nullptr, "SHA512"},
                                         KeyType{"RsaPss", "RSA-PSS", nullptr, "SHA256", false},
                                         KeyType{"Ed25519", "ED25519", nullptr, nullptr, false}),
                         [](const auto& info) { return info.param.test_name; });

TEST(SelfHandshakeTest, ReloadKeepsTheOldCertificateIfDtlsCannotUseTheNew) {
  CredentialDirectory directory;
  directory.Write(CreateCredentials(kP256, /*is_signed_by_authority=*/true));
  const auto store = CredentialStore::Open(directory.GetFiles()).value();
  LocalHost local(HostRef::Create("r0h0", 1, "127.0.0.1:1"), {.credentials = store.get()});
  ASSERT_EQ(local.RefreshCredentials(), absl::OkStatus());
  directory.Write(CreateCredentials({"Ed25519", "ED25519"}, /*is_signed_by_authority=*/true));
  ASSERT_TRUE(store->Reload().value());
  EXPECT_FALSE(local.RefreshCredentials().ok());
  EXPECT_EQ(CompleteHandshake(*local.CreateSession(TlsProtocol::kDtls, TlsSession::Side::kClient),
                              *local.CreateSession(TlsProtocol::kDtls, TlsSession::Side::kServer)),
            absl::OkStatus());
}

TEST(FilteredProviderTest, OffersOnlyTheTransportsCipher) {
  const auto has_cipher = [](const char* name) {
    EVP_CIPHER* cipher = EVP_CIPHER_fetch(GetCipherLibrary(), name, "provider=default");
    const bool is_found = cipher != nullptr;
    EVP_CIPHER_free(cipher);
    ERR_clear_error();
    return is_found;
  };
  EXPECT_TRUE(has_cipher("AES-128-GCM"));
  EXPECT_FALSE(has_cipher("AES-128-CBC"));
}

}  // namespace
}  // namespace cutover

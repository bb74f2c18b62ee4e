#include "tls/tls_context.h"

#include <openssl/ssl.h>

#include <algorithm>

#include "base/check.h"
#include "tls/cipher_provider.h"

namespace cutover {
namespace {

constexpr int kMaxCertificateChainBytes = 12000;

struct ParsedCredentials {
  std::vector<OpenSslPtr<X509>> authorities;
  std::vector<OpenSslPtr<X509>> chain;
  OpenSslPtr<EVP_PKEY> key;
};

absl::StatusOr<ParsedCredentials> ParseCredentials(const Credentials& credentials) {
  auto authorities = ParseCertificates(credentials.ca_pem);
  if (!authorities.ok()) return authorities.status();
  auto chain = ParseCertificates(credentials.certificate_pem);
  if (!chain.ok()) return chain.status();
  auto key = ParsePrivateKey(credentials.key_pem);
  if (!key.ok()) return key.status();
  return ParsedCredentials{*std::move(authorities), *std::move(chain), *std::move(key)};
}

bool SetCredentials(SSL_CTX* context, const ParsedCredentials& credentials) {
  const auto trust = [&](const OpenSslPtr<X509>& authority) {
    return X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority.get()) == 1;
  };
  const auto add_to_chain = [&](const OpenSslPtr<X509>& certificate) {
    return SSL_CTX_add1_chain_cert(context, certificate.get()) == 1;
  };
  return SSL_CTX_use_certificate(context, credentials.chain.front().get()) == 1 &&
         SSL_CTX_use_PrivateKey(context, credentials.key.get()) == 1 &&
         std::all_of(credentials.chain.begin() + 1, credentials.chain.end(), add_to_chain) &&
         std::ranges::all_of(credentials.authorities, trust);
}

// Returns null on failure.
OpenSslPtr<SSL_CTX> CreateContext(const SSL_METHOD* method, int version,
                                  const ParsedCredentials& credentials) {
  OpenSslPtr<SSL_CTX> owner(SSL_CTX_new_ex(GetCipherLibrary(), kCipherProviderQuery, method));
  SSL_CTX* const context = owner.get();
  if (context == nullptr) return nullptr;
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_QUERY_MTU);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // Otherwise each handshake verifies the own certificate, only to append the CA's to it.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_max_cert_list(context, kMaxCertificateChainBytes);
  const bool is_configured =
      SSL_CTX_set_min_proto_version(context, version) == 1 &&
      SSL_CTX_set_num_tickets(context, 0) == 1 &&
      // OpenSSL 3.0 needs 8 ms for a key exchange on P-384, which is here for certificates only.
      SSL_CTX_set1_groups_list(context, "X25519:P-256:P-384") == 1 &&
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
      SSL_CTX_set_cipher_list(context,
                              "ECDHE-ECDSA-AES128-GCM-SHA256:ECDHE-RSA-AES128-GCM-SHA256") == 1 &&
      SetCredentials(context, credentials);
  return is_configured ? std::move(owner) : nullptr;
}

}  // namespace

absl::StatusOr<AuthorityId> GetAuthorityId(const X509& certificate) {
  AuthorityId id{};
  if (X509_pubkey_digest(&certificate, EVP_sha256(), id.data(), nullptr) != 1) {
    return TakeOpenSslError("hash a CA's public key");
  }
  return id;
}

absl::StatusOr<std::shared_ptr<const TlsContext>> TlsContext::Create(
    const Credentials& credentials) {
  const absl::StatusOr<ParsedCredentials> parsed = ParseCredentials(credentials);
  if (!parsed.ok()) return parsed.status();
  auto context = std::make_shared<TlsContext>();
  context->tls_ = CreateContext(TLS_method(), TLS1_3_VERSION, *parsed);
  context->dtls_ = CreateContext(DTLS_method(), DTLS1_2_VERSION, *parsed);
  if (context->tls_ == nullptr || context->dtls_ == nullptr) {
    return TakeOpenSslError("configure TLS with the host's certificate");
  }
  for (const OpenSslPtr<X509>& authority : parsed->authorities) {
    const absl::StatusOr<AuthorityId> id = GetAuthorityId(*authority);
    if (!id.ok()) return id.status();
    context->authorities_.push_back(*id);
  }
  return context;
}

}  // namespace cutover

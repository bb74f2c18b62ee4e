#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <memory>
#include <vector>

#include "tls/credentials.h"
#include "tls/openssl_support.h"

namespace cutover {

enum class TlsProtocol : uint8_t { kTls, kDtls };

// The SHA-256 hash of a CA's public key, which a renewal of its certificate keeps.
using AuthorityId = std::array<uint8_t, 32>;

absl::StatusOr<AuthorityId> GetAuthorityId(const X509& certificate);

// OpenSSL's configuration for one version of a host's credentials: TLS 1.3 or DTLS 1.2,
// AES-128-GCM, and a certificate from both sides. Immutable.
class TlsContext {
 public:
  static absl::StatusOr<std::shared_ptr<const TlsContext>> Create(const Credentials& credentials);

  SSL_CTX* Get(TlsProtocol protocol) const {
    return protocol == TlsProtocol::kTls ? tls_.get() : dtls_.get();
  }
  const std::vector<AuthorityId>& GetAuthorities() const { return authorities_; }

 private:
  OpenSslPtr<SSL_CTX> tls_;
  OpenSslPtr<SSL_CTX> dtls_;
  std::vector<AuthorityId> authorities_;
};

}  // namespace cutover

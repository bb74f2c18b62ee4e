#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <string>
#include <string_view>
#include <vector>

#include "tls/identity.h"

namespace cutover {

// A certificate and its ECDSA P-256 key.
struct KeyPair {
  std::string certificate_pem;
  std::string key_pem;
};

struct CertificateRequest {
  Identity identity;
  // DNS names and IP addresses for clients that check a server's address, as gRPC and etcd do.
  std::vector<std::string> addresses;
  std::chrono::seconds lifetime = std::chrono::days(365);
};

// These functions are thread-safe.

absl::StatusOr<KeyPair> CreateCertificateAuthority(std::string_view name);

// The certificate is valid for both TLS clients and TLS servers, except that a reader's or a
// guest's is only for a client of the API.
absl::StatusOr<KeyPair> IssueCertificate(const KeyPair& authority,
                                         const CertificateRequest& request);

// Reads the identity of the first certificate in `certificate_pem`, without verifying it.
absl::StatusOr<Identity> ParseCertificateIdentity(std::string_view certificate_pem);

}  // namespace cutover

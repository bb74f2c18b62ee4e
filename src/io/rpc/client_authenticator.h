#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include <chrono>
#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "tls/credentials.h"

namespace cutover {

struct AuthenticatedClient {
  // Empty unless the certificate has exactly one.
  std::optional<Identity> identity;
  // The earliest expiry in the certificate's chain.
  std::chrono::system_clock::time_point expiry;

  bool HasExpired() const { return std::chrono::system_clock::now() >= expiry; }
};

// Checks the certificate of each call. The handshake is not enough, since a connection can outlive
// the certificate and its CA, and a resumed TLS session verifies none. Used by one thread.
class ClientAuthenticator {
 public:
  // `store` must outlive the authenticator.
  explicit ClientAuthenticator(const CredentialStore& store)
      : store_(store), credentials_(store.Get()) {}

  // Takes the store's CA certificates, and returns true if they have changed. Every client that
  // was authenticated before must then be authenticated again.
  bool UpdateAuthorities();

  // TLS must have proved that the client has the key of `certificate_pem`. `chain_pem` holds the
  // intermediate certificates that it sent. The error is Unauthenticated.
  absl::StatusOr<AuthenticatedClient> Authenticate(std::string_view certificate_pem,
                                                   std::string_view chain_pem);

 private:
  absl::StatusOr<AuthenticatedClient> VerifyCertificates(std::string pem);

  const CredentialStore& store_;
  std::shared_ptr<const Credentials> credentials_;
  // By certificate.
  absl::flat_hash_map<std::string, AuthenticatedClient> verified_clients_;
  // Those of verified chains, oldest first. A resumed session has only its first certificate.
  std::deque<std::string> intermediate_pems_;
};

}  // namespace cutover

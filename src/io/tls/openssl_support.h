#pragma once

#include <absl/status/statusor.h>
#include <openssl/core.h>
#include <openssl/types.h>
#include <openssl/x509v3.h>

#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "tls/identity.h"

namespace cutover {

struct OpenSslDeleter {
  void operator()(BIO* bio) const;
  void operator()(EVP_PKEY* key) const;
  void operator()(SSL* session) const;
  void operator()(SSL_CTX* context) const;
  void operator()(X509* certificate) const;
  void operator()(X509_STORE* store) const;
  void operator()(X509_STORE_CTX* context) const;
  void operator()(GENERAL_NAMES* names) const;
  // Frees only the stack, not its elements.
  void operator()(STACK_OF(X509) * certificates) const;
};

template <typename Object>
using OpenSslPtr = std::unique_ptr<Object, OpenSslDeleter>;

// An entry of a provider's function table.
template <typename Function>
OSSL_DISPATCH MakeDispatch(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

// Empties this thread's OpenSSL error queue into a status that says that `operation` failed.
absl::Status TakeOpenSslError(std::string_view operation);

// Returns the output of `write`, which calls one of OpenSSL's PEM_write_bio functions.
absl::StatusOr<std::string> WritePem(const std::function<int(BIO*)>& write);

// Returns at least one certificate.
absl::StatusOr<std::vector<OpenSslPtr<X509>>> ParseCertificates(std::string_view pem);
// Refuses an encrypted key instead of prompting for its passphrase.
absl::StatusOr<OpenSslPtr<EVP_PKEY>> ParsePrivateKey(std::string_view pem);
absl::StatusOr<OpenSslPtr<X509_STORE>> CreateTrustStore(std::string_view ca_pem);

// The earliest end of validity among the certificates of `chain`.
std::chrono::system_clock::time_point GetChainExpiry(const STACK_OF(X509) & chain);

struct VerifiedChain {
  std::chrono::system_clock::time_point expiry;
  // The certificates between the first one and its CA.
  std::vector<std::string> intermediate_pems;
};

// Verifies the first of `certificates` at the present time. The others may be intermediate ones.
absl::StatusOr<VerifiedChain> VerifyChain(const std::vector<OpenSslPtr<X509>>& certificates,
                                          X509_STORE& trust_store);

// Fails unless exactly one SAN URI starts with cutover://.
absl::StatusOr<Identity> GetCertificateIdentity(const X509& certificate);

}  // namespace cutover

#include "rpc/client_authenticator.h"

#include <algorithm>
#include <utility>

#include "tls/openssl_support.h"

namespace cutover {
namespace {

constexpr size_t kMaxCachedClients = 4096;
constexpr size_t kMaxCachedIntermediates = 16;

}  // namespace

bool ClientAuthenticator::UpdateAuthorities() {
  const std::shared_ptr<const Credentials> previous = std::exchange(credentials_, store_.Get());
  if (previous == credentials_ || previous->ca_pem == credentials_->ca_pem) return false;
  verified_clients_.clear();
  return true;
}

absl::StatusOr<AuthenticatedClient> ClientAuthenticator::Authenticate(
    std::string_view certificate_pem, std::string_view chain_pem) {
  const std::string key(certificate_pem);
  const auto cached = verified_clients_.find(key);
  if (cached != verified_clients_.end() && !cached->second.HasExpired()) return cached->second;
  absl::StatusOr<AuthenticatedClient> client = VerifyCertificates(key + std::string(chain_pem));
  if (!client.ok()) {
    return absl::UnauthenticatedError("the client's certificate chain is not valid: " +
                                      std::string(client.status().message()));
  }
  if (verified_clients_.size() == kMaxCachedClients) verified_clients_.clear();
  verified_clients_[key] = *client;
  return client;
}

absl::StatusOr<AuthenticatedClient> ClientAuthenticator::VerifyCertificates(std::string pem) {
  for (const std::string& intermediate : intermediate_pems_) pem += intermediate;
  const auto certificates = ParseCertificates(pem);
  if (!certificates.ok()) return certificates.status();
  const auto trust_store = CreateTrustStore(credentials_->ca_pem);
  if (!trust_store.ok()) return trust_store.status();
  const absl::StatusOr<VerifiedChain> chain = VerifyChain(*certificates, **trust_store);
  if (!chain.ok()) return chain.status();
  for (const std::string& intermediate : chain->intermediate_pems) {
    std::erase(intermediate_pems_, intermediate);
    if (intermediate_pems_.size() == kMaxCachedIntermediates) intermediate_pems_.pop_front();
    intermediate_pems_.push_back(intermediate);
  }
  const absl::StatusOr<Identity> identity = GetCertificateIdentity(*certificates->front());
  return AuthenticatedClient{identity.ok() ? std::optional(*identity) : std::nullopt,
                             chain->expiry};
}

}  // namespace cutover

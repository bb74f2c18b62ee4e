#include "tls/certificates.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/ids.h"
#include "tls/openssl_support.h"

namespace cutover {
namespace {

constexpr std::chrono::seconds kAuthorityLifetime = std::chrono::days(3650);
// Certificates are backdated, so that a host whose clock is behind accepts them.
constexpr std::chrono::seconds kMaxClockSkew = std::chrono::days(1);

struct CertificateTemplate {
  std::string_view common_name;
  std::chrono::seconds lifetime;
  // Extension ids, and their values in the syntax of x509v3_config(5).
  std::vector<std::pair<int, std::string>> extensions;
};

bool SetFields(X509* certificate, const CertificateTemplate& fields) {
  uint64_t serial_number = 0;
  const ByteSpan name = AsBytes(fields.common_name);
  return RAND_bytes(reinterpret_cast<uint8_t*>(&serial_number), sizeof(serial_number)) == 1 &&
         ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number) == 1 &&
         X509_set_version(certificate, X509_VERSION_3) == 1 &&
         X509_gmtime_adj(X509_getm_notBefore(certificate), -kMaxClockSkew.count()) != nullptr &&
         X509_gmtime_adj(X509_getm_notAfter(certificate), fields.lifetime.count()) != nullptr &&
         X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName,
                                    MBSTRING_UTF8, name.data(), static_cast<int>(name.size()), -1,
                                    0) == 1;
}

bool AddExtensions(X509* certificate, X509* issuer, const CertificateTemplate& fields) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  return std::ranges::all_of(fields.extensions, [&](const auto& entry) {
    X509_EXTENSION* extension =
        X509V3_EXT_nconf_nid(nullptr, &context, entry.first, entry.second.c_str());
    const bool is_added = extension != nullptr && X509_add_ext(certificate, extension, -1) == 1;
    X509_EXTENSION_free(extension);
    return is_added;
  });
}

// With a null `issuer`, the certificate signs itself. The digest is the default of the issuer's
// key, since Ed25519 accepts no other.
absl::StatusOr<KeyPair> CreateKeyPair(const CertificateTemplate& fields, X509* issuer,
                                      EVP_PKEY* issuer_key) {
  const OpenSslPtr<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  const OpenSslPtr<X509> certificate(X509_new());
  if (issuer == nullptr) {
    issuer = certificate.get();
    issuer_key = key.get();
  }
  if (key == nullptr || !SetFields(certificate.get(), fields) ||
      X509_set_pubkey(certificate.get(), key.get()) != 1 ||
      X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer)) != 1 ||
      !AddExtensions(certificate.get(), issuer, fields) ||
      X509_sign(certificate.get(), issuer_key, /*md=*/nullptr) <= 0) {
    return TakeOpenSslError(fmt::format("create the certificate of \"{}\"", fields.common_name));
  }
  const absl::StatusOr<std::string> certificate_pem =
      WritePem([&](BIO* bio) { return PEM_write_bio_X509(bio, &*certificate); });
  if (!certificate_pem.ok()) return certificate_pem.status();
  const absl::StatusOr<std::string> key_pem = WritePem([&](BIO* bio) {
    return PEM_write_bio_PrivateKey(bio, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  if (!key_pem.ok()) return key_pem.status();
  return KeyPair{.certificate_pem = *certificate_pem, .key_pem = *key_pem};
}

bool IsIpAddress(const std::string& address) {
  in6_addr parsed{};
  return inet_pton(AF_INET, address.c_str(), &parsed) == 1 ||
         inet_pton(AF_INET6, address.c_str(), &parsed) == 1;
}

bool IsDnsName(const std::string& address) {
  return !address.empty() && std::ranges::all_of(address, [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '-' ||
           character == '_' || character == '*';
  });
}

absl::StatusOr<std::string> FormatAlternativeNames(const CertificateRequest& request) {
  const std::string uri = FormatIdentityUri(request.identity);
  CUTOVER_RETURN_IF_ERROR(ParseIdentityUri(uri).status());
  std::string names = "URI:" + uri;
  for (const std::string& address : request.addresses) {
    const bool is_ip_address = IsIpAddress(address);
    if (!is_ip_address && !IsDnsName(address)) {
      return absl::InvalidArgumentError(
          fmt::format("certificate address \"{}\" is not a DNS name or an IP address", address));
    }
    names += (is_ip_address ? ",IP:" : ",DNS:") + address;
  }
  return names;
}

}  // namespace

absl::StatusOr<KeyPair> CreateCertificateAuthority(std::string_view name) {
  return CreateKeyPair({.common_name = name,
                        .lifetime = kAuthorityLifetime,
                        .extensions = {{NID_basic_constraints, "critical,CA:TRUE"},
                                       {NID_key_usage, "critical,keyCertSign,cRLSign"},
                                       {NID_subject_key_identifier, "hash"}}},
                       nullptr, nullptr);
}

absl::StatusOr<KeyPair> IssueCertificate(const KeyPair& authority,
                                         const CertificateRequest& request) {
  const absl::StatusOr<std::string> names = FormatAlternativeNames(request);
  if (!names.ok()) return names.status();
  const auto issuers = ParseCertificates(authority.certificate_pem);
  if (!issuers.ok()) return issuers.status();
  const auto issuer_key = ParsePrivateKey(authority.key_pem);
  if (!issuer_key.ok()) return issuer_key.status();
  // The file has two CAs while one replaces the other.
  const auto issuer = std::ranges::find_if(*issuers, [&](const OpenSslPtr<X509>& certificate) {
    ERR_clear_error();
    return X509_check_private_key(certificate.get(), issuer_key->get()) == 1;
  });
  if (issuer == issuers->end()) return TakeOpenSslError("use the CA's key with its certificate");
  CertificateTemplate fields = {.common_name = request.identity.name,
                                .lifetime = request.lifetime,
                                .extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                                               {NID_key_usage, "critical,digitalSignature"},
                                               {NID_ext_key_usage, "serverAuth,clientAuth"},
                                               {NID_authority_key_identifier, "keyid,issuer"},
                                               {NID_subject_alt_name, *names}}};
  // Go refuses this critical extension, so an etcd that trusts the same CA refuses the certificate.
  if (request.identity.role == Role::kReader || request.identity.role == Role::kGuest) {
    fields.extensions.emplace_back(NID_netscape_cert_type, "critical,client");
  }
  return CreateKeyPair(fields, issuer->get(), issuer_key->get());
}

absl::StatusOr<Identity> ParseCertificateIdentity(std::string_view certificate_pem) {
  const auto certificates = ParseCertificates(certificate_pem);
  if (!certificates.ok()) return certificates.status();
  return GetCertificateIdentity(*certificates->front());
}

}  // namespace cutover

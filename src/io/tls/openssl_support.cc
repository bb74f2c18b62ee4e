#include "tls/openssl_support.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <ctime>

#include "base/ids.h"

namespace cutover {
namespace {

OpenSslPtr<BIO> OpenText(std::string_view text) {
  return OpenSslPtr<BIO>(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

int RefusePassphrase(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*context*/) {
  return -1;
}

}  // namespace

void OpenSslDeleter::operator()(BIO* bio) const { BIO_free(bio); }
void OpenSslDeleter::operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
void OpenSslDeleter::operator()(SSL* session) const { SSL_free(session); }
void OpenSslDeleter::operator()(SSL_CTX* context) const { SSL_CTX_free(context); }
void OpenSslDeleter::operator()(X509* certificate) const { X509_free(certificate); }
void OpenSslDeleter::operator()(X509_STORE* store) const { X509_STORE_free(store); }
void OpenSslDeleter::operator()(X509_STORE_CTX* context) const { X509_STORE_CTX_free(context); }
void OpenSslDeleter::operator()(GENERAL_NAMES* names) const { GENERAL_NAMES_free(names); }
void OpenSslDeleter::operator()(STACK_OF(X509) * certificates) const { sk_X509_free(certificates); }

absl::Status TakeOpenSslError(std::string_view operation) {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return absl::InvalidArgumentError(
      fmt::format("cannot {}: {}", operation, reason != nullptr ? reason : "invalid data"));
}

absl::StatusOr<std::string> WritePem(const std::function<int(BIO*)>& write) {
  const OpenSslPtr<BIO> output(BIO_new(BIO_s_mem()));
  if (output == nullptr || write(output.get()) != 1) return TakeOpenSslError("write PEM text");
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &data);
  return std::string(data, size);
}

absl::StatusOr<std::vector<OpenSslPtr<X509>>> ParseCertificates(std::string_view pem) {
  const OpenSslPtr<BIO> input = OpenText(pem);
  std::vector<OpenSslPtr<X509>> certificates;
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, RefusePassphrase, nullptr)) {
    certificates.emplace_back(certificate);
  }
  const bool is_at_end = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  if (certificates.empty() || !is_at_end) return TakeOpenSslError("parse a PEM certificate");
  ERR_clear_error();
  return certificates;
}

absl::StatusOr<OpenSslPtr<EVP_PKEY>> ParsePrivateKey(std::string_view pem) {
  OpenSslPtr<EVP_PKEY> key(
      PEM_read_bio_PrivateKey(OpenText(pem).get(), nullptr, RefusePassphrase, nullptr));
  if (key == nullptr) return TakeOpenSslError("parse an unencrypted PEM private key");
  return key;
}

absl::StatusOr<OpenSslPtr<X509_STORE>> CreateTrustStore(std::string_view ca_pem) {
  const auto authorities = ParseCertificates(ca_pem);
  if (!authorities.ok()) return authorities.status();
  OpenSslPtr<X509_STORE> store(X509_STORE_new());
  for (const OpenSslPtr<X509>& authority : *authorities) {
    if (store == nullptr || X509_STORE_add_cert(store.get(), authority.get()) != 1) {
      return TakeOpenSslError("trust a CA certificate");
    }
  }
  return store;
}

std::chrono::system_clock::time_point GetChainExpiry(const STACK_OF(X509) & chain) {
  using std::chrono::system_clock;
  // The year 9999, which stands for "no expiry", would overflow the clock's nanoseconds.
  std::time_t expiry = system_clock::to_time_t(system_clock::time_point::max());
  for (int index = 0; index < sk_X509_num(&chain); ++index) {
    std::tm fields{};
    ASN1_TIME_to_tm(X509_get0_notAfter(sk_X509_value(&chain, index)), &fields);
    expiry = std::min(expiry, timegm(&fields));
  }
  return system_clock::from_time_t(expiry);
}

absl::StatusOr<VerifiedChain> VerifyChain(const std::vector<OpenSslPtr<X509>>& certificates,
                                          X509_STORE& trust_store) {
  const OpenSslPtr<STACK_OF(X509)> untrusted(sk_X509_new_null());
  const OpenSslPtr<X509_STORE_CTX> context(X509_STORE_CTX_new());
  if (untrusted == nullptr || context == nullptr) return TakeOpenSslError("verify a certificate");
  for (const OpenSslPtr<X509>& certificate : certificates) sk_X509_push(&*untrusted, &*certificate);
  if (X509_STORE_CTX_init(&*context, &trust_store, &*certificates.front(), &*untrusted) != 1 ||
      X509_verify_cert(context.get()) != 1) {
    ERR_clear_error();
    return absl::InvalidArgumentError(
        X509_verify_cert_error_string(X509_STORE_CTX_get_error(context.get())));
  }
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(context.get());
  VerifiedChain result{.expiry = GetChainExpiry(*chain)};
  for (int index = 1; index + 1 < sk_X509_num(chain); ++index) {
    absl::StatusOr<std::string> pem =
        WritePem([&](BIO* bio) { return PEM_write_bio_X509(bio, sk_X509_value(chain, index)); });
    if (!pem.ok()) return pem.status();
    result.intermediate_pems.push_back(*std::move(pem));
  }
  return result;
}

absl::StatusOr<Identity> GetCertificateIdentity(const X509& certificate) {
  const OpenSslPtr<GENERAL_NAMES> names(static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr)));
  std::vector<std::string_view> uris;
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    int type = 0;
    const auto* value = static_cast<const ASN1_STRING*>(
        GENERAL_NAME_get0_value(sk_GENERAL_NAME_value(names.get(), index), &type));
    if (type != GEN_URI) continue;
    const std::string_view uri =
        AsText({ASN1_STRING_get0_data(value), static_cast<size_t>(ASN1_STRING_length(value))});
    if (uri.starts_with(kIdentityUriPrefix)) uris.push_back(uri);
  }
  if (uris.size() != 1) {
    return absl::InvalidArgumentError(fmt::format(
        "the certificate has {} subjectAltName URIs of the form cutover://ROLE/NAME, expected 1",
        uris.size()));
  }
  return ParseIdentityUri(uris.front());
}

}  // namespace cutover

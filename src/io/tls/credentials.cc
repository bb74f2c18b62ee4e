#include "tls/credentials.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/ec.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <thread>
#include <utility>

#include "base/atomic_file.h"
#include "base/bytes.h"
#include "base/check.h"
#include "system/file_descriptor.h"
#include "system/system_error.h"
#include "tls/openssl_support.h"

namespace cutover {
namespace {

constexpr size_t kMaxPemFileBytes = size_t{256} << 10;
constexpr Duration kRenewalPollInterval = 10ms;

absl::Status AddPath(const std::filesystem::path& path, const absl::Status& status) {
  if (status.ok()) return status;
  return {status.code(), fmt::format("{}: {}", path.string(), std::string(status.message()))};
}

struct ParsedChain {
  std::vector<OpenSslPtr<X509>> certificates;
  // Under the CA file.
  absl::StatusOr<VerifiedChain> verified;
};

// Fails if a file is malformed, or the key is not the certificate's.
absl::StatusOr<ParsedChain> ParseChain(const Credentials& credentials) {
  const CredentialFiles files = credentials.files.value_or(CredentialFiles());
  const auto store = CreateTrustStore(credentials.ca_pem);
  CUTOVER_RETURN_IF_ERROR(AddPath(files.ca_file, store.status()));
  auto chain = ParseCertificates(credentials.certificate_pem);
  CUTOVER_RETURN_IF_ERROR(AddPath(files.certificate_file, chain.status()));
  const auto key = ParsePrivateKey(credentials.key_pem);
  CUTOVER_RETURN_IF_ERROR(AddPath(files.key_file, key.status()));
  if (X509_check_private_key(chain->front().get(), key->get()) != 1) {
    return AddPath(files.key_file,
                   TakeOpenSslError("use the key with " + files.certificate_file.string()));
  }
  absl::StatusOr<VerifiedChain> verified = VerifyChain(*chain, **store);
  if (!verified.ok()) {
    verified = absl::InvalidArgumentError(fmt::format(
        "{}: the certificate is not valid under {}: {}", files.certificate_file.string(),
        files.ca_file.string(), std::string(verified.status().message())));
  }
  return ParsedChain{*std::move(chain), std::move(verified)};
}

// Whether the chain verifies now, or fails only by the time.
bool IsIssuedUnderCaFile(const Credentials& credentials) {
  const auto store = CreateTrustStore(credentials.ca_pem);
  const auto chain = ParseCertificates(credentials.certificate_pem);
  if (!store.ok() || !chain.ok()) return false;
  X509_STORE_set_flags(store->get(), X509_V_FLAG_NO_CHECK_TIME);
  return VerifyChain(*chain, **store).ok();
}

// etcd refuses a critical nsCertType, which marks the certificates of readers and guests.
absl::Status CheckEtcdClientCertificate(X509& certificate) {
  if (X509_cmp_current_time(X509_get0_notBefore(&certificate)) > 0 ||
      X509_cmp_current_time(X509_get0_notAfter(&certificate)) < 0) {
    return absl::InvalidArgumentError("the certificate has expired or is not yet valid");
  }
  const int type_index = X509_get_ext_by_NID(&certificate, NID_netscape_cert_type, -1);
  if ((X509_get_extended_key_usage(&certificate) & (XKU_SSL_CLIENT | XKU_ANYEKU)) == 0 ||
      (type_index >= 0 &&
       X509_EXTENSION_get_critical(X509_get_ext(&certificate, type_index)) == 1)) {
    return absl::InvalidArgumentError(
        "etcd would refuse the certificate: it lacks clientAuth, or has a critical nsCertType");
  }
  return absl::OkStatus();
}

// Go, in which etcd is written, knows fewer signatures and keys than OpenSSL does.
bool CanEtcdVerifySignature(X509& certificate) {
  int digest = NID_undef;
  int algorithm = NID_undef;
  uint32_t flags = 0;
  X509_get_signature_info(&certificate, &digest, &algorithm, nullptr, &flags);
  // The flag says that the salt is as long as the digest.
  if (algorithm == NID_rsassaPss && (flags & X509_SIG_INFO_TLS) == 0) return false;
  return digest == NID_sha256 || digest == NID_sha384 || digest == NID_sha512 ||
         algorithm == NID_ED25519;
}

bool CanEtcdUseKey(X509& certificate) {
  const unsigned char* point = nullptr;
  int point_size = 0;
  X509_ALGOR* algorithm = nullptr;
  X509_PUBKEY_get0_param(nullptr, &point, &point_size, &algorithm,
                         X509_get_X509_PUBKEY(&certificate));
  const ASN1_OBJECT* type_object = nullptr;
  int parameter_type = V_ASN1_UNDEF;
  const void* parameter = nullptr;
  X509_ALGOR_get0(&type_object, &parameter_type, &parameter, algorithm);
  const int type = OBJ_obj2nid(type_object);
  if (type != NID_X9_62_id_ecPublicKey) return type == NID_rsaEncryption || type == NID_ED25519;
  if (parameter_type != V_ASN1_OBJECT || point_size == 0) return false;
  const int curve = OBJ_obj2nid(static_cast<const ASN1_OBJECT*>(parameter));
  return *point == POINT_CONVERSION_UNCOMPRESSED &&
         (curve == NID_X9_62_prime256v1 || curve == NID_secp384r1 || curve == NID_secp521r1);
}

// An arc is encoded in base 128, and the high bit is set in each byte but its last.
bool HasLargeArc(const ASN1_OBJECT& object) {
  uint64_t arc = 0;
  for (const uint8_t byte : ByteSpan(OBJ_get0_data(&object), OBJ_length(&object))) {
    arc = (arc << 7) | (byte & 0x7f);
    if (arc > INT32_MAX) return true;
    if (byte < 0x80) arc = 0;
  }
  return false;
}

template <typename Extension>
auto DecodeExtension(const X509& certificate, int type, void (*free_extension)(Extension*)) {
  return std::unique_ptr<Extension, void (*)(Extension*)>(
      static_cast<Extension*>(X509_get_ext_d2i(&certificate, type, nullptr, nullptr)),
      free_extension);
}

// Those of its policies, its extended key usages and its access methods.
bool HasExtensionWithLargeArc(const X509& certificate) {
  bool has_large_arc = false;
  const auto policies =
      DecodeExtension(certificate, NID_certificate_policies, &CERTIFICATEPOLICIES_free);
  for (int index = 0; index < sk_POLICYINFO_num(policies.get()); ++index)
    has_large_arc |= HasLargeArc(*sk_POLICYINFO_value(policies.get(), index)->policyid);
  const auto usages = DecodeExtension(certificate, NID_ext_key_usage, &EXTENDED_KEY_USAGE_free);
  for (int index = 0; index < sk_ASN1_OBJECT_num(usages.get()); ++index)
    has_large_arc |= HasLargeArc(*sk_ASN1_OBJECT_value(usages.get(), index));
  const auto accesses = DecodeExtension(certificate, NID_info_access, &AUTHORITY_INFO_ACCESS_free);
  for (int index = 0; index < sk_ACCESS_DESCRIPTION_num(accesses.get()); ++index)
    has_large_arc |= HasLargeArc(*sk_ACCESS_DESCRIPTION_value(accesses.get(), index)->method);
  return has_large_arc;
}

bool CanEtcdHandleNameConstraints(const X509& certificate) {
  constexpr std::array kHandledTypes = {GEN_DNS, GEN_IPADD, GEN_EMAIL, GEN_URI};
  const auto constraints =
      DecodeExtension(certificate, NID_name_constraints, &NAME_CONSTRAINTS_free);
  if (constraints == nullptr) return false;
  for (const auto* subtrees : {constraints->permittedSubtrees, constraints->excludedSubtrees}) {
    for (int index = 0; index < sk_GENERAL_SUBTREE_num(subtrees); ++index) {
      if (std::ranges::count(kHandledTypes,
                             sk_GENERAL_SUBTREE_value(subtrees, index)->base->type) == 0)
        return false;
    }
  }
  return true;
}

// Under any name constraints, Go cannot parse a DNS name that ends with a dot.
bool HasAbsoluteDnsName(const X509& certificate) {
  const auto names = DecodeExtension(certificate, NID_subject_alt_name, &GENERAL_NAMES_free);
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    int type = 0;
    const auto* name = static_cast<const ASN1_STRING*>(
        GENERAL_NAME_get0_value(sk_GENERAL_NAME_value(names.get(), index), &type));
    if (type == GEN_DNS && ASN1_STRING_length(name) > 0 &&
        ASN1_STRING_get0_data(name)[ASN1_STRING_length(name) - 1] == '.')
      return true;
  }
  return false;
}

// Go refuses a critical extension that it does not handle, and an OID with an arc above 31 bits.
bool CanEtcdParseExtensions(const X509& certificate, const X509& leaf) {
  constexpr std::array kHandledTypes = {NID_key_usage,
                                        NID_basic_constraints,
                                        NID_subject_alt_name,
                                        NID_crl_distribution_points,
                                        NID_authority_key_identifier,
                                        NID_ext_key_usage,
                                        NID_subject_key_identifier,
                                        NID_certificate_policies,
                                        NID_info_access};
  for (int index = 0; index < X509_get_ext_count(&certificate); ++index) {
    X509_EXTENSION* extension = X509_get_ext(&certificate, index);
    const ASN1_OBJECT* type = X509_EXTENSION_get_object(extension);
    const bool is_constraint = OBJ_obj2nid(type) == NID_name_constraints;
    if (HasLargeArc(*type) || (is_constraint && HasAbsoluteDnsName(leaf))) return false;
    const bool is_handled = is_constraint
                                ? CanEtcdHandleNameConstraints(certificate)
                                : std::ranges::count(kHandledTypes, OBJ_obj2nid(type)) > 0;
    if (X509_EXTENSION_get_critical(extension) == 1 && !is_handled) return false;
  }
  return !HasExtensionWithLargeArc(certificate);
}

// Checks `chain`, and the key and extensions of its issuer if `ca_pem` has that.
absl::Status CheckEtcdAlgorithms(const std::vector<OpenSslPtr<X509>>& chain,
                                 const std::string& ca_pem) {
  bool has_usable_keys = true;
  bool has_usable_extensions = true;
  for (const OpenSslPtr<X509>& certificate : chain) {
    has_usable_keys &= CanEtcdUseKey(*certificate);
    has_usable_extensions &= CanEtcdParseExtensions(*certificate, *chain.front());
    if (X509_self_signed(certificate.get(), 0) != 1 && !CanEtcdVerifySignature(*certificate)) {
      return absl::InvalidArgumentError(
          "etcd would refuse the chain: a signature must use Ed25519, SHA-256, SHA-384 or SHA-512, "
          "and a PSS salt must be as long as its digest");
    }
  }
  const auto authorities = ParseCertificates(ca_pem);
  CUTOVER_RETURN_IF_ERROR(authorities.status());
  for (const OpenSslPtr<X509>& authority : *authorities) {
    if (X509_check_issued(authority.get(), chain.back().get()) != X509_V_OK) continue;
    has_usable_keys &= CanEtcdUseKey(*authority);
    has_usable_extensions &= CanEtcdParseExtensions(*authority, *chain.front());
  }
  if (!has_usable_extensions) {
    return absl::InvalidArgumentError(
        "etcd would refuse the chain: it has a critical extension that etcd does not handle, such "
        "as inhibitAnyPolicy or a name constraint on a directoryName, an OID with an arc of 2^31 "
        "or more, or a constrained DNS name that ends with a dot");
  }
  if (has_usable_keys) return absl::OkStatus();
  return absl::InvalidArgumentError(
      "etcd would refuse the chain: a key must be plain RSA, Ed25519, or an uncompressed point on "
      "the named curve P-256, P-384 or P-521");
}

absl::StatusOr<Credentials> ReadCredentials(const CredentialFiles& files) {
  Credentials credentials{.files = files, .file_versions = ReadFileVersions(files)};
  CUTOVER_RETURN_IF_ERROR(ReadPemFile(files.ca_file, credentials.ca_pem));
  CUTOVER_RETURN_IF_ERROR(ReadPemFile(files.certificate_file, credentials.certificate_pem));
  CUTOVER_RETURN_IF_ERROR(ReadPemFile(files.key_file, credentials.key_pem));
  return credentials;
}

std::array<int64_t, 3> ReadFileVersion(const std::filesystem::path& path) {
  struct stat status = {};
  stat(path.c_str(), &status);
  return {static_cast<int64_t>(status.st_ino), status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

// The change time of a missing file's directory is no earlier than the file's removal.
bool HasChangedWithin(const CredentialFiles& files, Duration max_age) {
  const std::array paths = {files.ca_file, files.certificate_file, files.key_file};
  return std::ranges::any_of(paths, [max_age](const std::filesystem::path& path) {
    std::error_code error;
    const auto version =
        ReadFileVersion(std::filesystem::exists(path, error) ? path : path.parent_path() / ".");
    return std::chrono::system_clock::now() - std::chrono::system_clock::from_time_t(version[1]) <
           max_age;
  });
}

}  // namespace

absl::Status ReadPemFile(const std::filesystem::path& path, std::string& contents) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.IsValid()) return MakeSystemError("open " + path.string());
  std::string buffer(kMaxPemFileBytes + 1, '\0');
  const ssize_t size = read(file.Get(), buffer.data(), buffer.size());
  if (size < 0) return MakeSystemError("read " + path.string());
  if (std::cmp_greater(size, kMaxPemFileBytes)) {
    return absl::InvalidArgumentError(
        fmt::format("{} is larger than {} bytes", path.string(), kMaxPemFileBytes));
  }
  contents.assign(buffer, 0, size);
  // gRPC reads it as a C string.
  if (contents.find('\0') != std::string::npos)
    return absl::InvalidArgumentError(fmt::format("{} has a NUL byte", path.string()));
  return absl::OkStatus();
}

CredentialFileVersions ReadFileVersions(const CredentialFiles& files) {
  return {ReadFileVersion(files.ca_file), ReadFileVersion(files.certificate_file),
          ReadFileVersion(files.key_file)};
}

absl::Status ValidateCredentials(Credentials& candidate, const Credentials* current) {
  const absl::StatusOr<ParsedChain> chain = ParseChain(candidate);
  CUTOVER_RETURN_IF_ERROR(chain.status());
  CUTOVER_RETURN_IF_ERROR(chain->verified.status());
  const std::filesystem::path path = candidate.files.value_or(CredentialFiles()).certificate_file;
  const absl::StatusOr<Identity> identity = GetCertificateIdentity(*chain->certificates.front());
  CUTOVER_RETURN_IF_ERROR(AddPath(path, identity.status()));
  if (current != nullptr && *identity != current->identity) {
    return absl::InvalidArgumentError(fmt::format("{} has the identity {}, but this process is {}",
                                                  path.string(), FormatIdentityUri(*identity),
                                                  FormatIdentityUri(current->identity)));
  }
  candidate.identity = *identity;
  candidate.expiry = chain->verified->expiry;
  return absl::OkStatus();
}

absl::Status ValidateEtcdCredentials(Credentials& candidate, const Credentials* current) {
  const absl::StatusOr<ParsedChain> chain = ParseChain(candidate);
  CUTOVER_RETURN_IF_ERROR(chain.status());
  const std::filesystem::path path = candidate.files.value_or(CredentialFiles()).certificate_file;
  CUTOVER_RETURN_IF_ERROR(AddPath(path, CheckEtcdClientCertificate(*chain->certificates.front())));
  CUTOVER_RETURN_IF_ERROR(
      AddPath(path, CheckEtcdAlgorithms(chain->certificates, candidate.ca_pem)));
  if (chain->verified.ok()) {
    candidate.expiry = chain->verified->expiry;
    return absl::OkStatus();
  }
  if (current != nullptr && IsIssuedUnderCaFile(*current)) return chain->verified.status();
  const OpenSslPtr<STACK_OF(X509)> presented(sk_X509_new_null());
  for (const OpenSslPtr<X509>& entry : chain->certificates) sk_X509_push(&*presented, &*entry);
  candidate.expiry = GetChainExpiry(*presented);
  return absl::OkStatus();
}

absl::StatusOr<Credentials> LoadCredentials(const CredentialFiles& files,
                                            const CredentialValidator& validator,
                                            Duration renewal_timeout) {
  const TimePoint deadline = std::chrono::steady_clock::now() + renewal_timeout;
  while (true) {
    absl::StatusOr<Credentials> credentials = ReadCredentials(files);
    absl::Status status =
        credentials.ok() ? validator(*credentials, nullptr) : credentials.status();
    if (status.ok()) return credentials;
    if (std::chrono::steady_clock::now() >= deadline ||
        (credentials.ok() && ParseChain(*credentials).ok()) ||
        !HasChangedWithin(files, renewal_timeout)) {
      return status;
    }
    std::this_thread::sleep_for(kRenewalPollInterval);
  }
}

absl::Status WriteCredentials(const Credentials& credentials, const CredentialFiles& files) {
  CUTOVER_RETURN_IF_ERROR(WriteFileAtomically(files.ca_file, credentials.ca_pem));
  CUTOVER_RETURN_IF_ERROR(WriteFileAtomically(files.certificate_file, credentials.certificate_pem));
  return WriteFileAtomically(files.key_file, credentials.key_pem, 0600);
}

absl::StatusOr<std::unique_ptr<CredentialStore>> CredentialStore::Open(
    const CredentialFiles& files, CredentialValidator validator) {
  absl::StatusOr<Credentials> credentials = LoadCredentials(files, validator);
  if (!credentials.ok()) return credentials.status();
  return std::make_unique<CredentialStore>(files, *std::move(credentials), std::move(validator));
}

CredentialStore::CredentialStore(CredentialFiles files, Credentials credentials,
                                 CredentialValidator validator)
    : files_(std::move(files)),
      validator_(std::move(validator)),
      current_(std::make_shared<Credentials>(std::move(credentials))) {}

std::shared_ptr<const Credentials> CredentialStore::Get() const {
  const std::lock_guard lock(mutex_);
  return current_;
}

absl::StatusOr<bool> CredentialStore::Reload() {
  const std::lock_guard validator_lock(validator_mutex_);
  absl::StatusOr<Credentials> credentials = ReadCredentials(files_);
  if (!credentials.ok()) return credentials.status();
  const std::shared_ptr<const Credentials> current = Get();
  if (*credentials == *current) return false;
  CUTOVER_RETURN_IF_ERROR(validator_(*credentials, current.get()));
  const std::lock_guard lock(mutex_);
  current_ = std::make_shared<Credentials>(*std::move(credentials));
  return true;
}

absl::Status CredentialStore::SetValidator(CredentialValidator validator) {
  const std::lock_guard lock(validator_mutex_);
  Credentials credentials = *Get();
  CUTOVER_RETURN_IF_ERROR(validator(credentials, nullptr));
  validator_ = std::move(validator);
  return absl::OkStatus();
}

}  // namespace cutover

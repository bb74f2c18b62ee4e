#include "tls/credentials.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <utility>

#include "base/atomic_file.h"
#include "base/check.h"
#include "system/file_descriptor.h"
#include "system/system_error.h"
#include "tls/openssl_support.h"

namespace cutover {
namespace {

constexpr size_t kMaxPemFileBytes = size_t{256} << 10;

absl::Status AddPath(const std::filesystem::path& path, const absl::Status& status) {
  if (status.ok()) return status;
  return {status.code(), fmt::format("{}: {}", path.string(), std::string(status.message()))};
}

// Sets the identity and the expiry of `credentials`.
absl::Status Validate(Credentials& credentials, const CredentialFiles& files) {
  const auto store = CreateTrustStore(credentials.ca_pem);
  CUTOVER_RETURN_IF_ERROR(AddPath(files.ca_file, store.status()));
  const auto chain = ParseCertificates(credentials.certificate_pem);
  CUTOVER_RETURN_IF_ERROR(AddPath(files.certificate_file, chain.status()));
  const auto key = ParsePrivateKey(credentials.key_pem);
  CUTOVER_RETURN_IF_ERROR(AddPath(files.key_file, key.status()));
  if (X509_check_private_key(chain->front().get(), key->get()) != 1) {
    return AddPath(files.key_file,
                   TakeOpenSslError("use the key with " + files.certificate_file.string()));
  }
  const absl::StatusOr<VerifiedChain> verified = VerifyChain(*chain, **store);
  if (!verified.ok()) {
    return absl::InvalidArgumentError(fmt::format(
        "{}: the certificate is not valid under {}: {}", files.certificate_file.string(),
        files.ca_file.string(), std::string(verified.status().message())));
  }
  const absl::StatusOr<Identity> identity = GetCertificateIdentity(*chain->front());
  CUTOVER_RETURN_IF_ERROR(AddPath(files.certificate_file, identity.status()));
  credentials.identity = *identity;
  credentials.expiry = verified->expiry;
  return absl::OkStatus();
}

std::array<int64_t, 3> ReadFileVersion(const std::filesystem::path& path) {
  struct stat status = {};
  stat(path.c_str(), &status);
  return {static_cast<int64_t>(status.st_ino), status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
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
  return absl::OkStatus();
}

CredentialFileVersions ReadFileVersions(const CredentialFiles& files) {
  return {ReadFileVersion(files.ca_file), ReadFileVersion(files.certificate_file),
          ReadFileVersion(files.key_file)};
}

absl::StatusOr<Credentials> LoadCredentials(const CredentialFiles& files) {
  Credentials credentials{.files = files, .file_versions = ReadFileVersions(files)};
  CUTOVER_RETURN_IF_ERROR(ReadPemFile(files.ca_file, credentials.ca_pem));
  CUTOVER_RETURN_IF_ERROR(ReadPemFile(files.certificate_file, credentials.certificate_pem));
  CUTOVER_RETURN_IF_ERROR(ReadPemFile(files.key_file, credentials.key_pem));
  CUTOVER_RETURN_IF_ERROR(Validate(credentials, files));
  return credentials;
}

absl::Status WriteCredentials(const Credentials& credentials, const CredentialFiles& files) {
  CUTOVER_RETURN_IF_ERROR(WriteFileAtomically(files.ca_file, credentials.ca_pem));
  CUTOVER_RETURN_IF_ERROR(WriteFileAtomically(files.certificate_file, credentials.certificate_pem));
  return WriteFileAtomically(files.key_file, credentials.key_pem, 0600);
}

absl::StatusOr<std::unique_ptr<CredentialStore>> CredentialStore::Open(
    const CredentialFiles& files) {
  absl::StatusOr<Credentials> credentials = LoadCredentials(files);
  if (!credentials.ok()) return credentials.status();
  return std::make_unique<CredentialStore>(files, *std::move(credentials));
}

CredentialStore::CredentialStore(CredentialFiles files, Credentials credentials)
    : files_(std::move(files)), current_(std::make_shared<Credentials>(std::move(credentials))) {}

std::shared_ptr<const Credentials> CredentialStore::Get() const {
  const std::lock_guard lock(mutex_);
  return current_;
}

absl::StatusOr<bool> CredentialStore::Reload() {
  absl::StatusOr<Credentials> credentials = LoadCredentials(files_);
  if (!credentials.ok()) return credentials.status();
  const std::lock_guard lock(mutex_);
  if (*credentials == *current_) return false;
  if (credentials->identity != current_->identity) {
    return absl::InvalidArgumentError(fmt::format(
        "{} has the identity {}, but this process is {}", files_.certificate_file.string(),
        FormatIdentityUri(credentials->identity), FormatIdentityUri(current_->identity)));
  }
  current_ = std::make_shared<Credentials>(*std::move(credentials));
  return true;
}

}  // namespace cutover

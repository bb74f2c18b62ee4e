#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/clock.h"
#include "tls/identity.h"

namespace cutover {

struct CredentialFiles {
  // One or more trusted CA certificates.
  std::filesystem::path ca_file;
  // The own certificate, followed by any intermediate ones.
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;

  bool operator==(const CredentialFiles&) const = default;
};

// The inode number and the change time of each file.
using CredentialFileVersions = std::array<std::array<int64_t, 3>, 3>;

absl::Status ReadPemFile(const std::filesystem::path& path, std::string& contents);
CredentialFileVersions ReadFileVersions(const CredentialFiles& files);

struct Credentials {
  std::string ca_pem;
  std::string certificate_pem;
  std::string key_pem;
  Identity identity;
  // The earliest expiry in the certificate's chain.
  std::chrono::system_clock::time_point expiry = std::chrono::system_clock::time_point::max();
  // Set by LoadCredentials.
  std::optional<CredentialFiles> files;
  CredentialFileVersions file_versions{};

  bool operator==(const Credentials& other) const {
    return ca_pem == other.ca_pem && certificate_pem == other.certificate_pem &&
           key_pem == other.key_pem;
  }
};

// Decides whether `candidate`, which was read from its `files`, may be used, and sets its identity
// and expiry. `current` is what it would replace, or null.
using CredentialValidator =
    std::function<absl::Status(Credentials& candidate, const Credentials* current)>;

// Fails unless the key matches the certificate, and the certificate has the identity of `current`
// or else any, is within its validity period and chains to the CA file.
absl::Status ValidateCredentials(Credentials& candidate, const Credentials* current);

// For a client of etcd, whose certificate needs no identity. It need not chain to the CA file
// either, which verifies etcd, unless that of `current` does.
absl::Status ValidateEtcdCredentials(Credentials& candidate, const Credentials* current);

// A renewal replaces one file at a time. So while a file is missing or malformed, or the key is not
// the certificate's, this reads them again for up to `renewal_timeout`, unless none of them has
// changed for that long.
absl::StatusOr<Credentials> LoadCredentials(
    const CredentialFiles& files, const CredentialValidator& validator = ValidateCredentials,
    Duration renewal_timeout = 5s);

// Creates or replaces the files, each atomically. Only its owner can read the key file.
absl::Status WriteCredentials(const Credentials& credentials, const CredentialFiles& files);

// A process's current credentials. Thread-safe.
class CredentialStore {
 public:
  static absl::StatusOr<std::unique_ptr<CredentialStore>> Open(
      const CredentialFiles& files, CredentialValidator validator = ValidateCredentials);

  CredentialStore(CredentialFiles files, Credentials credentials,
                  CredentialValidator validator = ValidateCredentials);

  const CredentialFiles& GetFiles() const { return files_; }

  // The pointer changes exactly when the credentials do.
  std::shared_ptr<const Credentials> Get() const;

  // Reads the files again, so call it off the host loop. Returns true if they changed. After an
  // error, the earlier credentials stay in use.
  absl::StatusOr<bool> Reload();

  // Fails, and changes nothing, unless the current credentials pass `validator`.
  absl::Status SetValidator(CredentialValidator validator);

 private:
  const CredentialFiles files_;
  // Held during a validation, which Get must not wait for.
  std::mutex validator_mutex_;
  CredentialValidator validator_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Credentials> current_;
};

}  // namespace cutover

#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <chrono>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "tls/identity.h"

namespace cutover {

struct CredentialFiles {
  // One or more trusted CA certificates.
  std::filesystem::path ca_file;
  // The own certificate, followed by any intermediate ones.
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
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

// Fails unless the key matches the certificate, and the certificate has an identity, is within its
// validity period and chains to the CA file.
absl::StatusOr<Credentials> LoadCredentials(const CredentialFiles& files);

// Creates or replaces the files, each atomically. Only its owner can read the key file.
absl::Status WriteCredentials(const Credentials& credentials, const CredentialFiles& files);

// A process's current credentials. Thread-safe.
class CredentialStore {
 public:
  static absl::StatusOr<std::unique_ptr<CredentialStore>> Open(const CredentialFiles& files);

  CredentialStore(CredentialFiles files, Credentials credentials);

  // The pointer changes exactly when the credentials do.
  std::shared_ptr<const Credentials> Get() const;

  // Reads the files again, so call it off the host loop. Returns true if they changed. After an
  // error, which includes a changed identity, the earlier credentials stay in use.
  absl::StatusOr<bool> Reload();

 private:
  const CredentialFiles files_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Credentials> current_;
};

}  // namespace cutover

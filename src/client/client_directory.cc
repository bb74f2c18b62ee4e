#include "client/client_directory.h"

#include <fmt/format.h>

#include "base/check.h"
#include "client/cluster_config.h"
#include "directory/records/names.h"

namespace cutover {
namespace {

using std::filesystem::path;

absl::Status CheckReplaceable(const path& certificate_file, const Identity& identity) {
  if (std::error_code error; !std::filesystem::exists(certificate_file, error)) {
    return absl::OkStatus();
  }
  std::string pem;
  CUTOVER_RETURN_IF_ERROR(ReadPemFile(certificate_file, pem));
  const absl::StatusOr<Identity> earlier = ParseCertificateIdentity(pem);
  if (earlier.ok() && *earlier == identity) return absl::OkStatus();
  return absl::AlreadyExistsError(fmt::format("{} exists, and is not a certificate of {}",
                                              certificate_file.string(),
                                              FormatIdentityUri(identity)));
}

}  // namespace

absl::Status WriteClientDirectory(const path& cluster_directory, const path& authority_key_file,
                                  const CertificateRequest& request, const path& output_directory) {
  if (request.identity.role == Role::kGuest) {
    CUTOVER_RETURN_IF_ERROR(ValidateName("VM", request.identity.name));
  }
  const absl::StatusOr<ClusterConfig> config = LoadClusterConfig(cluster_directory);
  if (!config.ok()) return config.status();
  if (!config->tls) {
    return absl::FailedPreconditionError(
        fmt::format("the cluster in {} has tls = false, so it checks no certificate",
                    cluster_directory.string()));
  }
  KeyPair authority;
  CUTOVER_RETURN_IF_ERROR(
      ReadPemFile(GetClientCredentialFiles(cluster_directory).ca_file, authority.certificate_pem));
  const absl::Status key_status = ReadPemFile(
      authority_key_file.empty() ? GetAuthorityKeyFile(cluster_directory) : authority_key_file,
      authority.key_pem);
  if (!key_status.ok()) {
    return absl::InvalidArgumentError("--ca-key: " + std::string(key_status.message()));
  }
  const CredentialFiles files = GetClientCredentialFiles(output_directory);
  CUTOVER_RETURN_IF_ERROR(CheckReplaceable(files.certificate_file, request.identity));
  const absl::StatusOr<KeyPair> pair = IssueCertificate(authority, request);
  if (!pair.ok()) return absl::InvalidArgumentError(pair.status().message());
  if (std::error_code error;
      !std::filesystem::create_directories(output_directory, error) && error) {
    return absl::InvalidArgumentError(
        fmt::format("cannot create {}: {}", output_directory.string(), error.message()));
  }
  CUTOVER_RETURN_IF_ERROR(
      WriteCredentials({authority.certificate_pem, pair->certificate_pem, pair->key_pem}, files));
  return WriteClusterConfig(output_directory, *config);
}

}  // namespace cutover

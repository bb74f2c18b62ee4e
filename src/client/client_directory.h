#pragma once

#include <absl/status/status.h>

#include <filesystem>

#include "tls/certificates.h"

namespace cutover {

// Makes `output_directory` a value for --cluster, with the endpoints and CAs of `cluster_directory`
// and a new certificate. It replaces only a certificate of the same identity. An empty
// `authority_key_file` selects GetAuthorityKeyFile.
absl::Status WriteClientDirectory(const std::filesystem::path& cluster_directory,
                                  const std::filesystem::path& authority_key_file,
                                  const CertificateRequest& request,
                                  const std::filesystem::path& output_directory);

}  // namespace cutover

#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <string>
#include <vector>

#include "tls/credentials.h"

namespace cutover {

// The file client.toml in the directory that --cluster names.
struct ClusterConfig {
  // The API addresses (HOST:PORT) of some hosts. While etcd is down, a client finds only the VMs
  // that one of them owns.
  std::vector<std::string> endpoints;
  bool tls = true;
};

// ca.crt, client.crt and client.key in the directory: an operator's credentials.
CredentialFiles GetClientCredentialFiles(const std::filesystem::path& directory);

// ca.key in the directory, which a local cluster keeps.
std::filesystem::path GetAuthorityKeyFile(const std::filesystem::path& directory);

absl::StatusOr<ClusterConfig> LoadClusterConfig(const std::filesystem::path& directory);

// Replaces the file atomically. Running clients read it again when no endpoint answers.
absl::Status WriteClusterConfig(const std::filesystem::path& directory,
                                const ClusterConfig& config);

}  // namespace cutover

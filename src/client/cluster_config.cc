#include "client/cluster_config.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/atomic_file.h"
#include "base/check.h"
#include "base/toml_reader.h"
#include "rpc/address.h"

namespace cutover {
namespace {

constexpr std::string_view kFileName = "client.toml";

}  // namespace

CredentialFiles GetClientCredentialFiles(const std::filesystem::path& directory) {
  return {.ca_file = directory / "ca.crt",
          .certificate_file = directory / "client.crt",
          .key_file = directory / "client.key"};
}

std::filesystem::path GetAuthorityKeyFile(const std::filesystem::path& directory) {
  return directory / "ca.key";
}

absl::StatusOr<ClusterConfig> LoadClusterConfig(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kFileName;
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) {
    return absl::InvalidArgumentError(
        fmt::format("no cluster in {}: {} is missing; `cutover cluster up` writes it",
                    directory.string(), kFileName));
  }
  const absl::StatusOr<TomlDocument> document = TomlDocument::Load(path);
  if (!document.ok()) return document.status();
  const TomlTable root = document->GetRoot();
  ClusterConfig config;
  ReadAddresses(root, "endpoints", config.endpoints);
  root.ReadBool("tls", config.tls);
  CUTOVER_RETURN_IF_ERROR(document->Finish());
  return config;
}

absl::Status WriteClusterConfig(const std::filesystem::path& directory,
                                const ClusterConfig& config) {
  // A JSON array of strings is also one in TOML.
  return WriteFileAtomically(directory / kFileName,
                             fmt::format("tls = {}\nendpoints = {}\n", config.tls,
                                         nlohmann::json(config.endpoints).dump(2)));
}

}  // namespace cutover

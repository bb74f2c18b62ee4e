#include "cluster/cluster_directory.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <nlohmann/json.hpp>

#include "base/atomic_file.h"
#include "base/check.h"
#include "client/cluster_config.h"
#include "directory/records/names.h"
#include "system/system_error.h"

namespace cutover {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeManifest, name, arguments, environment, client_address,
                                   peer_url)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterManifest, tls, etcd_endpoints, nodes, files)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessId, pid, start_ticks, boot_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReadyHost, name, incarnation, peer_address, api_address,
                                   metrics_url)

namespace {

namespace fs = std::filesystem;

constexpr int kManifestVersion = 1;
constexpr std::string_view kManifestName = "cluster.json";
constexpr std::string_view kNodesName = "nodes";
constexpr std::string_view kStoppedName = "stopped";
constexpr std::string_view kProcessName = "process.json";
constexpr std::streamoff kLogTailBytes = 1000;

struct ManifestHeader {
  int format_version = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ManifestHeader, format_version)

// Nullopt if the file is missing or is not a T.
template <typename T>
std::optional<T> ReadJsonFile(const fs::path& path) {
  std::ifstream file(path);
  if (!file) return std::nullopt;
  try {
    return nlohmann::json::parse(file).get<T>();
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

absl::Status WriteJsonFile(const fs::path& path, const nlohmann::json& value) {
  try {
    return WriteFileAtomically(path, value.dump(2) + "\n");
  } catch (const nlohmann::json::type_error&) {
    return absl::InvalidArgumentError(
        fmt::format("cannot write {}: a path or an argument is not UTF-8", path.string()));
  }
}

// Names become paths, which Claim removes.
bool HasValidNames(const ClusterManifest& manifest) {
  const auto is_valid = [](const std::string& name) { return ValidateName("file", name).ok(); };
  return std::ranges::all_of(manifest.files, is_valid) &&
         std::ranges::all_of(manifest.nodes, [&](const NodeManifest& node) {
           return is_valid(node.name) && !node.arguments.empty();
         });
}

}  // namespace

fs::path ClusterDirectory::GetNodeDirectory(const std::string& name) const {
  return root_ / kNodesName / name;
}

fs::path ClusterDirectory::GetConfigFile(const std::string& name) const {
  return GetNodeDirectory(name) / "config.toml";
}

fs::path ClusterDirectory::GetReadyFile(const std::string& name) const {
  return GetNodeDirectory(name) / "ready.json";
}

fs::path ClusterDirectory::GetLogFile(const std::string& name) const {
  return GetNodeDirectory(name) / "log";
}

fs::path ClusterDirectory::GetDataDirectory(const std::string& name) const {
  return GetNodeDirectory(name) / "data";
}

CredentialFiles ClusterDirectory::GetCredentialFiles(const std::string& name) const {
  const fs::path directory = GetNodeDirectory(name);
  return {directory / "ca.crt", directory / "node.crt", directory / "node.key"};
}

absl::StatusOr<FileDescriptor> ClusterDirectory::Lock(bool should_wait) const {
  FileDescriptor directory(open(root_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.IsValid()) return MakeSystemError("open " + root_.string());
  if (TEMP_FAILURE_RETRY(flock(directory.Get(), LOCK_EX | (should_wait ? 0 : LOCK_NB))) == 0) {
    return directory;
  }
  if (errno != EWOULDBLOCK) return MakeSystemError("lock " + root_.string());
  return absl::FailedPreconditionError(
      fmt::format("another command is starting or stopping a cluster in {}", root_.string()));
}

absl::StatusOr<FileDescriptor> ClusterDirectory::Claim() const {
  std::error_code error;
  fs::create_directories(root_, error);
  if (error) {
    return absl::InvalidArgumentError(
        fmt::format("cannot create the directory {}: {}", root_.string(), error.message()));
  }
  absl::StatusOr<FileDescriptor> lock = Lock(/*should_wait=*/false);
  if (!lock.ok() || fs::is_empty(root_, error)) return lock;
  if (!fs::exists(root_ / kManifestName, error)) {
    return absl::InvalidArgumentError(fmt::format(
        "{} holds files and no local cluster: choose an empty or new directory", root_.string()));
  }
  CUTOVER_RETURN_IF_ERROR(RemoveStoppedCluster());
  return lock;
}

absl::Status ClusterDirectory::RemoveStoppedCluster() const {
  const absl::StatusOr<ClusterManifest> manifest = ReadManifest();
  if (!manifest.ok()) return manifest.status();
  for (const NodeManifest& node : manifest->nodes) {
    const std::optional<ProcessId> process = ReadProcessId(node.name);
    if (process && IsProcessRunning(*process)) {
      return absl::AlreadyExistsError(fmt::format(
          "a cluster is running in {} ({} has pid {}): run `cutover cluster down` first",
          root_.string(), node.name, process->pid));
    }
  }
  const CredentialFiles client = GetClientCredentialFiles(root_);
  std::vector<fs::path> paths = {
      root_ / kNodesName,      root_ / kStoppedName, root_ / "client.toml",     client.ca_file,
      client.certificate_file, client.key_file,      GetAuthorityKeyFile(root_)};
  for (const std::string& name : manifest->files) paths.push_back(root_ / name);
  for (const fs::path& path : paths) {
    std::error_code error;
    fs::remove_all(path, error);
    if (error) return MakeSystemError("remove " + path.string(), error.value());
  }
  return absl::OkStatus();
}

absl::StatusOr<ClusterManifest> ClusterDirectory::ReadManifest() const {
  const fs::path path = root_ / kManifestName;
  if (std::error_code error; !fs::exists(path, error)) {
    return absl::NotFoundError(
        fmt::format("no local cluster in {}: {} is missing; `cutover cluster up` writes it",
                    root_.string(), kManifestName));
  }
  const std::optional<ManifestHeader> header = ReadJsonFile<ManifestHeader>(path);
  if (header && header->format_version != kManifestVersion) {
    return absl::InvalidArgumentError(
        fmt::format("{} has format_version {}, and this build reads {}", path.string(),
                    header->format_version, kManifestVersion));
  }
  std::optional<ClusterManifest> manifest = ReadJsonFile<ClusterManifest>(path);
  if (!header || !manifest || !HasValidNames(*manifest)) {
    return absl::InvalidArgumentError(
        fmt::format("{} does not describe a local cluster", path.string()));
  }
  return *std::move(manifest);
}

absl::Status ClusterDirectory::WriteManifest(const ClusterManifest& manifest) const {
  nlohmann::json value = manifest;
  value.update(ManifestHeader{kManifestVersion});
  return WriteJsonFile(root_ / kManifestName, value);
}

absl::Status ClusterDirectory::MarkStopped() const {
  return WriteFileAtomically(root_ / kStoppedName, "");
}

bool ClusterDirectory::IsMarkedStopped() const {
  std::error_code error;
  return fs::exists(root_ / kStoppedName, error);
}

std::optional<ProcessId> ClusterDirectory::ReadProcessId(const std::string& name) const {
  std::optional<ProcessId> process = ReadJsonFile<ProcessId>(GetNodeDirectory(name) / kProcessName);
  return process && process->pid > 0 ? process : std::nullopt;
}

absl::Status ClusterDirectory::WriteProcessId(const std::string& name,
                                              const ProcessId& process) const {
  return WriteJsonFile(GetNodeDirectory(name) / kProcessName, process);
}

std::optional<ReadyHost> ClusterDirectory::ReadReadyFile(const std::string& name) const {
  return ReadJsonFile<ReadyHost>(GetReadyFile(name));
}

std::string ClusterDirectory::ReadLogTail(const std::string& name) const {
  std::ifstream file(GetLogFile(name), std::ios::ate);
  file.seekg(std::max<std::streamoff>(0, file.tellg() - kLogTailBytes));
  std::string tail(std::istreambuf_iterator<char>(file), {});
  absl::StripAsciiWhitespace(&tail);
  return tail;
}

}  // namespace cutover

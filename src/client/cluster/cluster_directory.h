#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "process/process.h"
#include "system/file_descriptor.h"
#include "tls/credentials.h"

namespace cutover {

struct NodeManifest {
  std::string name;
  std::vector<std::string> arguments;
  std::vector<std::string> environment;
  // For a member: where it listens for clients, and its identity in the membership.
  std::string client_address;
  std::string peer_url;

  bool IsHost() const { return peer_url.empty(); }
};

// cluster.json: what another process needs to restart or stop the nodes.
struct ClusterManifest {
  bool tls = true;
  // Of every member, local or not.
  std::vector<std::string> etcd_endpoints;
  // Local members first, then hosts.
  std::vector<NodeManifest> nodes;
  // The names in ClusterSpec::files.
  std::vector<std::string> files;
};

// The contents of a host's ready file.
struct ReadyHost {
  std::string name;
  uint64_t incarnation = 0;
  std::string peer_address;
  std::string api_address;
  std::string metrics_url;
};

// The files of a local cluster; docs/reference.md lists them.
class ClusterDirectory {
 public:
  // `root` is absolute.
  explicit ClusterDirectory(std::filesystem::path root) : root_(std::move(root)) {}

  const std::filesystem::path& GetRoot() const { return root_; }
  std::filesystem::path GetNodeDirectory(const std::string& name) const;
  std::filesystem::path GetConfigFile(const std::string& name) const;
  std::filesystem::path GetReadyFile(const std::string& name) const;
  std::filesystem::path GetLogFile(const std::string& name) const;
  std::filesystem::path GetDataDirectory(const std::string& name) const;
  CredentialFiles GetCredentialFiles(const std::string& name) const;

  // Excludes other launchers until the descriptor is closed. Without `should_wait`, a lock that is
  // held gives FailedPrecondition.
  absl::StatusOr<FileDescriptor> Lock(bool should_wait) const;

  // Creates and locks the directory, and removes the files of a stopped cluster from it. It refuses
  // one that holds a running cluster, or holds files but no cluster.
  absl::StatusOr<FileDescriptor> Claim() const;

  absl::StatusOr<ClusterManifest> ReadManifest() const;
  absl::Status WriteManifest(const ClusterManifest& manifest) const;

  // A stopped cluster differs from one whose nodes have all been killed, which may be restarted.
  absl::Status MarkStopped() const;
  bool IsMarkedStopped() const;

  // The node's latest process, running or not. Nullopt if it has never started.
  std::optional<ProcessId> ReadProcessId(const std::string& name) const;
  absl::Status WriteProcessId(const std::string& name, const ProcessId& process) const;

  std::optional<ReadyHost> ReadReadyFile(const std::string& name) const;
  std::string ReadLogTail(const std::string& name) const;

 private:
  absl::Status RemoveStoppedCluster() const;

  std::filesystem::path root_;
};

}  // namespace cutover

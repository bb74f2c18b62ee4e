#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster_directory.h"
#include "cluster/cluster_spec.h"
#include "etcd/etcd_client.h"
#include "process/process.h"

namespace cutover {

// The etcd members and hosts that one cluster directory describes. A node is a host or a local
// member, by name. Use it from one thread; with kTiedToThread, that thread must outlive the
// cluster. The destructor stops the nodes of a cluster that Launch started with kTiedToThread.
class LocalCluster {
 public:
  // Writes the directory, starts every node, and returns when all are ready. After a failure no
  // process is left, and the logs stay for the next Launch to replace.
  static absl::StatusOr<std::unique_ptr<LocalCluster>> Launch(ClusterSpec spec);

  // Opens a launched cluster from another process. Nodes that it starts are detached.
  static absl::StatusOr<std::unique_ptr<LocalCluster>> Open(const std::filesystem::path& directory);

  virtual ~LocalCluster() = default;

  // Starts a node that is not running, and returns without waiting for it. A host starts empty. A
  // member keeps its data; one whose data is gone is first replaced in the membership, which
  // blocks.
  virtual absl::Status StartNode(const std::string& name) = 0;
  // Nullopt while the host is starting. Fails with the end of its log if it has exited.
  virtual absl::StatusOr<std::optional<ReadyHost>> PollHost(const std::string& name) = 0;

  virtual absl::Status SignalNode(const std::string& name, int signal_number) = 0;
  // Sends SIGKILL and waits for the exit.
  virtual absl::Status KillNode(const std::string& name) = 0;
  // Kills, starts, waits until the node serves, and updates the client configuration.
  virtual absl::Status RestartNode(const std::string& name) = 0;
  // The same for a host, which also gets a new boot id.
  virtual absl::Status RebootHost(const std::string& name) = 0;
  // Kills every node. The directory stays.
  virtual absl::Status Stop() = 0;

  // Nullopt if the node is not running.
  virtual std::optional<ProcessId> FindProcess(const std::string& name) const = 0;
  // Holds the node's configuration, credentials and log. The caller may add files.
  virtual std::filesystem::path GetNodeDirectory(const std::string& name) const = 0;
  virtual std::vector<std::string> GetHostNames() const = 0;

  // An operator's access to every member, in the order of ClusterSpec::members. Local members are
  // reached where they listen. EtcdClient::FindLeader gives the index of the leader.
  virtual EtcdOptions GetEtcdOptions() const = 0;
};

}  // namespace cutover

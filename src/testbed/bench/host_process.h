#pragma once

#include <absl/status/status.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "bench/rpc_connection.h"
#include "cluster/local_cluster.h"
#include "runner/fleet.h"

namespace cutover {

// One host of a LocalCluster through its incarnations: the control connection, the ledgers and the
// resources used. It has the thread of its loop.
class HostProcess {
 public:
  struct Handlers {
    // Receives the host's phase hits.
    std::function<void(const bench::Request&, RpcCallback)> on_request;
    // Runs if the host exits without having been killed.
    std::function<void(const std::string& reason)> on_exit;
  };

  HostProcess(EventLoop& loop, LocalCluster& cluster, std::string name, Handlers handlers);

  // Connects to the running process, or to the one that is starting.
  void Connect(Fleet::StatusCallback done);
  void Control(NodeAction action, const Fleet::StatusCallback& done);
  void Call(const bench::Request& request, const RpcCallback& done);

  // `done` does not wait for a host that is paused or dead, which gets the rules when it next runs.
  void SetLinkRules(const std::vector<LinkFaultRule>& rules, const Fleet::StatusCallback& done);

  const std::optional<ProcessId>& GetProcess() const { return process_; }

  // Of all incarnations so far.
  double MeasureCpuSeconds();
  std::vector<std::string> ExportLedgers() const;

 private:
  void PollSocket();
  void OnConnected(const absl::StatusOr<bench::Reply>& reply);
  void OnConnectionClosed();
  absl::Status Kill();
  std::string DescribeExit();

  EventLoop& loop_;
  LocalCluster& cluster_;
  const std::string name_;
  const Handlers handlers_;
  // Present while the process is thought to run.
  std::optional<ProcessId> process_;
  std::unique_ptr<RpcConnection> connection_;
  Fleet::StatusCallback on_connected_;
  Timer connect_timer_;
  bench::Request rules_request_;
  bool is_paused_ = false;
  double earlier_cpu_seconds_ = 0;
  double cpu_seconds_ = 0;
  // They keep the ledgers of killed incarnations in memory.
  std::vector<FileDescriptor> ledgers_;
};

}  // namespace cutover

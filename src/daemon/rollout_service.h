#pragma once

#include <atomic>
#include <memory>

#include "daemon/daemon_config.h"
#include "daemon/daemon_context.h"
#include "daemon/metric_families.h"
#include "daemon/patch_marker.h"
#include "drain/drain_environment.h"
#include "event_loop/loop_thread.h"
#include "rpc/rpc_server.h"

namespace cutover {

class RolloutAgent;
class RolloutClient;
struct MaintenanceRequest;

// This host's part in rollouts, and v1::RolloutService. Both run on the control thread. It is
// created on the host's thread, and destroyed there once the control thread has stopped.
class RolloutService {
 public:
  // `environment` is the control thread's. `command_cores` are the daemon's before it pinned any.
  RolloutService(const DaemonContext& context, LoopThread& control_thread,
                 const DrainEnvironment& environment, DaemonConfig::Maintenance config,
                 const CoreSet& command_cores);
  RolloutService(const RolloutService&) = delete;
  RolloutService& operator=(const RolloutService&) = delete;
  ~RolloutService();

  // The host loop's executor is left selected in `server`.
  void AddMethods(RpcServer& server);

  // These two belong to the host's thread. A signal to stop does not show that maintenance.command
  // has completed, since anyone may shut the machine down. So the daemon waits for its exit status.
  void NotifyShutdown();
  bool IsWaitingForCommand() const;

  // Thread-safe.
  void CollectMetrics(MetricFamilies& families) const;

 private:
  void StartAgent(const records::HostRecord& self, const DrainEnvironment& environment);
  RequestHandle RunCommand(const MaintenanceRequest& request, const DirectoryStatusCallback& done);
  RequestHandle RunPatchCommand(const MaintenanceRequest& request,
                                const DirectoryStatusCallback& done);
  void CloseAdmission(const std::function<void(bool)>& done);

  DaemonContext context_;
  LoopThread& control_thread_;
  // The control thread's.
  StoreClient& store_;
  DaemonConfig::Maintenance config_;
  CoreSet command_cores_;
  HostRef self_;
  std::string boot_id_;
  PatchMarker patch_marker_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_patch_running_ = false;
  TimePoint command_exit_deadline_;
  // A v1::RolloutState, and this host's v1::RolloutHostState or -1 if it has no part.
  std::atomic<int> rollout_state_ = 0;
  std::atomic<int> host_state_ = -1;
  std::unique_ptr<RolloutClient> client_;
  std::unique_ptr<RolloutAgent> agent_;
};

}  // namespace cutover

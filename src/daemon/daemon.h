#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>

#include "daemon/daemon_config.h"
#include "event_loop/event_loop.h"
#include "host/host.h"
#include "session/link_faults.h"

namespace cutover {

class DrainAgent;
class DrainClient;
class MemoryReserve;
class RpcServer;
class StoreClient;

// What a benchmark changes in a daemon. cutoverd passes none, and no configuration key leads here.
// Whatever is pointed to must outlive the daemon.
struct DaemonHooks {
  GuestProgram* program = nullptr;
  MigrationObserver* observer = nullptr;
  const LinkFaults* link_faults = nullptr;
  // Runs after the configuration has been applied.
  std::function<void(HostOptions&)> adjust_host_options;
};

// One incarnation of a host on real sockets, with the API and metrics. It is created, run and
// destroyed on the thread of its loop.
class Daemon {
 public:
  // Binds the ports, and dispatches `loop` until a new incarnation is registered. That waits for
  // the directory, and for a predecessor that cannot be proved dead to be fenced. Cancelled if the
  // loop is stopped first. The loop's clock is the host's, and the loop must outlive the daemon.
  static absl::StatusOr<std::unique_ptr<Daemon>> Create(EventLoop& loop, const DaemonConfig& config,
                                                        const DaemonHooks& hooks = {});
  virtual ~Daemon() = default;

  // Serves until the loop is stopped. Fails if that was because this incarnation is fenced.
  virtual absl::Status Run() = 0;

  // Drains the host, and stops the loop once it holds nothing.
  virtual void StartShutdown() = 0;

  virtual Host& GetHost() = 0;
  virtual const MemoryReserve& GetMemoryReserve() const = 0;
  virtual NativePlatform& GetNativePlatform() = 0;
  virtual StoreClient& GetStoreClient() = 0;
  virtual DrainAgent& GetDrainAgent() = 0;
  virtual DrainClient& GetDrainClient() = 0;
  // Methods may be added until Run. Their handlers run on the loop.
  virtual RpcServer& GetRpcServer() = 0;
};

}  // namespace cutover

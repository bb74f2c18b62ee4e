#include "daemon/run_daemon.h"

#include <spdlog/spdlog.h>

#include "daemon/logging.h"
#include "daemon/service_manager.h"

namespace cutover {
namespace {

int ReportResult(const absl::Status& status) {
  if (status.ok() || absl::IsCancelled(status)) {
    spdlog::info("stopped");
    return 0;
  }
  spdlog::error("{}", std::string(status.message()));
  return absl::IsInvalidArgument(status) ? 2 : 1;
}

}  // namespace

int RunDaemon(EventLoop& loop, const DaemonConfig& config, const DaemonHooks& hooks,
              const std::function<void(Daemon&)>& on_created) {
  Daemon* running_daemon = nullptr;
  const StopSignalWatch signals(loop, [&] {
    NotifyServiceManager("STOPPING=1");
    if (running_daemon == nullptr) return loop.Stop();
    running_daemon->StartShutdown();
  });
  const ScopedLogging logging(config.name, config.log_level);
  absl::StatusOr<std::unique_ptr<Daemon>> daemon = Daemon::Create(loop, config, hooks);
  if (!daemon.ok()) return ReportResult(daemon.status());
  running_daemon = daemon->get();
  if (on_created) on_created(*running_daemon);
  loop.Post([] { NotifyServiceManager("READY=1"); });
  const absl::Status status = running_daemon->Run();
  // Its threads log until they stop, and the cause of an exit must be the last line.
  running_daemon = nullptr;
  daemon->reset();
  return ReportResult(status);
}

}  // namespace cutover

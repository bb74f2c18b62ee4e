#include "daemon/run_daemon.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

#include "base/check.h"
#include "daemon/logging.h"
#include "daemon/service_manager.h"
#include "memory/heap_usage.h"
#include "memory/memory_limits.h"
#include "system/file_descriptor.h"
#include "system/system_error.h"

namespace cutover {
namespace {

constexpr unsigned kExitTimeoutSeconds = 10;

int GetExitStatus(const absl::Status& status) {
  if (status.ok() || absl::IsCancelled(status)) return 0;
  return absl::IsInvalidArgument(status) ? 2 : 1;
}

// Ends the process if its last steps take too long, as they do while a write to standard error or
// to the audit file is blocked. It needs no thread, of which the host may be short.
class ExitTimeout {
 public:
  ExitTimeout() = default;
  ExitTimeout(const ExitTimeout&) = delete;
  ExitTimeout& operator=(const ExitTimeout&) = delete;
  ~ExitTimeout() { alarm(0); }

  void Start(const absl::Status& status) const {
    static volatile std::sig_atomic_t exit_status = 0;
    exit_status = GetExitStatus(status);
    CUTOVER_CHECK(std::signal(SIGALRM, [](int /*number*/) { _exit(exit_status); }) != SIG_ERR);
    alarm(kExitTimeoutSeconds);
  }
};

// Requests, send logs and TLS buffers hold copies of guest memory anywhere in the heap. The kernel
// ignores RLIMIT_CORE if it pipes a dump to a program, so this empties the dump instead. The
// runners of native guests inherit the filter.
void ExcludeMemoryFromCoreDumps() {
  constexpr const char* kPath = "/proc/self/coredump_filter";
  const FileDescriptor file(open(kPath, O_WRONLY | O_CLOEXEC));
  if (file.IsValid() && write(file.Get(), "0", 1) == 1) return;
  spdlog::warn("a core dump may hold guest memory: {}",
               std::string(MakeSystemError(std::string("write ") + kPath).message()));
}

int ReportResult(const absl::Status& status) {
  const int exit_status = GetExitStatus(status);
  exit_status == 0 ? spdlog::info("stopped") : spdlog::error("{}", std::string(status.message()));
  return exit_status;
}

}  // namespace

int RunDaemon(EventLoop& loop, const DaemonConfig& config, const DaemonHooks& hooks,
              const std::function<void(Daemon&)>& on_created) {
  LimitThreadMemory(/*should_share_heap=*/HasAddressSpaceLimit());
  Daemon* running_daemon = nullptr;
  const StopSignalWatch signals(loop, [&] {
    NotifyServiceManager("STOPPING=1");
    if (running_daemon == nullptr) return loop.Stop();
    running_daemon->StartShutdown();
  });
  const ExitTimeout exit_timeout;
  const ScopedLogging logging(config.name, config.log_level);
  ExcludeMemoryFromCoreDumps();
  absl::StatusOr<std::unique_ptr<Daemon>> daemon = Daemon::Create(loop, config, hooks);
  if (!daemon.ok()) {
    exit_timeout.Start(daemon.status());
    return ReportResult(daemon.status());
  }
  running_daemon = daemon->get();
  if (on_created) on_created(*running_daemon);
  loop.Post([] { NotifyServiceManager("READY=1"); });
  const absl::Status status = running_daemon->Run();
  exit_timeout.Start(status);
  // Its threads log until they stop, and the cause of an exit must be the last line.
  running_daemon = nullptr;
  daemon->reset();
  return ReportResult(status);
}

}  // namespace cutover

#include "rpc/grpc_runtime.h"

#include <absl/synchronization/mutex.h>
#include <grpc/support/cpu.h>
#include <grpc/support/log.h>
#include <spdlog/spdlog.h>

namespace cutover {

void ConfigureGrpc() {
  // Debian builds Abseil with its debugging default, which looks up every mutex that gRPC takes in
  // a global graph.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
}

void ForwardGrpcLog(bool is_enabled) {
  if (is_enabled) {
    gpr_set_log_function([](gpr_log_func_args* line) { spdlog::warn("gRPC: {}", line->message); });
  } else {
    gpr_set_log_function([](gpr_log_func_args* /*line*/) {});
  }
}

}  // namespace cutover

// gRPC 1.51 starts one idle thread per core, up to 32, and has no setting for that. A program's own
// definitions of these two take precedence over the library's (journal/api-threading.md).
unsigned gpr_cpu_num_cores() { return 1; }
unsigned gpr_cpu_current_cpu() { return 0; }

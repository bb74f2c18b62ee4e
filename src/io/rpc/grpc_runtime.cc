#include "rpc/grpc_runtime.h"

#include <absl/synchronization/mutex.h>
#include <grpc/support/cpu.h>
#include <grpc/support/log.h>
#include <grpcpp/alarm.h>
#include <spdlog/spdlog.h>

#include <array>
#include <future>

namespace cutover {

void ConfigureGrpc() {
  // Debian builds Abseil with its debugging default, which looks up every mutex that gRPC takes in
  // a global graph.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
}

// The executor runs an alarm's callback, and adds a thread when more than two are queued on one.
void StartGrpcExecutorThreads() {
  std::array<grpc::Alarm, 4> alarms;
  std::promise<void> all_queued;
  const std::shared_future<void> is_queued = all_queued.get_future();
  for (grpc::Alarm& alarm : alarms) {
    alarm.Set(gpr_inf_past(GPR_CLOCK_MONOTONIC), [is_queued](bool /*is_ok*/) { is_queued.wait(); });
  }
  all_queued.set_value();
}

void ForwardGrpcLog(bool is_enabled) {
  if (is_enabled) {
    gpr_set_log_function([](gpr_log_func_args* line) {
      // The Python client sends the identity that it requires as the server name.
      if (!std::string_view(line->message).starts_with("No match found for server name: [cutover:"))
        spdlog::warn("gRPC: {}", line->message);
    });
  } else {
    gpr_set_log_function([](gpr_log_func_args* /*line*/) {});
  }
}

}  // namespace cutover

// gRPC 1.51 starts one idle thread per core, up to 32, and has no setting for that. A program's own
// definitions of these two take precedence over the library's (journal/api-threading.md).
unsigned gpr_cpu_num_cores() { return 1; }
unsigned gpr_cpu_current_cpu() { return 0; }

#pragma once

namespace cutover {

// Call it before creating a channel or a server. Thread-safe.
void ConfigureGrpc();

// gRPC 1.51 starts its executor's second thread on demand, and counts it even if that fails. The
// work that it then gives that thread never runs. This makes the demand now. Call it once a server
// or a channel exists.
void StartGrpcExecutorThreads();

// Passes gRPC's own log lines to spdlog's default logger if `is_enabled`, and otherwise drops them,
// in place of writing them to standard error.
void ForwardGrpcLog(bool is_enabled);

}  // namespace cutover

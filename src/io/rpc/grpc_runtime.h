#pragma once

namespace cutover {

// Call it before creating a channel or a server. Thread-safe.
void ConfigureGrpc();

// Passes gRPC's own log lines to spdlog's default logger if `is_enabled`, and otherwise drops them,
// in place of writing them to standard error.
void ForwardGrpcLog(bool is_enabled);

}  // namespace cutover

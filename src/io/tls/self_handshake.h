#pragma once

#include <absl/status/status.h>

#include "tls/tls_session.h"

namespace cutover {

// Runs the handshake of two new sessions in memory.
absl::Status CompleteHandshake(TlsSession& client, TlsSession& server);

// Runs a handshake in memory, with `context` on both sides. Thread-safe.
//
// OpenSSL builds its algorithm tables on first use. Without this call, every destination would do
// that at the start of a drain (journal/handshakes.md).
absl::Status RunSelfHandshake(const TlsContext& context, TlsProtocol protocol);

}  // namespace cutover

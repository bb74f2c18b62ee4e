#pragma once

#include <absl/status/status.h>

#include <cstdint>

#include "base/clock.h"
#include "base/memory_account.h"

namespace cutover {

// Charges the host's account for API connections, and for the bytes that gRPC reads from them. A
// few connections and a low rate are always admitted, so that a host that is short of memory can be
// drained. Thread-safe.
//
// gRPC 1.51 buffers a whole request before it shows any of it, and its quota frees memory more
// slowly than clients can fill it. It offers no hook on its reads, so this file defines recvmsg,
// which takes precedence over the C library's (journal/memory-account.md).
class ConnectionBudget {
 public:
  explicit ConnectionBudget(MemoryAccount& account) : account_(account) {}
  ConnectionBudget(const ConnectionBudget&) = delete;
  ConnectionBudget& operator=(const ConnectionBudget&) = delete;
  ~ConnectionBudget();

  // After ResourceExhausted, the caller closes `socket`.
  absl::Status AdmitConnection(int socket);

  // Returns false if `socket` is an admitted connection that must be reset, because its host cannot
  // hold what it has received.
  static bool ChargeReceivedBytes(int socket, uint64_t size_bytes);

 private:
  // These need the table's mutex.
  size_t CountOpenConnections() const;
  bool ChargeInput(uint64_t size_bytes);

  MemoryAccount& account_;
  // What has been admitted as essential in the interval that ends at `interval_end_`.
  uint64_t essential_bytes_ = 0;
  TimePoint interval_end_;
};

}  // namespace cutover

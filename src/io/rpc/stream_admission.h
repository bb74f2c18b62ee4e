#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>

#include "base/clock.h"
#include "base/memory_account.h"

namespace cutover {

// While it exists, gRPC refuses each incoming HTTP/2 stream for whose call the host has no memory.
// The client gets UNAVAILABLE, and the call has not run. If a process has several, the newest
// decides for all of its servers.
//
// gRPC 1.51 allocates the calls of whole TLS records before it shows any, and has no hook before
// that. So this class defines the function with which it accepts a stream, which takes precedence
// over the library's (journal/bugs/bug-call-headers-abort-host.md).
class StreamAdmission {
 public:
  // What `account` refuses as essential is still admitted up to these counts in each interval, so
  // that the host can be drained: for each connection, and beyond that for all of them together.
  static constexpr size_t kGuaranteedStreamsPerConnection = 2;
  static constexpr size_t kMaxSharedStreamCount = 64;
  static constexpr Duration kInterval = 100ms;

  explicit StreamAdmission(MemoryAccount& account);
  StreamAdmission(const StreamAdmission&) = delete;
  StreamAdmission& operator=(const StreamAdmission&) = delete;
  ~StreamAdmission();

  // `connection` is only a key. Not thread-safe.
  bool AdmitStream(const void* connection, TimePoint now);

 private:
  MemoryAccount& account_;
  // What has been admitted without a charge in the interval that ends at `interval_end_`.
  absl::flat_hash_map<const void*, size_t> counts_by_connection_;
  size_t shared_stream_count_ = 0;
  TimePoint interval_end_;
};

}  // namespace cutover

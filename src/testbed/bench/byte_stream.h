#pragma once

#include <absl/status/statusor.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>

#include "base/ids.h"
#include "system/file_descriptor.h"

namespace cutover {

// A non-blocking connection. Read and Write return 0 if they would block, and fail at its end:
// with FailedPrecondition if it was refused, and with Unauthenticated if the secrets differ.
class ByteStream {
 public:
  virtual ~ByteStream() = default;

  virtual int GetDescriptor() const = 0;
  virtual absl::StatusOr<size_t> Read(MutableByteSpan buffer) = 0;
  virtual absl::StatusOr<size_t> Write(ByteSpan bytes) = 0;

  // After a call that returned 0: whether it waits for the socket to become writable.
  virtual bool IsWaitingForOutput() const = 0;
};

std::unique_ptr<ByteStream> CreatePlainStream(FileDescriptor socket);

enum class TlsSide : uint8_t { kClient, kServer };

// TLS 1.3 with a pre-shared key, so no byte passes unless both ends have the same `secret`.
// The process must ignore SIGPIPE.
std::unique_ptr<ByteStream> CreateSharedSecretStream(FileDescriptor socket, TlsSide side,
                                                     std::string_view secret);

}  // namespace cutover

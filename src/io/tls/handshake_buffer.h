#pragma once

#include <cstddef>

namespace cutover {

// OpenSSL keeps a DTLS session's buffer of handshake messages until the session ends, and has no
// call that frees it. It is half of an idle session's memory, and nearly all zeroes, so its zero
// pages are returned to the kernel. That changes no byte of it (journal/session-memory.md).
//
// With a libssl that allocates the buffer differently, this class finds none and does nothing.
class HandshakeBuffer {
 public:
  // Follows this thread's allocations in OpenSSL. One must enclose each handshake call of the
  // session, up to ReleaseZeroPages.
  class TrackingScope {
   public:
    explicit TrackingScope(HandshakeBuffer& buffer);
    TrackingScope(const TrackingScope&) = delete;
    TrackingScope& operator=(const TrackingScope&) = delete;
    ~TrackingScope();
  };

  // Does nothing when it is called again.
  void ReleaseZeroPages();

 private:
  void* data_ = nullptr;
};

}  // namespace cutover

#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <memory>

#include "rpc/input_throttle.h"

namespace cutover {

// How many received bytes a socket collects before it reports them.
inline constexpr uint64_t kMaxUnreportedBytes = uint64_t{64} << 10;

// A socket that gRPC owns, and may close at any time without notice. Thread-safe.
class BorrowedSocket {
 public:
  // `descriptor` must still be open.
  explicit BorrowedSocket(int descriptor);

  bool IsOpen() const;
  // True if its client leaves so much unread that a write may block.
  bool IsSendBufferFull() const;

  // Sends a reset, after which gRPC frees the connection's calls and closes it. After a shutdown, a
  // client that is blocked in a write would wait for a minute.
  void Reset() const;

  // Passes gRPC's reads through `throttle`. `on_received` runs inside such a read, so it must not
  // use a call or a connection of gRPC. If it returns false, the socket is reset.
  //
  // gRPC 1.51 buffers a whole request before it shows any of it, and has no hook on its reads. So
  // this class defines recvmsg, which takes precedence over the C library's
  // (journal/memory-account.md).
  void WatchInput(std::shared_ptr<InputThrottle> throttle,
                  std::function<bool(uint64_t size_bytes)> on_received) const;

 private:
  int descriptor_;
  // Once the socket is closed, the descriptor has another inode or none.
  ino_t inode_;
};

}  // namespace cutover

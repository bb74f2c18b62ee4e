#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <string>

#include "event_loop/loop_thread.h"
#include "socket/socket_address.h"

namespace cutover {

// Resolves addresses for one loop. Names are looked up on a thread of its own, so that a slow DNS
// server delays no handshake with a numeric address.
class Resolver {
 public:
  using Callback = std::function<void(const absl::StatusOr<SocketAddress>&)>;

  // `family` is that of the host's sockets.
  Resolver(EventLoop& loop, int family) : loop_(loop), family_(family) {}

  // `done` runs on the loop: within the call if `address` is numeric.
  void Resolve(const std::string& address, const Callback& done);

 private:
  EventLoop& loop_;
  int family_;
  LoopThread thread_{"resolver", ThreadPriority::kNormal};
};

}  // namespace cutover

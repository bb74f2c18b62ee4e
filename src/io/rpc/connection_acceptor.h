#pragma once

#include <climits>
#include <functional>

#include "event_loop/loop_thread.h"
#include "rpc/connection_budget.h"

namespace cutover {

// Accepts API connections on a thread of its own, because gRPC 1.51 never accepts again after one
// error such as EMFILE. It closes a new connection if that would leave peers, etcd and files less
// than a quarter of the spare descriptors, or if the host has no memory for it.
class ConnectionAcceptor {
 public:
  // `on_accepted` runs on the acceptor's thread, and owns the non-blocking socket that it is given.
  ConnectionAcceptor(FileDescriptor listener, MemoryAccount& memory,
                     std::function<void(int socket)> on_accepted);
  ConnectionAcceptor(const ConnectionAcceptor&) = delete;
  ConnectionAcceptor& operator=(const ConnectionAcceptor&) = delete;
  ~ConnectionAcceptor() { thread_.Stop(); }

 private:
  void AcceptConnection();
  bool IsReservedDescriptor(int descriptor);
  void LogRefusal(const std::string& reason);

  FileDescriptor listener_;
  std::function<void(int)> on_accepted_;
  ConnectionBudget budget_;
  int lowest_descriptor_ = INT_MAX;
  TimePoint next_log_time_;
  LoopThread thread_{"api-accept", ThreadPriority::kNormal};
  FdWatch watch_;
  Timer resume_timer_;
};

}  // namespace cutover

#pragma once

#include <climits>
#include <functional>

#include "event_loop/loop_thread.h"
#include "rpc/connection_budget.h"

namespace cutover {

// Accepts API connections on a thread of its own, because gRPC 1.51 never accepts again after one
// error such as EMFILE. If a new connection would leave peers, etcd and files less than a quarter
// of the spare descriptors, or if the host has no memory for it, it waits until another is evicted.
// Later ones wait in the listener's backlog, in order.
class ConnectionAcceptor {
 public:
  // `on_accepted` runs on the acceptor's thread, and owns the non-blocking socket that it is given.
  // `budget_executor` is that of the ConnectionBudget.
  ConnectionAcceptor(FileDescriptor listener, MemoryAccount& memory,
                     std::function<void(int socket)> on_accepted,
                     std::function<void(ConnectionBudget::Task)> budget_executor);
  ConnectionAcceptor(const ConnectionAcceptor&) = delete;
  ConnectionAcceptor& operator=(const ConnectionAcceptor&) = delete;
  ~ConnectionAcceptor();

  const std::shared_ptr<ConnectionBudget>& GetBudget() const { return budget_; }

 private:
  void AcceptConnection();
  absl::Status AdmitWaitingSocket();
  bool EvictConnection();
  bool MustFreeDescriptors();
  void PauseAccepting(Duration delay);
  bool IsReservedDescriptor(int descriptor);
  void LogRefusal(const std::string& reason);

  FileDescriptor listener_;
  // Closed during an eviction, which needs a descriptor.
  FileDescriptor spare_descriptor_;
  std::function<void(int)> on_accepted_;
  std::shared_ptr<ConnectionBudget> budget_;
  // Accepted, and not yet admitted. Negative if there is none.
  int waiting_socket_ = -1;
  SocketAddress waiting_peer_;
  int lowest_descriptor_ = INT_MAX;
  TimePoint next_log_time_;
  LoopThread thread_{"api-accept", ThreadPriority::kNormal};
  FdWatch watch_;
  Timer resume_timer_;
};

}  // namespace cutover

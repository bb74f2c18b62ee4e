#pragma once

#include <optional>

#include "native_guest/backlog_acceptor.h"
#include "native_guest/grant_window.h"
#include "native_guest/guest_queues.h"

namespace cutover {

// Runs a native guest's queued calls on its Domain, in order.
class CallExecutor {
 public:
  CallExecutor(NativeContext& context, GuestQueues& queues, GrantWindow& window, Domain& domain,
               DomainOwner& owner)
      : context_(context),
        queues_(queues),
        window_(window),
        domain_(domain),
        owner_(owner),
        acceptor_(domain, owner) {}

  // Runs a bounded number of calls, and returns when to continue: kNever if the queue is empty, or
  // if the owner will be woken. An error says how the guest broke the protocol.
  absl::StatusOr<TimePoint> ExecuteCalls(TimePoint now);

  uint64_t GetSynchronousCallCount() const { return synchronous_call_count_; }
  uint64_t GetNotifyCount() const { return notify_count_; }

  void PushCompletion(const Completion& completion);
  // And the changed ones.
  void PushPendingPorts();

  // True once the guest has listened or connected.
  bool UsesConnections() const { return uses_connections_; }
  void SetUsesConnections(bool uses_connections) { uses_connections_ = uses_connections; }

 private:
  // Each returns false if the call has to stay in the queue, with which it may also migrate.
  bool ExecuteCall(const QueuedCall& call);
  bool FindVm(const QueuedCall& call);
  void Accept(const QueuedCall& call);
  CallResult CallDomain(const QueuedCall& call);

  NativeContext& context_;
  GuestQueues& queues_;
  GrantWindow& window_;
  Domain& domain_;
  DomainOwner& owner_;
  BacklogAcceptor acceptor_;
  bool uses_connections_ = false;
  std::vector<PortNumber> pending_ports_;
  std::vector<uint32_t> notify_counts_;
  RequestHandle lookup_;
  std::optional<absl::StatusOr<VmId>> lookup_result_;
  TimePoint next_lookup_time_;
  uint64_t synchronous_call_count_ = 0;
  uint64_t notify_count_ = 0;
};

}  // namespace cutover

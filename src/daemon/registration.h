#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>

#include "daemon/daemon_config.h"
#include "daemon/local_incarnations.h"
#include "directory/host_session.h"
#include "etcd/etcd_client.h"
#include "event_loop/event_loop.h"

namespace cutover {

struct BoundPorts {
  uint16_t peer = 0;
  uint16_t api = 0;
  // 0 if metrics are off.
  uint16_t metrics = 0;
};

// The record of a new incarnation in this process.
absl::StatusOr<records::HostRecord> CreateHostRecord(const DaemonConfig& config,
                                                     const BoundPorts& ports);

// Logs each change, and finds a cold start for a fleet on loopback, whose hosts are all local.
AttachmentOptions CreateAttachmentOptions(const DaemonConfig& config);

// Dispatches `loop` until an etcd member answers, and logs why none does. InvalidArgument if the
// endpoints belong to different clusters, and Cancelled if the loop is stopped first.
absl::Status WaitForDirectory(EventLoop& loop, EtcdClient& etcd);

// Dispatches `loop` until `record` is registered, and logs what that waits for. Cancelled if the
// loop is stopped first.
absl::StatusOr<std::unique_ptr<HostSession>> RegisterHost(EventLoop& loop, StoreClient& client,
                                                          const records::HostRecord& record,
                                                          LocalIncarnations& local_incarnations,
                                                          const std::function<void()>& on_fenced);

// Returns true if etcd shows a fence that stops `session`. It blocks for up to 2 s, and returns
// false without an answer, since guests must continue while etcd is down.
bool CheckOwnFence(EtcdClient& etcd, HostSession& session);

// Fences `self`, whose loop has stopped, for the daemon that has requested its name. It blocks for
// up to 10 s, and returns the error with which this daemon exits.
absl::Status ReleaseName(EtcdClient& etcd, const HostRef& self);

}  // namespace cutover

#pragma once

#include <functional>
#include <future>
#include <map>
#include <string>

#include "cutover/v1/api.pb.h"
#include "etcd/blocking_directory.h"
#include "rpc/rpc_server.h"

namespace cutover {

// Counts the fleet's VMs by state, for the metrics: a lost VM has no host that could report it.
// Only the first two hosts of this version that answer read the VM records, in an order that takes
// the racks in turn (journal/send-latency.md). It reads the directory only on demand, and belongs
// to one thread.
class FleetVmCounter {
 public:
  using Counts = std::map<v1::VmInfo::State, uint64_t>;

  // `etcd` and `credentials`, which is null for plaintext, must outlive this object. `on_orphan`
  // runs on any thread, for each VM that is orphaned.
  FleetVmCounter(EtcdClient& etcd, const CredentialStore* credentials, std::string host_name,
                 std::function<void(const VmView&)> on_orphan);

  // The latest counts; empty on any other host. It waits only briefly for the directory.
  const Counts& GetCounts();

 private:
  struct Reading {
    Counts counts;
    TimePoint expiry;
  };

  absl::StatusOr<Reading> ReadDirectory() const;

  BlockingDirectory directory_;
  const CredentialStore* credentials_;
  std::string host_name_;
  std::function<void(const VmView&)> on_orphan_;
  Reading latest_;
  // Its destructor waits for the read.
  std::future<absl::StatusOr<Reading>> pending_;
};

}  // namespace cutover

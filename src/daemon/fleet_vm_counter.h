#pragma once

#include <functional>
#include <future>
#include <map>
#include <string>

#include "cutover/v1/api.pb.h"
#include "etcd/blocking_directory.h"

namespace cutover {

// Counts the fleet's VMs by state, for the metrics: a lost VM has no host that could report it.
// Only the first two unfenced hosts of this version, in order of name, read the VM records
// (journal/send-latency.md). It reads the directory only on demand, and belongs to one thread.
class FleetVmCounter {
 public:
  using Counts = std::map<v1::VmInfo::State, uint64_t>;

  // `etcd` must outlive this object. `on_orphan` runs on any thread, for each VM that is orphaned.
  FleetVmCounter(EtcdClient& etcd, std::string host_name,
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
  std::string host_name_;
  std::function<void(const VmView&)> on_orphan_;
  Reading latest_;
  // Its destructor waits for the read.
  std::future<absl::StatusOr<Reading>> pending_;
};

}  // namespace cutover

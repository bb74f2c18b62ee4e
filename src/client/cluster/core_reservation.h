#pragma once

#include <cstdint>
#include <vector>

#include "cluster/cluster_spec.h"
#include "system/core_set.h"

namespace cutover {

// True if a core for each host's loop leaves enough for page threads and etcd. `bytes_per_second`
// is each host's bandwidth limit, or 0 (journal/loop-cores.md).
bool HasCoresForLoops(size_t host_count, uint64_t bytes_per_second, size_t core_count);

// Chooses such cores, or none, and while it lives keeps this process and its children off them.
// Construct it before the objects that start threads.
class CoreReservation {
 public:
  CoreReservation(size_t host_count, uint64_t bytes_per_second);
  CoreReservation(const CoreReservation&) = delete;
  CoreReservation& operator=(const CoreReservation&) = delete;
  ~CoreReservation() { allowed_.ApplyToProcess(); }

  void AssignCores(ClusterSpec& spec) const;

 private:
  CoreSet allowed_ = CoreSet::GetCurrent();
  std::vector<uint32_t> loop_cores_;
};

}  // namespace cutover

#pragma once

#include <cstdint>
#include <vector>

#include "cluster/cluster_spec.h"
#include "transport/core_set.h"

namespace cutover {

// One of `allowed` for each host's loop, or none if that would leave too few for page threads and
// etcd. `bytes_per_second` is each host's bandwidth limit, or 0 (journal/loop-cores.md).
std::vector<uint32_t> PlanLoopCores(size_t host_count, uint64_t bytes_per_second,
                                    const CoreSet& allowed);

// While it lives, keeps this process off the planned cores, and with it the nodes that it starts.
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

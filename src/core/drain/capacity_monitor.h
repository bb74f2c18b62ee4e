#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>

#include "base/timer.h"
#include "drain/local_vms.h"

namespace cutover {

// Tracks the sum of VM sizes that a host can hold under its cgroups, its rlimits and the machine's
// available memory. It belongs to the host's thread.
class CapacityMonitor {
 public:
  // Returns how much of `size_bytes` further VMs can have. Null means all of it.
  using MeasureFunction = std::function<absl::StatusOr<uint64_t>(uint64_t size_bytes)>;

  CapacityMonitor(TimerQueue& timers, const LocalVms& vms, uint64_t configured_bytes,
                  MeasureFunction measure, std::function<void()> on_change);

  // At most `configured_bytes`.
  uint64_t GetCapacityBytes() const { return capacity_bytes_; }

 private:
  // Returns true if the capacity has changed.
  bool UpdateCapacity();

  const LocalVms& vms_;
  uint64_t configured_bytes_;
  MeasureFunction measure_;
  uint64_t capacity_bytes_;
  Timer timer_;
};

}  // namespace cutover

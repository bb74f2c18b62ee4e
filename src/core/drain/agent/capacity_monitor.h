#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>
#include <vector>

#include "base/timer.h"
#include "drain/agent/local_vms.h"

namespace cutover {

// Tracks the sum of VM sizes that a host can hold under its cgroups, its rlimits and the machine's
// available memory, and notices changes of its other limits. It belongs to the host's thread.
class CapacityMonitor {
 public:
  // Returns how much of `size_bytes` further VMs can have. Null means all of it.
  using MeasureFunction = std::function<absl::StatusOr<uint64_t>(uint64_t size_bytes)>;
  // Returns a limit that an operator can change while the host runs. Null means no limit.
  using LimitFunction = std::function<uint64_t()>;

  CapacityMonitor(TimerQueue& timers, const LocalVms& vms, uint64_t configured_bytes,
                  MeasureFunction measure, std::vector<LimitFunction> limit_functions,
                  std::function<void()> on_change);

  // At most `configured_bytes`.
  uint64_t GetCapacityBytes() const { return capacity_bytes_; }

 private:
  // Each returns true if a value has changed.
  bool Update();
  bool UpdateLimits();
  bool UpdateCapacity();

  const LocalVms& vms_;
  uint64_t configured_bytes_;
  MeasureFunction measure_;
  uint64_t capacity_bytes_;
  std::vector<LimitFunction> limit_functions_;
  std::vector<uint64_t> limits_;
  Timer timer_;
};

}  // namespace cutover

#pragma once

#include <array>
#include <functional>
#include <optional>
#include <span>

#include "hypervisor/tracked_memory.h"
#include "native_guest/native_vcpu.h"

namespace cutover {

// Tracks and throttles a native guest's own stores. The daemon write-protects a page before it is
// copied. The next store faults, and the runner unprotects the page and logs it. A guest that
// tampers with that log corrupts only its own memory, and is ended if it exceeds its quota.
class DirtyTracker {
 public:
  // The guest has not run yet, so `control` is as the daemon wrote it.
  DirtyTracker(abi_control& control, NativeVcpu& vcpu, TrackedMemory& memory);

  std::function<void()> PrepareProtection(std::span<const PageIndex> pages);
  void CollectDirtyPages();

  // Passes the memory's dirty rate limit on to the runner. Returns when to call it again.
  TimePoint UpdateThrottle(TimePoint now);
  // Lets a runner that waits for quota leave its fault handler, where it takes no signal.
  void ReleaseWaitingFault();

 private:
  void GrantQuota(uint32_t fault_count);

  abi_control& control_;
  NativeVcpu& vcpu_;
  TrackedMemory& memory_;
  // The code divides the runner's view of the memory into three mappings.
  std::array<PageIndex, 3> mapping_ends_{};
  // While throttled: at most how many more pages the runner may log.
  std::optional<int64_t> remaining_quota_;
  TimePoint next_refill_time_;
};

}  // namespace cutover

#include "memory/thread_start.h"

#include "base/check.h"
#include "memory/memory_limits.h"

namespace cutover {

absl::Status StartThreadWithinLimits(LoopThread& thread) {
  if (thread.IsStarted()) return absl::OkStatus();
  CUTOVER_RETURN_IF_ERROR(CheckAddressSpaceForThread());
  if (thread.TryStart()) return absl::OkStatus();
  return absl::ResourceExhaustedError("the host is at a limit on memory or threads");
}

}  // namespace cutover

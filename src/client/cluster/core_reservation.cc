#include "cluster/core_reservation.h"

#include <algorithm>

#include "base/units.h"
#include "system/interrupt_counts.h"

namespace cutover {
namespace {

// For etcd, handshakes and the launcher.
constexpr size_t kBaseCoreCount = 4;
// At one end of an encrypted copy, on a slow core.
constexpr uint64_t kCopyBytesPerCoreSecond = kGiB;

}  // namespace

bool HasCoresForLoops(size_t host_count, uint64_t bytes_per_second, size_t core_count) {
  if (host_count == 1) return core_count >= kMinCoresForPinnedLoop;
  // A copy with no limit would use every core. Stalls come first, so it gets half.
  size_t shared_count = std::max(core_count / 2, kBaseCoreCount);
  if (bytes_per_second != 0) {
    const size_t copy_count = (host_count * bytes_per_second / kCopyBytesPerCoreSecond) + 1;
    shared_count = std::min(shared_count, kBaseCoreCount + copy_count);
  }
  return host_count + shared_count <= core_count;
}

CoreReservation::CoreReservation(size_t host_count, uint64_t bytes_per_second) {
  if (!HasCoresForLoops(host_count, bytes_per_second, allowed_.ListCores().size())) return;
  loop_cores_ = SelectLeastInterruptedCores(allowed_, host_count, ReadInterruptCounts());
  (allowed_ - CoreSet(loop_cores_)).ApplyToProcess();
}

void CoreReservation::AssignCores(ClusterSpec& spec) const {
  for (HostSpec& host : spec.hosts) host.config.loop_cores = loop_cores_;
}

}  // namespace cutover

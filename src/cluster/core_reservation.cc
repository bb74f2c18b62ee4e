#include "cluster/core_reservation.h"

#include <algorithm>

#include "base/units.h"

namespace cutover {
namespace {

// For etcd, handshakes and the launcher.
constexpr size_t kBaseCoreCount = 4;
// At one end of an encrypted copy, on a slow core.
constexpr uint64_t kCopyBytesPerCoreSecond = kGiB;

}  // namespace

std::vector<uint32_t> PlanLoopCores(size_t host_count, uint64_t bytes_per_second,
                                    const CoreSet& allowed) {
  const std::vector<uint32_t> cores = allowed.ListCores();
  // A copy with no limit would use every core. Stalls come first, so it gets half.
  size_t shared_count = std::max(cores.size() / 2, kBaseCoreCount);
  if (bytes_per_second != 0) {
    const size_t copy_count = (host_count * bytes_per_second / kCopyBytesPerCoreSecond) + 1;
    shared_count = std::min(shared_count, kBaseCoreCount + copy_count);
  }
  if (host_count + shared_count > cores.size()) return {};
  return {cores.end() - static_cast<ptrdiff_t>(host_count), cores.end()};
}

CoreReservation::CoreReservation(size_t host_count, uint64_t bytes_per_second)
    : loop_cores_(PlanLoopCores(host_count, bytes_per_second, allowed_)) {
  (allowed_ - CoreSet(loop_cores_)).ApplyToProcess();
}

void CoreReservation::AssignCores(ClusterSpec& spec) const {
  for (HostSpec& host : spec.hosts) host.config.loop_cores = loop_cores_;
}

}  // namespace cutover

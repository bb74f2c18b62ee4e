#include "drain/agent/capacity_monitor.h"

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace cutover {
namespace {

constexpr Duration kMeasurementInterval = 5s;
// A smaller change is ignored, since each one is written to the directory.
constexpr uint64_t kMinChangeBytes = 4 * kMiB;
constexpr uint64_t kMinChangeDivisor = 256;

}  // namespace

CapacityMonitor::CapacityMonitor(TimerQueue& timers, const LocalVms& vms, uint64_t configured_bytes,
                                 MeasureFunction measure,
                                 std::vector<LimitFunction> limit_functions,
                                 std::function<void()> on_change)
    : vms_(vms),
      configured_bytes_(configured_bytes),
      measure_(std::move(measure)),
      capacity_bytes_(configured_bytes),
      limit_functions_(std::move(limit_functions)),
      timer_(timers, [this, on_change = std::move(on_change)] {
        if (Update()) on_change();
      }) {
  std::erase(limit_functions_, nullptr);
  if (measure_ || !limit_functions_.empty()) Update();
}

bool CapacityMonitor::Update() {
  timer_.StartAfter(kMeasurementInterval);
  const bool has_capacity_changed = measure_ && UpdateCapacity();
  return UpdateLimits() || has_capacity_changed;
}

bool CapacityMonitor::UpdateLimits() {
  std::vector<uint64_t> limits;
  limits.reserve(limit_functions_.size());
  for (const LimitFunction& get_limit : limit_functions_) limits.push_back(get_limit());
  return std::exchange(limits_, limits) != limits;
}

bool CapacityMonitor::UpdateCapacity() {
  const uint64_t used_bytes = std::min(vms_.GetUsedBytes(), configured_bytes_);
  const absl::StatusOr<uint64_t> admissible_bytes = measure_(configured_bytes_ - used_bytes);
  if (!admissible_bytes.ok()) return false;
  const uint64_t measured_bytes = used_bytes + *admissible_bytes;
  const uint64_t change_bytes =
      std::max(measured_bytes, capacity_bytes_) - std::min(measured_bytes, capacity_bytes_);
  if (change_bytes < std::max(kMinChangeBytes, measured_bytes / kMinChangeDivisor)) return false;
  capacity_bytes_ = measured_bytes;
  return true;
}

}  // namespace cutover

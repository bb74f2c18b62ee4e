#include "drain/agent/foreign_attempt_monitor.h"

#include <algorithm>

namespace cutover {
namespace {

// An attempt may take this long, and this many times one copy of its VM at 10 Gbit/s.
constexpr Duration kBaseTimeout = 20s;
constexpr double kMaxCopyCount = 4;
// Lets the bottleneck be measured, and a short copy end.
constexpr Duration kMinTimeout = 1s;

bool IsArriving(const LocalVm& vm) { return !vm.source.empty() && !vm.is_ready; }

// If the source is the limit, the drain's own attempt would be no faster.
bool IsSlowedByDestination(const LocalVm& vm) {
  return vm.residency == Residency::kOutgoing &&
         (vm.bottleneck == v1::BOTTLENECK_DESTINATION || vm.bottleneck == v1::BOTTLENECK_PATH);
}

}  // namespace

bool ForeignAttemptMonitor::IsOverdue(const LocalVm& vm, TimePoint start_time,
                                      const v1::DrainSettings& settings) const {
  const Duration age = environment_.timers.Now() - start_time;
  const Duration copy_time =
      FromSeconds(GetTransferSeconds(vm.spec->memory_bytes(), /*bandwidth_bytes_per_second=*/0));
  const bool has_half_passed =
      settings.deadline_unix_ms() != 0 &&
      settings.deadline_unix_ms() - environment_.get_unix_ms() <= age / 1ms;
  const Duration timeout = FromSeconds(kMaxCopyCount * ToSeconds(copy_time));
  if (!settings.urgent() && !has_half_passed) return age >= kBaseTimeout + timeout;
  // A VM that arrives must still leave, whereas one that leaves has made progress.
  return age >= kMinTimeout + (IsArriving(vm) ? Duration::zero() : timeout);
}

bool ForeignAttemptMonitor::EndOverdueAttempts(const std::vector<LocalVm>& vms,
                                               const Evacuator& evacuator,
                                               const v1::DrainSettings& settings) {
  const auto earlier_times = std::exchange(start_times_, {});
  if (!evacuator.IsRunning()) return false;
  std::vector<VmId> overdue_departures;
  // One for each arrival.
  std::vector<bool> are_overdue;
  for (const LocalVm& vm : vms) {
    const VmId id{vm.spec->id()};
    if (!IsArriving(vm) && (vm.residency != Residency::kOutgoing || evacuator.HasAttempt(id)))
      continue;
    const std::pair key(vm.spec->id(), vm.epoch);
    const auto earlier = earlier_times.find(key);
    start_times_[key] =
        earlier == earlier_times.end() ? environment_.timers.Now() : earlier->second;
    const bool is_overdue = IsOverdue(vm, start_times_[key], settings);
    if (IsArriving(vm)) are_overdue.push_back(is_overdue);
    if (is_overdue && IsSlowedByDestination(vm)) overdue_departures.push_back(id);
  }
  for (const VmId id : overdue_departures) vms_.CancelMigration(id);
  const bool rejects_arrivals = !are_overdue.empty() && std::ranges::count(are_overdue, false) == 0;
  if (rejects_arrivals)
    vms_.RejectIncomingCopies(
        "the destination is being drained, and the copy is too slow for that");
  return rejects_arrivals || !overdue_departures.empty();
}

}  // namespace cutover

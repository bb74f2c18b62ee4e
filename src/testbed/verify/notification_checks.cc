#include "verify/notification_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "verify/healthy_latency.h"

namespace cutover {
namespace {

// A ring request waits for a read and a write in progress, its kick, a read, the response's write,
// a second read and the notification. A rebind may precede them.
constexpr int64_t kMaxCallsPerInterval = 8;

std::pair<VmIndex, VmIndex> GetVmPair(const SlowOperations& operations) {
  return std::minmax(operations.sender, operations.target);
}

bool HaveOverlap(const SlowOperations& first, const SlowOperations& second) {
  return first.latest_start <= second.earliest_end && second.latest_start <= first.earliest_end;
}

Violation MakeViolation(std::string_view detail, uint64_t count) {
  Violation violation{.kind = ViolationKind::kLostNotification, .count = count};
  violation.detail_length = detail.copy(violation.detail.data(), violation.detail.size());
  return violation;
}

// A lost sender's last notifications may arrive with no acknowledgment, and a count may saturate.
bool MayExceedAcknowledgments(const ReportInput& input, const NotifyCount& taken) {
  const std::vector<VmIndex> senders = taken.sender == NotifyCount::kAnySender
                                           ? input.topology.ListPeers(taken.target)
                                           : std::vector{taken.sender};
  return taken.count >= UINT32_MAX || !std::ranges::all_of(senders, [&](VmIndex sender) {
           return input.record.HasEveryResult(sender);
         });
}

}  // namespace

std::vector<Violation> CompareNotificationCounts(const ReportInput& input) {
  std::vector<Violation> violations;
  const auto& acknowledged_counts = input.records.acknowledged_notify_counts;
  for (const NotifyCount& taken : input.records.taken_notifications) {
    const auto entry = acknowledged_counts.find({taken.sender, taken.target});
    const uint64_t acknowledged_count = entry == acknowledged_counts.end() ? 0 : entry->second;
    if (taken.count == acknowledged_count ||
        (taken.count > acknowledged_count && MayExceedAcknowledgments(input, taken)))
      continue;
    violations.push_back(MakeViolation(
        fmt::format("{}: it took {} notifications from {}, but {} were acknowledged",
                    input.topology.GetVmName(taken.target), taken.count,
                    taken.sender == NotifyCount::kAnySender
                        ? "its peers"
                        : input.topology.GetVmName(taken.sender),
                    acknowledged_count),
        std::max(acknowledged_count, taken.count) - std::min(acknowledged_count, taken.count)));
  }
  return violations;
}

std::vector<Violation> FindHungChannels(const ReportInput& input, int64_t max_healthy_latency) {
  const std::vector<SlowOperations> intervals = ListNonExemptOperations(
      input.records.slow_intervals, input.record, input.facts.faults, input.histories);
  std::map<std::pair<VmIndex, VmIndex>, std::vector<SlowOperations>> calls_by_pair;
  for (const SlowOperations& interval : intervals) calls_by_pair[GetVmPair(interval)];
  for (SlowOperations calls : input.records.slow_operations) {
    const auto entry = calls_by_pair.find(GetVmPair(calls));
    // From here on, the latest time at which one of the calls can have ended.
    calls.earliest_end = calls.latest_start + calls.max_latency;
    if (entry != calls_by_pair.end()) entry->second.push_back(calls);
  }
  std::vector<Violation> violations;
  for (const SlowOperations& interval : intervals) {
    int64_t call_latency = max_healthy_latency;
    for (const SlowOperations& calls : calls_by_pair[GetVmPair(interval)]) {
      if (HaveOverlap(calls, interval)) call_latency = std::max(call_latency, calls.max_latency);
    }
    if (interval.max_latency <= kMinSlowInterval.count() + (kMaxCallsPerInterval * call_latency))
      continue;
    violations.push_back(MakeViolation(
        fmt::format("{}: a channel from {} hung for {:.0f} ms until {:.3f} s, and no call took "
                    "over {:.1f} ms",
                    input.topology.GetVmName(interval.target),
                    input.topology.GetVmName(interval.sender), ToMilliseconds(interval.max_latency),
                    input.GetStepSeconds(input.records.totals.origin + interval.earliest_end),
                    ToMilliseconds(call_latency)),
        1));
  }
  return violations;
}

}  // namespace cutover

#include "verify/healthy_latency.h"

#include <algorithm>

namespace cutover {
namespace {

struct Interval {
  int64_t begin = INT64_MIN;
  int64_t end = INT64_MAX;

  bool IsEmpty() const { return begin > end; }

  Interval Intersect(const Interval& other) const {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }
};

struct Ownership {
  HostIndex host = 0;
  Interval interval;
  bool was_handed_over = false;
};

std::vector<Ownership> ListOwners(HostIndex start_host, const VmHistory& history) {
  std::vector<Ownership> owners = {{.host = start_host}};
  for (const AttemptHistory& attempt : history.attempts) {
    const std::optional<int64_t> handoff_time = attempt.GetHandoffTime();
    if (!handoff_time) continue;
    owners.back().interval.end = *handoff_time;
    owners.back().was_handed_over = true;
    owners.push_back({attempt.key.destination, {.begin = *handoff_time}});
    if (!attempt.source_restart_time) continue;
    owners.back().interval.end = *attempt.source_restart_time;
    owners.push_back({attempt.key.source, {.begin = *attempt.source_restart_time}});
  }
  return owners;
}

Interval GetInterval(const FaultFact& fault) {
  return {fault.start.time_since_epoch().count(), fault.end.time_since_epoch().count()};
}

bool IsOwnerFaulted(const Ownership& owner, const FaultFact& fault, const Interval& operation) {
  if (fault.host != owner.host || fault.remote_host) return false;
  Interval faulted = GetInterval(fault).Intersect(owner.interval);
  if (faulted.IsEmpty()) return false;
  if (fault.action == FaultAction::kKill) {
    // A killed owner that still handed the VM over was killed after READY.
    if (owner.was_handed_over) return false;
    // The incarnation that owns the VM stays dead when its host restarts.
    faulted.end = owner.interval.end;
  }
  return !faulted.Intersect(operation).IsEmpty();
}

bool IsLinkFaulted(const Ownership& first, const Ownership& second, const FaultFact& fault,
                   const Interval& operation) {
  const bool is_their_link = (fault.host == first.host && fault.remote_host == second.host) ||
                             (fault.host == second.host && fault.remote_host == first.host);
  return is_their_link && !GetInterval(fault)
                               .Intersect(operation)
                               .Intersect(first.interval)
                               .Intersect(second.interval)
                               .IsEmpty();
}

bool IsExempt(const std::vector<Ownership>& senders, const std::vector<Ownership>& targets,
              const FaultFact& fault, const Interval& operation) {
  for (const Ownership& sender : senders) {
    for (const Ownership& target : targets) {
      if (IsOwnerFaulted(sender, fault, operation) || IsOwnerFaulted(target, fault, operation) ||
          IsLinkFaulted(sender, target, fault, operation)) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

std::vector<SlowOperations> ListNonExemptOperations(const std::vector<SlowOperations>& groups,
                                                    const RunRecord& record,
                                                    const std::vector<FaultFact>& faults,
                                                    const std::vector<VmHistory>& histories) {
  std::vector<std::vector<Ownership>> owners;
  for (VmIndex vm = 0; vm < histories.size(); ++vm) {
    owners.push_back(ListOwners(record.GetTopology().GetStartHost(vm), histories[vm]));
  }
  const int64_t origin = record.GetRecords().totals.origin;
  std::vector<SlowOperations> non_exempt;
  for (const SlowOperations& group : groups) {
    const Interval operation{origin + group.latest_start, origin + group.earliest_end};
    if (std::ranges::none_of(faults, [&](const FaultFact& fault) {
          return IsExempt(owners.at(group.sender), owners.at(group.target), fault, operation);
        })) {
      non_exempt.push_back(group);
    }
  }
  return non_exempt;
}

}  // namespace cutover

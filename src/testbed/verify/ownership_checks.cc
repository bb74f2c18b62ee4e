#include "verify/ownership_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace cutover {
namespace {

bool WasGateOpened(const VmHistory& history, Epoch epoch) {
  return std::ranges::any_of(history.attempts, [&](const AttemptHistory& attempt) {
    return attempt.key.epoch == epoch && attempt.GetTime(MigrationPhase::kGateOpened);
  });
}

// The last step that no later execution may repeat.
uint64_t GetLastFinalStep(const VmHistory& history, const Sourced<Execution>& execution) {
  return execution.did_host_survive || WasGateOpened(history, execution.record.epoch)
             ? execution.record.last_step
             : execution.record.last_ungated_step;
}

std::optional<std::string> FindRepeatedStep(const Topology& topology, const VmHistory& history) {
  const Execution* latest = nullptr;
  uint64_t last_final_step = 0;
  for (const Sourced<Execution>& execution : history.executions) {
    const Execution& current = execution.record;
    if (latest != nullptr && current.first_step <= last_final_step) {
      return fmt::format("{} ran it to step {} at epoch {}, and {} from step {} at epoch {}",
                         topology.GetHosts()[latest->host].name, last_final_step, latest->epoch,
                         topology.GetHosts()[current.host].name, current.first_step, current.epoch);
    }
    if (const uint64_t step = GetLastFinalStep(history, execution); step > last_final_step) {
      last_final_step = step;
      latest = &current;
    }
  }
  return std::nullopt;
}

// An idle program takes no steps, but its vCPU is started all the same.
std::optional<std::string> FindSecondStart(const Topology& topology, const VmHistory& history) {
  const auto& hosts = topology.GetHosts();
  std::map<Epoch, HostIndex> hosts_by_epoch;
  for (const auto& [event, did_host_survive] : history.vcpu_events) {
    const HostIndex other = hosts_by_epoch.emplace(event.epoch, event.host).first->second;
    if (other == event.host) continue;
    return fmt::format("{} and {} both ran it at epoch {}", hosts[other].name,
                       hosts[event.host].name, event.epoch);
  }
  for (const AttemptHistory& attempt : history.attempts) {
    if (attempt.source_restart_time && attempt.destination_start_time &&
        (attempt.did_destination_survive || attempt.GetTime(MigrationPhase::kGateOpened))) {
      return fmt::format("{} resumed it although {} ran it at epoch {}",
                         hosts[attempt.key.source].name, hosts[attempt.key.destination].name,
                         attempt.key.epoch);
    }
  }
  return std::nullopt;
}

// Whether the side of an attempt that did not run the VM last could have resumed it.
bool HasSpareCopy(const AttemptHistory& attempt) {
  if (attempt.source_restart_time) return false;
  if (attempt.destination_start_time) {
    return attempt.did_source_survive && !attempt.HasOutcome(v1::MIGRATION_OUTCOME_COMPLETED);
  }
  return attempt.did_destination_survive;
}

bool WasKilled(const RunFacts& facts, HostIndex host, int64_t since) {
  return std::ranges::any_of(facts.faults, [&](const FaultFact& fault) {
    return fault.action == FaultAction::kKill && fault.host == host &&
           fault.end.time_since_epoch().count() >= since;
  });
}

}  // namespace

std::optional<std::string> FindDualExecution(const Topology& topology, const VmHistory& history) {
  if (history.final_hosts.size() > 1) {
    return fmt::format("it ended on both {} and {}",
                       topology.GetHosts()[history.final_hosts[0]].name,
                       topology.GetHosts()[history.final_hosts[1]].name);
  }
  if (auto detail = FindRepeatedStep(topology, history)) return detail;
  return FindSecondStart(topology, history);
}

VmOutcome GetVmOutcome(const RunRecord& record, const RunFacts& facts, VmIndex vm,
                       const VmHistory& history) {
  if (!history.final_hosts.empty()) return VmOutcome::kRunning;
  Sourced<VcpuEvent> last_start{{.host = record.GetTopology().GetStartHost(vm)}};
  for (const Sourced<VcpuEvent>& event : history.vcpu_events) {
    if (event.record.is_start != 0 && event.record.epoch >= last_start.record.epoch) {
      last_start = event;
    }
  }
  HostIndex holder = last_start.record.host;
  bool has_live_copy = last_start.did_host_survive;
  for (const AttemptHistory& attempt : history.attempts) {
    if (attempt.key.epoch < last_start.record.epoch) continue;
    if (attempt.HasOutcome(v1::MIGRATION_OUTCOME_COMPLETED) && !attempt.destination_start_time &&
        record.GetRecords().is_ledger_missing[attempt.key.destination]) {
      holder = attempt.key.destination;
      has_live_copy = false;
      continue;
    }
    // A destination holds the whole state once it has sent READY, and keeps it unless told to
    // abort.
    const bool is_destination_ready =
        attempt.GetTime(MigrationPhase::kReady) && !attempt.destination_start_time &&
        !attempt.end && !WasKilled(facts, attempt.key.destination, attempt.start_time);
    has_live_copy = has_live_copy || is_destination_ready || HasSpareCopy(attempt);
  }
  if (has_live_copy) return VmOutcome::kLostWithLiveCopy;
  return WasKilled(facts, holder, 0) ? VmOutcome::kLost : VmOutcome::kLostUnexplained;
}

}  // namespace cutover

#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "migration/migration_observer.h"
#include "verify/run_record.h"

// What happened to each VM, rebuilt from the events in the ledgers. Times are in nanoseconds on the
// hosts' common clock.

namespace cutover {

struct AttemptHistory {
  AttemptKey key;
  int64_t start_time = 0;
  // The last time of each phase.
  std::array<std::optional<int64_t>, static_cast<size_t>(MigrationPhase::kGateOpened) + 1> phases;
  // Absent if the source died first.
  std::optional<AttemptEnd> end;
  bool did_source_survive = false;

  // When the vCPU started on the destination, and on the source again after the cut.
  std::optional<int64_t> destination_start_time;
  std::optional<int64_t> source_restart_time;
  // Whether the incarnation that last reported a phase of the destination survived.
  bool did_destination_survive = false;
  // A pause ends when the vCPU runs with an open gate. Absent if there was none, or it never ended.
  std::optional<int64_t> longest_pause;

  const std::optional<int64_t>& GetTime(MigrationPhase phase) const {
    return phases[static_cast<size_t>(phase)];
  }

  // When the VM ran again for good after the cut.
  std::optional<int64_t> GetResumeTime() const {
    return source_restart_time ? source_restart_time : destination_start_time;
  }

  // When the destination accepted ownership.
  std::optional<int64_t> GetHandoffTime() const;
  // If the source died, the last time at which anything was heard of the attempt.
  int64_t GetEndTime() const;
  bool HasOutcome(v1::MigrationOutcome outcome) const {
    return end && end->outcome == static_cast<uint64_t>(outcome);
  }
  bool HasCompleted() const {
    return end ? HasOutcome(v1::MIGRATION_OUTCOME_COMPLETED) : destination_start_time.has_value();
  }
};

struct VmHistory {
  // In order of time.
  std::vector<AttemptHistory> attempts;
  std::vector<Sourced<VcpuEvent>> vcpu_events;
  // In order of epoch, and then of step.
  std::vector<Sourced<Execution>> executions;
  // The hosts on which a checker found the VM at the end.
  std::vector<HostIndex> final_hosts;
};

// Indexed by VM.
std::vector<VmHistory> BuildHistories(const RunRecord& record);

}  // namespace cutover

#include "verify/vm_history.h"

#include <algorithm>
#include <ranges>
#include <tuple>

namespace cutover {
namespace {

bool IsDestinationPhase(MigrationPhase phase) { return phase >= MigrationPhase::kCommitted; }

// A refused attempt reserves no epoch, so a later attempt may have the same key.
AttemptHistory* FindLatestAttempt(VmHistory& history, const AttemptKey& key, int64_t time) {
  for (auto attempt = history.attempts.rbegin(); attempt != history.attempts.rend(); ++attempt) {
    if (attempt->key == key && attempt->start_time <= time) return &*attempt;
  }
  return nullptr;
}

void AddPhaseEvents(std::vector<Sourced<PhaseEvent>> events, std::vector<VmHistory>& histories) {
  // The source's events go first, whatever the error of a destination's clock.
  std::ranges::stable_sort(events, {}, [](const Sourced<PhaseEvent>& event) {
    return std::pair(IsDestinationPhase(static_cast<MigrationPhase>(event.record.phase)),
                     event.record.time);
  });
  for (const auto& [event, did_host_survive] : events) {
    VmHistory& history = histories.at(event.attempt.vm);
    const auto phase = static_cast<MigrationPhase>(event.phase);
    AttemptHistory* attempt = FindLatestAttempt(history, event.attempt, INT64_MAX);
    if (attempt == nullptr || phase == MigrationPhase::kStarted) {
      attempt = &history.attempts.emplace_back(
          AttemptHistory{.key = event.attempt, .start_time = event.time});
    }
    attempt->phases.at(event.phase) = event.time;
    (IsDestinationPhase(phase) ? attempt->did_destination_survive : attempt->did_source_survive) =
        did_host_survive;
  }
}

void AddAttemptEnd(const AttemptEnd& end, VmHistory& history) {
  // The first that has not ended, since the next attempt may start at the same instant.
  const auto attempt = std::ranges::find_if(history.attempts, [&](const AttemptHistory& candidate) {
    return candidate.key == end.attempt && !candidate.end && candidate.start_time <= end.time;
  });
  if (attempt != history.attempts.end()) {
    attempt->end = end;
  } else {
    history.attempts.push_back({.key = end.attempt, .start_time = end.time, .end = end});
  }
}

// Matches by epoch: the vCPU stops below the attempt's epoch, and starts at it on the destination
// or just above it on the source.
void MeasurePauses(const std::vector<Sourced<VcpuEvent>>& events, AttemptHistory& attempt) {
  const std::optional<int64_t> cut_time = attempt.GetTime(MigrationPhase::kCut);
  std::optional<int64_t> stop_time;
  const auto end_pause = [&](int64_t time) {
    attempt.longest_pause = std::max(attempt.longest_pause.value_or(0), time - *stop_time);
    stop_time.reset();
  };
  for (const auto& [event, did_host_survive] : events) {
    if (event.epoch == attempt.key.epoch && event.host == attempt.key.destination &&
        event.is_start != 0 && !attempt.destination_start_time) {
      attempt.destination_start_time = event.time;
      attempt.did_destination_survive = did_host_survive;
    }
    if (event.host != attempt.key.source || event.time < attempt.start_time ||
        event.epoch > attempt.key.epoch + 1 || attempt.source_restart_time) {
      continue;
    }
    if (event.is_start == 0) {
      if (event.epoch < attempt.key.epoch) stop_time = event.time;
    } else if (stop_time) {
      end_pause(event.time);
      if (cut_time && event.epoch > attempt.key.epoch) attempt.source_restart_time = event.time;
    }
  }
  const std::optional<int64_t> gate_time = attempt.GetTime(MigrationPhase::kGateOpened);
  if (stop_time && gate_time) end_pause(*gate_time);
}

}  // namespace

std::optional<int64_t> AttemptHistory::GetHandoffTime() const {
  std::optional<int64_t> earliest = destination_start_time;
  for (const MigrationPhase phase :
       {MigrationPhase::kReleaseSent, MigrationPhase::kCommitted, MigrationPhase::kReleased}) {
    if (const auto& time = GetTime(phase)) earliest = std::min(earliest.value_or(*time), *time);
  }
  return earliest;
}

int64_t AttemptHistory::GetEndTime() const {
  if (end) return end->time;
  int64_t latest = start_time;
  for (const std::optional<int64_t>& time : phases) latest = std::max(latest, time.value_or(0));
  return latest;
}

std::vector<VmHistory> BuildHistories(const RunRecord& record) {
  const MergedRecords& records = record.GetRecords();
  std::vector<VmHistory> histories(record.GetTopology().GetVmCount());
  AddPhaseEvents(records.phase_events, histories);
  for (const AttemptEnd& end : records.attempt_ends)
    AddAttemptEnd(end, histories.at(end.attempt.vm));
  for (const auto& event : records.vcpu_events) {
    histories.at(event.record.vm).vcpu_events.push_back(event);
  }
  for (const auto& execution : records.executions) {
    histories.at(execution.record.vm).executions.push_back(execution);
  }
  for (const CheckedVm& checked : records.checked_vms) {
    histories.at(checked.vm).final_hosts.push_back(checked.host);
  }
  for (VmHistory& history : histories) {
    std::ranges::stable_sort(history.attempts, {}, &AttemptHistory::start_time);
    std::ranges::stable_sort(history.vcpu_events, {},
                             [](const auto& event) { return event.record.time; });
    std::ranges::stable_sort(history.executions, {}, [](const auto& execution) {
      return std::pair(execution.record.epoch, execution.record.first_step);
    });
    for (AttemptHistory& attempt : history.attempts) {
      if (attempt.GetTime(MigrationPhase::kPaused) || attempt.GetHandoffTime()) {
        MeasurePauses(history.vcpu_events, attempt);
      }
    }
  }
  return histories;
}

}  // namespace cutover

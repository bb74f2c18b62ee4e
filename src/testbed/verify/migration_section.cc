#include <algorithm>
#include <utility>

#include "verify/report_sections.h"

namespace cutover {
namespace {

// How long after a VM runs again its switchover is measured.
constexpr Duration kStallTail = 100ms;

double GetStallMilliseconds(const ReportInput& input, VmIndex vm, int64_t cut_time,
                            int64_t resume_time) {
  const int64_t tick = kTickDuration.count();
  int64_t longest = 0;
  for (const LatencyPoint& point : input.records.stall_points[vm]) {
    const int64_t latency = int64_t{point.latency_us} * 1000;
    const int64_t end_time = input.records.totals.origin + (point.end_tick * tick);
    if (end_time >= cut_time && end_time - tick - latency <= resume_time + kStallTail.count()) {
      longest = std::max(longest, latency);
    }
  }
  return ToMilliseconds(longest);
}

std::string_view GetOutcomeName(const AttemptHistory& attempt, const VmHistory& history) {
  if (attempt.HasOutcome(v1::MIGRATION_OUTCOME_REFUSED)) return "refused";
  if (attempt.HasOutcome(v1::MIGRATION_OUTCOME_RECLAIMED)) return "reclaimed";
  if (attempt.HasOutcome(v1::MIGRATION_OUTCOME_ABORTED)) return "aborted";
  if (attempt.HasCompleted()) return "completed";
  return history.final_hosts.empty() ? "lost" : "aborted";
}

void SetPhaseTimes(const AttemptHistory& attempt, MigrationTimeline& timeline) {
  const std::optional<int64_t> resume_time = attempt.GetResumeTime();
  const std::optional<int64_t> gate_time = attempt.GetTime(MigrationPhase::kGateOpened);
  const std::array<std::pair<double*, std::optional<int64_t>>, 5> phase_ends = {{
      {&timeline.precopy_ms, attempt.GetTime(MigrationPhase::kPrepared)},
      {&timeline.prepared_ms, attempt.GetTime(MigrationPhase::kPaused)},
      {&timeline.paused_ms, attempt.GetTime(MigrationPhase::kCut)},
      {&timeline.handoff_ms, resume_time},
      {&timeline.gated_ms, gate_time ? gate_time : resume_time},
  }};
  int64_t begin = attempt.start_time;
  for (const auto& [milliseconds, end_time] : phase_ends) {
    const int64_t end = std::max(begin, end_time.value_or(attempt.GetEndTime()));
    *milliseconds = ToMilliseconds(end - begin);
    if (!end_time) break;
    begin = end;
  }
}

// Stores count in the execution that the attempt started from.
double GetProgressRatio(const AttemptHistory& attempt, const VmHistory& history) {
  const Execution* source = nullptr;
  for (const auto& [execution, did_host_survive] : history.executions) {
    if (execution.epoch < attempt.key.epoch) source = &execution;
  }
  if (source == nullptr || source->due_store_count == 0 ||
      !attempt.GetTime(MigrationPhase::kPrecopy)) {
    return 1;
  }
  return static_cast<double>(source->done_store_count) /
         static_cast<double>(source->due_store_count);
}

MigrationTimeline BuildTimeline(const ReportInput& input, const AttemptHistory& attempt) {
  const VmIndex vm = attempt.key.vm;
  const VmHistory& history = input.histories[vm];
  MigrationTimeline timeline{
      .vm = input.topology.GetVmName(vm),
      .source = input.topology.GetHosts().at(attempt.key.source).name,
      .destination = input.topology.GetHosts().at(attempt.key.destination).name,
      .outcome = std::string(GetOutcomeName(attempt, history)),
      .start_seconds = input.GetStepSeconds(attempt.start_time),
      .progress_ratio = GetProgressRatio(attempt, history)};
  SetPhaseTimes(attempt, timeline);
  const std::optional<int64_t> cut_time = attempt.GetTime(MigrationPhase::kCut);
  if (const std::optional<int64_t> resume_time = attempt.GetResumeTime(); cut_time && resume_time) {
    timeline.was_cut = true;
    timeline.stall_ms = GetStallMilliseconds(input, vm, *cut_time, *resume_time);
  }
  const auto throttle =
      static_cast<int64_t>(attempt.end ? attempt.end->longest_throttle_us * 1000 : 0);
  timeline.blackout_ms = ToMilliseconds(std::max(attempt.longest_pause.value_or(0), throttle));
  return timeline;
}

// The most attempts that were between `first_phase` and their end at one time.
uint64_t GetMaxConcurrency(const std::vector<VmHistory>& histories, MigrationPhase first_phase) {
  std::vector<std::pair<int64_t, int>> changes;
  for (const VmHistory& history : histories) {
    for (const AttemptHistory& attempt : history.attempts) {
      const std::optional<int64_t> start_time = attempt.GetTime(first_phase);
      if (!start_time) continue;
      changes.emplace_back(*start_time, 1);
      changes.emplace_back(attempt.GetEndTime(), -1);
    }
  }
  std::ranges::sort(changes);
  int64_t count = 0;
  int64_t max_count = 0;
  for (const auto& [time, change] : changes) max_count = std::max(max_count, count += change);
  return max_count;
}

double GetOverallProgress(const MergedRecords& records) {
  uint64_t due_count = 0;
  uint64_t done_count = 0;
  for (const auto& [execution, did_host_survive] : records.executions) {
    due_count += execution.due_store_count;
    done_count += execution.done_store_count;
  }
  return due_count == 0 ? 1 : static_cast<double>(done_count) / static_cast<double>(due_count);
}

void CountOutcome(std::string_view outcome, MigrationCounts& counts) {
  if (outcome == "completed") {
    ++counts.completed;
  } else if (outcome == "refused") {
    ++counts.refused;
  } else if (outcome == "reclaimed") {
    ++counts.reclaimed;
  } else {
    ++counts.aborted;
  }
}

}  // namespace

void AddMigrationSection(const ReportInput& input, Report& report) {
  std::vector<double> stalls_ms;
  std::vector<double> blackouts_ms;
  uint64_t moved_vm_count = 0;
  for (VmIndex vm = 0; vm < input.histories.size(); ++vm) {
    const uint64_t earlier_completed_count = report.migrations.completed;
    for (const AttemptHistory& attempt : input.histories[vm].attempts) {
      const MigrationTimeline& timeline =
          report.timelines.emplace_back(BuildTimeline(input, attempt));
      CountOutcome(timeline.outcome, report.migrations);
      if (timeline.was_cut) stalls_ms.push_back(timeline.stall_ms);
      if (attempt.longest_pause || timeline.blackout_ms > 0) {
        blackouts_ms.push_back(timeline.blackout_ms);
      }
      if (attempt.end) report.transfer.wire_bytes += attempt.end->wire_bytes;
    }
    if (report.migrations.completed > earlier_completed_count) {
      ++moved_vm_count;
      report.transfer.guest_bytes += input.topology.GetResidentBytes(vm);
    }
  }
  report.switchover_stall_ms = SummarizeMilliseconds(std::move(stalls_ms));
  report.blackout_ms = SummarizeMilliseconds(std::move(blackouts_ms));
  report.guest_progress_ratio = GetOverallProgress(input.records);
  report.migrations.moves_per_vm = DivideOrZero(static_cast<double>(report.migrations.completed),
                                                static_cast<double>(moved_vm_count));
  report.migrations.max_in_flight = GetMaxConcurrency(input.histories, MigrationPhase::kStarted);
  report.migrations.max_copying = GetMaxConcurrency(input.histories, MigrationPhase::kPrecopy);
  const double gib = static_cast<double>(report.transfer.guest_bytes) / kGiB;
  report.transfer.gib_per_second = DivideOrZero(gib, report.drain_seconds);
  report.transfer.cpu_seconds_per_gib = DivideOrZero(input.facts.steps_cpu_seconds, gib);
}

}  // namespace cutover

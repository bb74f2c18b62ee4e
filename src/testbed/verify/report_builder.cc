#include "verify/report_builder.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "verify/notification_checks.h"
#include "verify/ownership_checks.h"
#include "verify/report_sections.h"

namespace cutover {
namespace {

constexpr size_t kMaxDetailsPerKind = 3;

struct ViolationField {
  std::string_view name;
  uint64_t ViolationCounts::* count;
};

// In the order of ViolationKind.
constexpr std::array<ViolationField, 7> kViolationFields = {{
    {"lost notification", &ViolationCounts::lost_notifications},
    {"lost write", &ViolationCounts::lost_writes},
    {"channel state", &ViolationCounts::channel_state},
    {"dual execution", &ViolationCounts::dual_execution},
    {"memory mismatch", &ViolationCounts::memory_mismatch},
    {"ring error", &ViolationCounts::ring_errors},
    {"unresolved operation", &ViolationCounts::unresolved_operations},
}};

void AddViolations(const ReportInput& input, Report& report) {
  std::array<size_t, static_cast<size_t>(ViolationKind::kCount)> record_counts{};
  const auto add_violation = [&](ViolationKind kind, uint64_t count, std::string_view detail) {
    const bool is_listed = record_counts.at(static_cast<size_t>(kind))++ < kMaxDetailsPerKind;
    if (kind == ViolationKind::kBootError) {
      if (is_listed) report.errors.push_back(fmt::format("a VM could not connect: {}", detail));
      return;
    }
    const ViolationField& field = kViolationFields.at(static_cast<size_t>(kind));
    report.violations.*field.count += count;
    if (is_listed) report.violation_details.push_back(fmt::format("{}: {}", field.name, detail));
  };
  for (VmIndex vm = 0; vm < input.histories.size(); ++vm) {
    if (const auto detail = FindDualExecution(input.topology, input.histories[vm])) {
      add_violation(ViolationKind::kDualExecution, 1,
                    fmt::format("{}: {}", input.topology.GetVmName(vm), *detail));
    }
  }
  for (const Violation& violation : input.records.violations) {
    add_violation(violation.kind, violation.count, violation.GetDetail());
  }
}

void AddVmCounts(const ReportInput& input, const std::vector<VmOutcome>& outcomes, Report& report) {
  VmCounts& counts = report.vms;
  counts.total = outcomes.size();
  std::vector<bool> is_drained(input.topology.GetHosts().size());
  for (const HostIndex host : input.facts.drained_hosts) is_drained.at(host) = true;
  for (VmIndex vm = 0; vm < outcomes.size(); ++vm) {
    if (outcomes[vm] == VmOutcome::kRunning) {
      ++counts.running;
      if (is_drained.at(input.histories[vm].final_hosts.front())) ++counts.left_on_drained_hosts;
    } else if (outcomes[vm] != VmOutcome::kLostWithLiveCopy) {
      ++counts.lost;
      if (outcomes[vm] == VmOutcome::kLostUnexplained) ++counts.lost_unexplained;
    } else if (counts.lost_with_live_copy++ < kMaxDetailsPerKind) {
      report.violation_details.push_back(
          fmt::format("lost with a live copy: {}", input.topology.GetVmName(vm)));
    }
  }
}

void AddOperationCounts(const ReportInput& input, const std::vector<VmOutcome>& outcomes,
                        Report& report) {
  OperationCounts& counts = report.operations;
  for (const VmHistory& history : input.histories) {
    uint64_t scheduled_count = 0;
    uint64_t answered_count = 0;
    for (const auto& [execution, did_host_survive] : history.executions) {
      scheduled_count = std::max(scheduled_count, execution.scheduled_count);
      answered_count = std::max(answered_count, execution.answered_request_count);
    }
    counts.scheduled += scheduled_count;
    counts.ring_requests += answered_count;
  }
  counts.notifications = input.records.totals.notification_count;
  counts.grant_writes = input.records.totals.write_count;
  counts.rebinds = input.records.totals.rebind_count;
  counts.acknowledged =
      counts.notifications + counts.grant_writes + counts.ring_requests + counts.rebinds;

  size_t listed_count = 0;
  for (const Failure& failure : input.records.failures) {
    if (outcomes.at(failure.target) == VmOutcome::kLost) continue;
    counts.failed_unexplained += failure.count;
    if (listed_count++ >= kMaxDetailsPerKind) continue;
    report.violation_details.push_back(fmt::format(
        "failed operation: {} calls from {} to {}, the first with {}", failure.count,
        input.topology.GetVmName(failure.sender), input.topology.GetVmName(failure.target),
        GetResultName(static_cast<ResultCode>(failure.code))));
  }
  // What a lost VM had outstanding, or was asked, ends without an answer or an error.
  const uint64_t unanswered_count =
      counts.scheduled - std::min(counts.scheduled, counts.acknowledged);
  counts.failed = std::max(counts.failed_unexplained, report.vms.lost > 0 ? unanswered_count : 0);
}

// Several checks can find the same loss, so the one that finds most gives the count.
void AddLostNotifications(const std::vector<Violation>& violations, Report& report) {
  if (violations.empty()) return;
  uint64_t count = 0;
  for (const Violation& violation : violations) count += violation.count;
  report.violations.lost_notifications = std::max(report.violations.lost_notifications, count);
  report.violation_details.push_back(violations.front().GetDetail());
}

void AddHostSummary(const ReportInput& input, Report& report) {
  const RunFacts& facts = input.facts;
  report.hosts = {.count = input.topology.GetHosts().size(),
                  .cpu_seconds = facts.cpu_seconds,
                  .cpu_us_per_operation = DivideOrZero(
                      facts.warmup_cpu_seconds * 1e6,
                      static_cast<double>(input.records.totals.warmup_operation_count)),
                  .max_overhead_mib = static_cast<double>(facts.max_overhead_bytes) / kMiB};
}

}  // namespace

Report BuildReport(const RunRecord& record, const RunFacts& facts) {
  const ReportInput input{record, record.GetTopology(), record.GetRecords(), facts,
                          BuildHistories(record)};
  const Scenario& scenario = input.topology.GetScenario();
  Report report{.scenario = scenario.name, .seed = scenario.seed, .targets = scenario.targets};
  report.drain_seconds = ToSeconds(facts.steps_end - facts.steps_start);
  // Its VMs would count as lost, and all that their peers took from them as never sent.
  if (const uint32_t count = input.records.unreadable_ledger_count; count > 0) {
    report.errors.push_back(
        fmt::format("no promise was checked, because {} of the ledgers cannot be read", count));
    return report;
  }

  std::vector<VmOutcome> outcomes;
  for (VmIndex vm = 0; vm < input.histories.size(); ++vm) {
    outcomes.push_back(GetVmOutcome(record, facts, vm, input.histories[vm]));
  }
  AddViolations(input, report);
  AddVmCounts(input, outcomes, report);
  AddOperationCounts(input, outcomes, report);
  AddMigrationSection(input, report);
  AddDrainSection(input, report);
  AddLatencySection(input, report);
  AddLostNotifications(CompareNotificationCounts(input), report);
  AddLostNotifications(
      FindHungChannels(input, FromSeconds(report.healthy_latency_ms.max / 1e3).count()), report);
  AddHostSummary(input, report);
  for (const FaultFact& fault : facts.faults) {
    if (fault.description.empty()) continue;
    report.fault_intervals.push_back(
        {fault.description, ToSeconds(fault.start - facts.steps_start),
         ToSeconds(std::max(fault.start, std::min(fault.end, facts.end)) - facts.steps_start)});
  }
  const auto missing_count = std::ranges::count(input.records.is_ledger_missing, true);
  if (missing_count > 0) {
    report.notes.push_back(fmt::format(
        "the records of {} hosts are missing: their latencies are left out, and so are the bytes "
        "that their VMs wrote to peers",
        missing_count));
  }
  return report;
}

}  // namespace cutover

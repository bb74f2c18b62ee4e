#include "report/verdict.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/units.h"
#include "report/summary.h"

namespace cutover {
namespace {

bool IsWithinLatencyBound(const Report& report) {
  return report.healthy_latency_ms.max <= kMaxHealthyLatencyMs;
}

PromiseVerdict JudgeOwnership(const Report& report) {
  const ViolationCounts& violations = report.violations;
  const uint64_t needlessly_lost =
      std::max(report.vms.lost_with_live_copy, report.vms.lost_unexplained);
  return {"P4", "Each VM runs intact on one host",
          violations.dual_execution + violations.memory_mismatch + needlessly_lost == 0,
          fmt::format("{} ran twice, {} memory mismatches, {} lost with a live copy",
                      FormatCount(violations.dual_execution),
                      FormatCount(violations.memory_mismatch), FormatCount(needlessly_lost))};
}

PromiseVerdict JudgeLatency(const Report& report) {
  const uint64_t dropped =
      report.violations.unresolved_operations + report.operations.failed_unexplained;
  const bool has_exempt_waits = report.healthy_latency_ms.count < report.peer_latency_ms.count;
  return {"P5", "No send is dropped or waits over 200 ms",
          dropped == 0 && IsWithinLatencyBound(report),
          fmt::format("{} dropped, longest wait {} ms{}", FormatCount(dropped),
                      FormatFigure(report.healthy_latency_ms.max),
                      has_exempt_waits ? " between healthy owners" : "")};
}

}  // namespace

std::vector<PromiseVerdict> JudgePromises(const Report& report) {
  const ViolationCounts& violations = report.violations;
  const OperationCounts& operations = report.operations;
  return {
      {"P1", "No notification is lost", violations.lost_notifications == 0,
       fmt::format("{} lost of {}", FormatCount(violations.lost_notifications),
                   FormatCount(operations.notifications))},
      {"P2", "No write to a granted page is lost",
       violations.lost_writes + violations.ring_errors == 0,
       fmt::format("{} lost of {}, {} errors in {} ring requests",
                   FormatCount(violations.lost_writes), FormatCount(operations.grant_writes),
                   FormatCount(violations.ring_errors), FormatCount(operations.ring_requests))},
      {"P3", "A close or rebind applies exactly once", violations.channel_state == 0,
       fmt::format("{} wrong channels after {} rebinds", FormatCount(violations.channel_state),
                   FormatCount(operations.rebinds))},
      JudgeOwnership(report),
      JudgeLatency(report),
  };
}

std::vector<std::string> ListRunFailures(const Report& report) {
  std::vector<std::string> failures = report.errors;
  if (report.vms.left_on_drained_hosts > 0) {
    failures.push_back(fmt::format("VMs left on drained hosts: {}",
                                   FormatCount(report.vms.left_on_drained_hosts)));
  }
  if (report.steps.done < report.steps.planned) {
    failures.push_back(
        fmt::format("only {} of {} steps completed", report.steps.done, report.steps.planned));
  }
  if (report.faults.done < report.faults.planned) {
    failures.push_back(fmt::format("only {} of {} faults were injected", report.faults.done,
                                   report.faults.planned));
  }
  return failures;
}

int GetExitStatus(const Report& report) {
  const uint64_t wrong_result_count = report.violations.GetTotal() +
                                      report.vms.lost_with_live_copy + report.vms.lost_unexplained +
                                      report.operations.failed_unexplained;
  if (wrong_result_count > 0 || !ListRunFailures(report).empty()) return 1;
  return IsWithinLatencyBound(report) ? 0 : 3;
}

}  // namespace cutover

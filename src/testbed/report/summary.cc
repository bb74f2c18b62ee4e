#include "report/summary.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/units.h"
#include "report/verdict.h"

namespace cutover {
namespace {

constexpr size_t kWorstCount = 5;

double GetSeverity(const MigrationTimeline& timeline, Ranking ranking) {
  if (ranking == Ranking::kByStall) return timeline.stall_ms;
  return ranking == Ranking::kByBlackout ? timeline.blackout_ms : -timeline.progress_ratio;
}

TextRow DescribeMigrations(const Report& report) {
  const MigrationCounts& counts = report.migrations;
  return {"migrations",
          fmt::format("{} completed in {} s, up to {} in flight and {} copying; {} aborted, {} "
                      "refused, {} reclaimed",
                      FormatCount(counts.completed), FormatFigure(report.drain_seconds),
                      FormatCount(counts.max_in_flight), FormatCount(counts.max_copying),
                      FormatCount(counts.aborted), FormatCount(counts.refused),
                      FormatCount(counts.reclaimed))};
}

TextRow DescribeVms(const Report& report) {
  const VmCounts& vms = report.vms;
  return {"VMs",
          fmt::format("{} of {} running, {} lost, {} left on drained hosts; progress ratio {:.3f}",
                      FormatCount(vms.running), FormatCount(vms.total), FormatCount(vms.lost),
                      FormatCount(vms.left_on_drained_hosts), report.guest_progress_ratio)};
}

TextRow DescribePlacement(const Report& report) {
  return {
      "placement",
      fmt::format(
          "{} moves for each VM that moved; {:.1f}% of {} pairs of peers still share their host",
          FormatFigure(report.migrations.moves_per_vm), 100 * report.placement.colocated_pair_ratio,
          FormatCount(report.placement.colocated_pairs))};
}

TextRow DescribeTransfer(const TransferSummary& transfer) {
  return {"transfer", fmt::format("{} of guest memory, {} on the wire; {} GiB/s, {} CPU s/GiB",
                                  FormatSize(transfer.guest_bytes), FormatSize(transfer.wire_bytes),
                                  FormatFigure(transfer.gib_per_second),
                                  FormatFigure(transfer.cpu_seconds_per_gib))};
}

TextRow DescribeHosts(const HostSummary& hosts) {
  if (hosts.cpu_seconds == 0) return {"hosts", FormatCount(hosts.count)};
  return {"hosts", fmt::format("{}; {} CPU s, {} us per operation, at most {} MiB of overhead",
                               FormatCount(hosts.count), FormatFigure(hosts.cpu_seconds),
                               FormatFigure(hosts.cpu_us_per_operation),
                               FormatFigure(hosts.max_overhead_mib))};
}

TextRow DescribeWorstBackend(const WorstBackend& backend) {
  std::string text = fmt::format("{}: {} channels cut in 1 s", backend.name,
                                 FormatCount(backend.peak_channels_cut_per_second));
  if (backend.bystander_max_ms > 0) {
    text += fmt::format(
        "; bystander p99 {} ms (baseline {}), max {} ms", FormatFigure(backend.bystander_p99_ms),
        FormatFigure(backend.baseline_p99_ms), FormatFigure(backend.bystander_max_ms));
  }
  return {"worst backend", text};
}

}  // namespace

std::vector<const MigrationTimeline*> FindWorstMigrations(const Report& report, Ranking ranking) {
  std::vector<const MigrationTimeline*> worst;
  for (const MigrationTimeline& timeline : report.timelines) {
    if (timeline.was_cut || ranking != Ranking::kByStall) worst.push_back(&timeline);
  }
  std::ranges::stable_sort(worst, std::greater{}, [&](const MigrationTimeline* timeline) {
    return GetSeverity(*timeline, ranking);
  });
  worst.resize(std::min(worst.size(), kWorstCount));
  return worst;
}

std::vector<TextRow> BuildLatencyTable(const Report& report) {
  const std::array<std::pair<const char*, const Distribution*>, 10> distributions = {{
      {"switchover stall", &report.switchover_stall_ms},
      {"stall with no migration", &report.baseline_stall_ms},
      {"guest blackout", &report.blackout_ms},
      {"peer operations", &report.peer_latency_ms},
      {"peer operations, warm-up", &report.baseline_latency_ms},
      {"peer operations, healthy", &report.healthy_latency_ms},
      {"peer operations, untouched", &report.untouched_latency_ms},
      {"peer operations, bystanders", &report.bystander_latency_ms},
      {"notification delivery", &report.delivery_latency_ms},
      {"ring round trip", &report.ring_latency_ms},
  }};
  std::vector<TextRow> rows = {{"milliseconds", "count", "p50", "p99", "p99.9", "max"}};
  for (const auto& [label, values] : distributions) {
    if (values->count == 0) continue;
    rows.push_back({label, FormatCount(values->count), FormatFigure(values->p50),
                    FormatFigure(values->p99), FormatFigure(values->p999),
                    FormatFigure(values->max)});
  }
  return rows;
}

std::vector<TextRow> BuildWorstMigrationTable(const Report& report, Ranking ranking) {
  std::vector<TextRow> rows = {{"VM", "hosts", "outcome", "stall", "blackout", "progress",
                                "pre-copy", "prepared", "paused", "handoff", "gated"}};
  for (const MigrationTimeline* timeline : FindWorstMigrations(report, ranking)) {
    rows.push_back({timeline->vm, fmt::format("{} > {}", timeline->source, timeline->destination),
                    timeline->outcome, timeline->was_cut ? FormatFigure(timeline->stall_ms) : "-",
                    FormatFigure(timeline->blackout_ms),
                    fmt::format("{:.3f}", timeline->progress_ratio),
                    FormatFigure(timeline->precopy_ms), FormatFigure(timeline->prepared_ms),
                    FormatFigure(timeline->paused_ms), FormatFigure(timeline->handoff_ms),
                    FormatFigure(timeline->gated_ms)});
  }
  return rows;
}

std::vector<TextRow> BuildTotalsTable(const Report& report) {
  const OperationCounts& operations = report.operations;
  std::vector<TextRow> rows = {
      DescribeMigrations(report),
      DescribeVms(report),
      DescribePlacement(report),
      {"operations",
       fmt::format("{} scheduled, {} acknowledged, {} failed", FormatCount(operations.scheduled),
                   FormatCount(operations.acknowledged), FormatCount(operations.failed))},
      DescribeTransfer(report.transfer),
      DescribeHosts(report.hosts),
  };
  if (!report.worst_backend.name.empty())
    rows.push_back(DescribeWorstBackend(report.worst_backend));
  if (report.faults.planned > 0) {
    rows.push_back(
        {"faults", fmt::format("{} of {} injected", report.faults.done, report.faults.planned)});
  }
  return rows;
}

std::string DescribeRun(const Report& report) {
  return fmt::format("{}, {} cut, seed {}", report.mode, report.cut, report.seed);
}

std::string DescribeOutcome(const Report& report) {
  std::string broken_ids;
  for (const PromiseVerdict& verdict : JudgePromises(report)) {
    if (!verdict.is_kept) broken_ids += (broken_ids.empty() ? "" : ", ") + verdict.id;
  }
  if (!broken_ids.empty()) return fmt::format("Failed: {} broken.", broken_ids);
  if (GetExitStatus(report) != 0) return "Failed: the run did not end as planned.";
  if (report.vms.lost + report.operations.failed == 0) return "Passed: P1 to P5 were kept.";
  return fmt::format("Passed: P1 to P5 were kept. Killed hosts cost {} VMs and {} operations.",
                     FormatCount(report.vms.lost), FormatCount(report.operations.failed));
}

std::string DescribeTargetResult(const TargetResult& result) {
  return fmt::format("{} {}, target at {} {}", result.target.key,
                     result.was_measured ? "is " + FormatFigure(result.actual) : "has no samples",
                     result.target.bound == TargetBound::kAtMost ? "most" : "least",
                     result.target.limit);
}

std::string FormatFigure(double value) {
  if (value >= 100 && value < 0x1p63)
    return FormatCount(static_cast<uint64_t>(std::llround(value)));
  if (value == std::trunc(value)) return fmt::format("{:.0f}", value);
  if (value >= 10) return fmt::format("{:.1f}", value);
  return value >= 1 ? fmt::format("{:.2f}", value) : fmt::format("{:.3f}", value);
}

}  // namespace cutover

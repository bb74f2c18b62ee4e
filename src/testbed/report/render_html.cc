#include <fmt/core.h>

#include "base/units.h"
#include "report/charts.h"
#include "report/render.h"
#include "report/style_sheet.h"
#include "report/summary.h"
#include "report/svg.h"
#include "report/time_tables.h"
#include "report/verdict.h"

// Each function returns markup, and escapes the text that it takes from the report.

namespace cutover {
namespace {

constexpr std::string_view kPage = R"(<!DOCTYPE html>
<html lang="en"><head><meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>{name}: Cutover report</title><style>{style}</style></head>
<body><header><h1>{name}</h1><p>Cutover {run}</p>
<p class="outcome {outcome_style}">{outcome}</p></header>
{sections}</body></html>
)";

// A section with no content is left out.
std::string RenderSection(std::string_view title, std::string_view caption_markup,
                          std::string_view content_markup) {
  if (content_markup.empty()) return "";
  return fmt::format("<section><h2>{}</h2><p>{}</p>\n{}</section>\n", title, caption_markup,
                     content_markup);
}

std::string RenderColumns(std::string_view style, std::string_view sections_markup) {
  return fmt::format("<div class=\"columns {}\">{}</div>\n", style, sections_markup);
}

std::string RenderKey(std::string_view style, std::string_view label) {
  return fmt::format("<span class=\"key {}\">{}</span> ", style, label);
}

std::string RenderList(const std::vector<std::string>& items) {
  std::string markup;
  for (const std::string& item : items) markup += fmt::format("<li>{}</li>", EscapeHtml(item));
  return items.empty() ? "" : fmt::format("<ul>{}</ul>", markup);
}

std::string RenderTable(const std::vector<TextRow>& rows, size_t text_column_count,
                        bool has_header) {
  if (rows.size() <= (has_header ? 1 : 0)) return "";
  std::string markup = "<table>";
  for (const TextRow& row : rows) {
    markup += "<tr>";
    for (size_t column = 0; column < row.size(); ++column) {
      markup += fmt::format("<{0}{1}>{2}</{0}>", has_header && &row == rows.data() ? "th" : "td",
                            column < text_column_count ? "" : " class=\"number\"",
                            EscapeHtml(row[column]));
    }
    markup += "</tr>\n";
  }
  return markup + "</table>";
}

std::string RenderTile(std::string_view label, std::string_view value, std::string_view detail) {
  return fmt::format("<section><p>{}</p><strong>{}</strong><p>{}</p></section>", label, value,
                     detail);
}

std::string RenderLatencyTile(std::string_view label, const Distribution& values) {
  if (values.count == 0) return RenderTile(label, "none", "no samples");
  return RenderTile(
      label, FormatFigure(values.p99) + " ms",
      fmt::format("p50 {} ms, max {} ms", FormatFigure(values.p50), FormatFigure(values.max)));
}

std::string RenderHeadline(const Report& report) {
  return RenderColumns("tiles",
                       RenderLatencyTile("Switchover stall, p99", report.switchover_stall_ms) +
                           RenderLatencyTile("Guest blackout, p99", report.blackout_ms) +
                           RenderLatencyTile("Peer latency, p99", report.peer_latency_ms) +
                           RenderTile("Drain time", FormatFigure(report.drain_seconds) + " s",
                                      fmt::format("{} moved, {} in flight, {} copying",
                                                  FormatCount(report.migrations.completed),
                                                  FormatCount(report.migrations.max_in_flight),
                                                  FormatCount(report.migrations.max_copying))));
}

std::string RenderPromises(const Report& report) {
  std::string rows;
  for (const PromiseVerdict& verdict : JudgePromises(report)) {
    rows += fmt::format(
        "<tr><td><b class=\"{}\">{}</b></td><td><b>{}</b> {}</td><td>{}</td></tr>\n",
        verdict.is_kept ? "good" : "bad", verdict.is_kept ? "&#10003; kept" : "&#10007; broken",
        verdict.id, verdict.statement, verdict.evidence);
  }
  return RenderSection("Promises", "", fmt::format("<table>{}</table>", rows));
}

std::string RenderTargets(const Report& report) {
  std::string rows;
  for (const TargetResult& result : EvaluateTargets(report)) {
    rows += fmt::format("<tr><td><b class=\"{}\">{}</b></td><td>{}</td></tr>\n",
                        result.is_met ? "good" : "warn", result.is_met ? "met" : "missed",
                        EscapeHtml(DescribeTargetResult(result)));
  }
  return RenderSection("Targets", "", rows.empty() ? "" : fmt::format("<table>{}</table>", rows));
}

std::string RenderLatencySeries(const Report& report) {
  std::vector<TextRow> faults;
  for (const FaultInterval& fault : report.fault_intervals) {
    faults.push_back({fmt::format("F{}", faults.size() + 1), fault.description,
                      fmt::format("{:.2f} s to {:.2f} s", fault.start_seconds, fault.end_seconds)});
  }
  return RenderSection("Peer latency over time",
                       RenderKey("max", "max") + RenderKey("p99", "p99") + RenderKey("p50", "p50") +
                           RenderKey("steps", "steps") +
                           (faults.empty() ? "" : RenderKey("fault", "fault")) +
                           "From an operation's scheduled time to its acknowledgment.",
                       (report.latency_series.empty() ? "" : DrawLatencySeries(report)) +
                           RenderTable(faults, 2, /*has_header=*/false));
}

std::string RenderTimeline(const Report& report) {
  if (report.timelines.empty()) return "";
  return RenderSection("Timeline by source host",
                       RenderKey("copy", "pre-copy") +
                           RenderKey("switchover", "pause and handoff") +
                           RenderKey("aborted", "did not complete") +
                           "Each bar is one migration; point at it for details.",
                       DrawTimeline(report));
}

std::string RenderTables(const std::vector<TitledTable>& tables) {
  std::string sections;
  for (const TitledTable& table : tables) {
    sections +=
        RenderSection(table.title, "", RenderTable(table.rows, table.text_column_count, true));
  }
  return sections;
}

std::string RenderBreakdown(const Report& report) {
  const v1::TimeBreakdown& breakdown = report.time_breakdown;
  if (breakdown.remaining_bytes().empty()) return "";
  std::string sections =
      RenderSection("Memory left to copy, by source",
                    RenderKey("max", "last sources") + RenderKey("copy", "other sources") +
                        EscapeHtml(DescribeDrainTime(breakdown)),
                    DrawRemainingBytes(report));
  if (!breakdown.tightest_link_series().empty()) {
    sections += RenderSection(
        "Use of the tightest link",
        "Page bytes over its raw rate. The bytes of each round are spread evenly over its time.",
        DrawLinkUse(report));
  }
  return sections + RenderTables(BuildTimeTables(breakdown));
}

std::string RenderHistograms(const Report& report) {
  std::vector<double> stalls_ms;
  std::vector<double> blackouts_ms;
  for (const MigrationTimeline& timeline : report.timelines) {
    if (!timeline.was_cut) continue;
    stalls_ms.push_back(timeline.stall_ms);
    blackouts_ms.push_back(timeline.blackout_ms);
  }
  if (stalls_ms.empty()) return "";
  std::vector<HistogramMarker> stall_markers = {{"p99", report.switchover_stall_ms.p99}};
  if (report.baseline_stall_ms.count > 0) {
    stall_markers.push_back({"p99 with no migration", report.baseline_stall_ms.p99});
  }
  return RenderColumns(
      "", RenderSection("Switchover stall", "Migrations by the longest wait of any peer.",
                        DrawHistogram(stalls_ms, stall_markers)) +
              RenderSection("Guest blackout", "Migrations by the guest's longest pause.",
                            DrawHistogram(blackouts_ms, {{"p99", report.blackout_ms.p99}})));
}

std::string RenderWorstMigrations(const Report& report, std::string_view title, Ranking ranking) {
  return RenderSection(title, "Times are in milliseconds.",
                       RenderTable(BuildWorstMigrationTable(report, ranking), 3, true));
}

// A real drain has no sample for a phase that did not happen, or a VM whose peers sent nothing.
std::string RenderNonzeroHistogram(const Report& report, std::string_view title,
                                   std::string_view note, double MigrationTimeline::* field,
                                   const Distribution& summary) {
  std::vector<double> values_ms;
  for (const MigrationTimeline& timeline : report.timelines) {
    if (timeline.*field > 0) values_ms.push_back(timeline.*field);
  }
  if (values_ms.empty()) return "";
  return RenderSection(title, note, DrawHistogram(values_ms, {{"p99", summary.p99}}));
}

}  // namespace

std::string RenderHtml(const Report& report) {
  std::string sections = RenderHeadline(report) + RenderPromises(report);
  sections += RenderSection("Errors", "", RenderList(ListRunFailures(report)));
  sections += RenderSection("First violations", "", RenderList(report.violation_details));
  sections += RenderSection("Notes", "", RenderList(report.notes));
  sections += RenderLatencySeries(report) + RenderBreakdown(report);
  sections += RenderTimeline(report) + RenderHistograms(report);
  sections += RenderColumns(
      "", RenderSection("Latency", "", RenderTable(BuildLatencyTable(report), 1, true)) +
              RenderTargets(report));
  sections += RenderSection("Totals", "", RenderTable(BuildTotalsTable(report), 2, false));
  sections += RenderWorstMigrations(report, "Longest stalls", Ranking::kByStall);
  sections += RenderWorstMigrations(report, "Longest blackouts", Ranking::kByBlackout);
  if (report.guest_progress_ratio < 1) {
    sections += RenderWorstMigrations(report, "Least guest progress", Ranking::kByProgress);
  }
  return fmt::format(kPage, fmt::arg("name", EscapeHtml(report.scenario)),
                     fmt::arg("style", kStyleSheet),
                     fmt::arg("run", EscapeHtml(DescribeRun(report))),
                     fmt::arg("outcome_style", GetExitStatus(report) == 0 ? "good" : "bad"),
                     fmt::arg("outcome", DescribeOutcome(report)), fmt::arg("sections", sections));
}

std::string RenderDrainHtml(const Report& report, const std::string& outcome,
                            const std::vector<TitledTable>& tables) {
  std::string sections =
      RenderColumns("tiles", RenderLatencyTile("Peer stall, p99", report.switchover_stall_ms) +
                                 RenderLatencyTile("Guest blackout, p99", report.blackout_ms) +
                                 RenderTile("Drain time", FormatFigure(report.drain_seconds) + " s",
                                            FormatSize(report.transfer.wire_bytes) + " sent"));
  sections += RenderSection("Errors", "", RenderList(report.errors));
  sections += RenderBreakdown(report) + RenderTimeline(report);
  sections += RenderColumns(
      "",
      RenderNonzeroHistogram(report, "Peer stall", "Migrations by the longest wait of any peer.",
                             &MigrationTimeline::stall_ms, report.switchover_stall_ms) +
          RenderNonzeroHistogram(report, "Guest blackout",
                                 "Migrations by the guest's longest pause.",
                                 &MigrationTimeline::blackout_ms, report.blackout_ms));
  sections += RenderTables(tables);
  return fmt::format(kPage, fmt::arg("name", EscapeHtml(report.scenario)),
                     fmt::arg("style", kStyleSheet), fmt::arg("run", "drain report"),
                     fmt::arg("outcome_style", report.errors.empty() ? "" : "bad"),
                     fmt::arg("outcome", EscapeHtml(outcome)), fmt::arg("sections", sections));
}

std::string RenderRolloutHtml(const RolloutPage& page) {
  const std::string keys = RenderKey("copy", "draining") + RenderKey("p50", "ready") +
                           RenderKey("bin", "patching") + RenderKey("aborted", "failed") +
                           RenderKey("steps", "soak");
  const std::string sections =
      RenderSection("Errors", "", RenderList(page.errors)) +
      RenderSection("Timeline by host", keys + "Point at a bar for its host.", page.timeline_svg) +
      RenderTables(page.tables);
  return fmt::format(kPage, fmt::arg("name", EscapeHtml(page.name)), fmt::arg("style", kStyleSheet),
                     fmt::arg("run", "rollout report"),
                     fmt::arg("outcome_style", page.errors.empty() ? "" : "bad"),
                     fmt::arg("outcome", EscapeHtml(page.outcome)), fmt::arg("sections", sections));
}

}  // namespace cutover

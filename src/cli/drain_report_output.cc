#include "cli/drain_report_output.h"

#include <fmt/format.h>

#include <algorithm>
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/attempt_output.h"
#include "cli/drain_output.h"
#include "cli/output.h"
#include "cli/scenario_options.h"
#include "drain/drain_report.h"
#include "report/render.h"
#include "report/summary.h"
#include "rpc/enum_names.h"

namespace cutover {
namespace {

constexpr size_t kMaxListedAttempts = 10;

double ConvertToMilliseconds(uint64_t duration_us) {
  return static_cast<double>(duration_us) / 1e3;
}

double GetPauseMs(const v1::AttemptSummary& attempt) {
  return ConvertToMilliseconds(attempt.paused_us() + attempt.handoff_us());
}

MigrationTimeline ConvertAttempt(const v1::AttemptSummary& attempt, int64_t start_unix_ms) {
  return {.vm = attempt.vm_name(),
          .source = attempt.source(),
          .destination = attempt.destination(),
          .outcome = GetEnumName(attempt.outcome()),
          .start_seconds = static_cast<double>(GetStartUnixMs(attempt) - start_unix_ms) / 1e3,
          .precopy_ms = ConvertToMilliseconds(attempt.queued_us() + attempt.precopy_us()),
          .prepared_ms = ConvertToMilliseconds(attempt.prepared_us()),
          .paused_ms = ConvertToMilliseconds(attempt.paused_us()),
          .handoff_ms = ConvertToMilliseconds(attempt.handoff_us()),
          .was_cut = attempt.handoff_us() > 0,
          .blackout_ms = GetPauseMs(attempt)};
}

// Fills in what RenderDrainHtml reads.
Report SummarizeDrain(const v1::DrainReport& drain) {
  const v1::DrainStatus& status = drain.status();
  Report report{.scenario = fmt::format("Drain {}", status.id())};
  std::vector<double> pauses_ms;
  for (const v1::AttemptSummary& attempt : drain.attempts()) {
    report.timelines.push_back(ConvertAttempt(attempt, status.start_unix_ms()));
    if (GetPauseMs(attempt) > 0) pauses_ms.push_back(GetPauseMs(attempt));
    report.transfer.wire_bytes += attempt.wire_bytes();
    report.drain_seconds =
        static_cast<double>(attempt.end_unix_ms() - status.start_unix_ms()) / 1e3;
  }
  report.blackout_ms = SummarizeMilliseconds(pauses_ms);
  for (const v1::LostVm& vm : status.lost_vms()) {
    report.errors.push_back(fmt::format("VM {} was lost with host {}", vm.name(), vm.host()));
  }
  return report;
}

void PrintAsJson(const v1::DrainReport& drain, const Report& report) {
  nlohmann::ordered_json json = ConvertToJson(drain.status());
  const Distribution& pause = report.blackout_ms;
  json["drain_seconds"] = report.drain_seconds;
  json["wire_bytes"] = report.transfer.wire_bytes;
  json["pause_ms"] = {
      {"count", pause.count}, {"p50", pause.p50}, {"p99", pause.p99}, {"max", pause.max}};
  json["attempts"] = nlohmann::ordered_json::array();
  for (const v1::AttemptSummary& attempt : drain.attempts())
    json["attempts"].push_back(FormatAttempt(attempt));
  PrintJson(json);
}

void PrintAsText(const v1::DrainReport& drain, const Report& report) {
  PrintStatus(drain.status());
  if (drain.attempts().empty()) return;
  const Distribution& pause = report.blackout_ms;
  std::cout << fmt::format(
      "\n{} attempts sent {} in {} s\nguest pause: p50 {} ms, p99 {} ms, max {} ms\n\nLongest "
      "pauses:\n",
      drain.attempts_size(), FormatSize(report.transfer.wire_bytes),
      FormatFigure(report.drain_seconds), FormatFigure(pause.p50), FormatFigure(pause.p99),
      FormatFigure(pause.max));
  std::vector<MigrationTimeline> timelines = report.timelines;
  std::ranges::stable_sort(timelines, std::greater(), &MigrationTimeline::blackout_ms);
  timelines.resize(std::min(timelines.size(), kMaxListedAttempts));
  std::vector<std::vector<std::string>> rows = {{"VM", "FROM", "TO", "OUTCOME", "PAUSE_MS"}};
  for (const MigrationTimeline& timeline : timelines) {
    rows.push_back({timeline.vm, timeline.source, timeline.destination, timeline.outcome,
                    FormatFigure(timeline.blackout_ms)});
  }
  PrintTable(rows);
}

}  // namespace

absl::Status PrintDrainReport(const v1::DrainReport& drain, bool is_json,
                              const std::string& html_file) {
  const Report report = SummarizeDrain(drain);
  is_json ? PrintAsJson(drain, report) : PrintAsText(drain, report);
  if (html_file.empty()) return absl::OkStatus();
  return WriteHtmlFile(html_file, RenderDrainHtml(report, FormatSummary(drain.status())));
}

}  // namespace cutover

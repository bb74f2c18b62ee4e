#include "cli/drain_report_output.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/attempt_output.h"
#include "cli/drain_output.h"
#include "cli/output.h"
#include "cli/scenario_options.h"
#include "drain/commands/drain_report.h"
#include "report/render.h"
#include "report/summary.h"
#include "report/time_tables.h"
#include "rpc/enum_names.h"

namespace cutover {
namespace {

using Table = std::vector<std::vector<std::string>>;

constexpr size_t kMaxRowCount = 10;

double ConvertToMilliseconds(uint64_t duration_us) {
  return static_cast<double>(duration_us) / 1e3;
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
          .stall_ms = ConvertToMilliseconds(attempt.peer_stall_us()),
          .blackout_ms = ConvertToMilliseconds(GetBlackoutMicroseconds(attempt))};
}

// Fills in what RenderDrainHtml reads.
Report SummarizeDrain(const v1::DrainReport& drain) {
  const v1::DrainStatus& status = drain.status();
  Report report{.scenario = fmt::format("Drain {}", status.id()),
                .time_breakdown = drain.time_breakdown()};
  std::vector<double> pauses_ms;
  std::vector<double> stalls_ms;
  for (const v1::AttemptSummary& attempt : drain.attempts()) {
    const MigrationTimeline& timeline =
        report.timelines.emplace_back(ConvertAttempt(attempt, status.start_unix_ms()));
    if (timeline.blackout_ms > 0) pauses_ms.push_back(timeline.blackout_ms);
    if (timeline.stall_ms > 0) stalls_ms.push_back(timeline.stall_ms);
    report.transfer.wire_bytes += attempt.wire_bytes();
    report.drain_seconds =
        static_cast<double>(attempt.end_unix_ms() - status.start_unix_ms()) / 1e3;
  }
  report.blackout_ms = SummarizeMilliseconds(pauses_ms);
  report.switchover_stall_ms = SummarizeMilliseconds(stalls_ms);
  for (const v1::LostVm& vm : status.lost_vms()) {
    report.errors.push_back(fmt::format("VM {} was lost with host {}", vm.name(), vm.host()));
  }
  return report;
}

// One row for each destination, slowest first, after a header.
Table BuildDestinationTable(const v1::DrainReport& drain) {
  struct Destination {
    // The sum of its attempts' sizes and copy times.
    v1::AttemptSummary total;
    std::array<uint64_t, v1::Bottleneck_ARRAYSIZE> bytes_by_bottleneck{};
    uint32_t moved_count = 0;
    uint32_t failed_count = 0;
  };
  std::map<std::string, Destination> destinations;
  for (const v1::AttemptSummary& attempt : drain.attempts()) {
    Destination& destination = destinations[attempt.destination()];
    v1::AttemptSummary& total = destination.total;
    total.set_wire_bytes(total.wire_bytes() + attempt.wire_bytes());
    total.set_precopy_us(total.precopy_us() + attempt.precopy_us() + attempt.prepared_us() +
                         attempt.paused_us());
    if (v1::Bottleneck_IsValid(attempt.bottleneck())) {
      destination.bytes_by_bottleneck.at(attempt.bottleneck()) += attempt.wire_bytes();
    }
    ++(attempt.outcome() == v1::MIGRATION_OUTCOME_COMPLETED ? destination.moved_count
                                                            : destination.failed_count);
  }
  std::multimap<uint64_t, std::vector<std::string>> rows_by_rate;
  for (const auto& [name, destination] : destinations) {
    const auto& sizes = destination.bytes_by_bottleneck;
    const auto bottleneck =
        static_cast<v1::Bottleneck>(std::ranges::max_element(sizes) - sizes.begin());
    const uint64_t rate = GetBytesPerSecond(destination.total);
    rows_by_rate.insert(
        {rate,
         {name, GetBottleneckName(bottleneck), FormatRate(rate),
          FormatSize(destination.total.wire_bytes()), FormatCount(destination.moved_count),
          FormatCount(destination.failed_count)}});
  }
  Table rows = {{"DESTINATION", "BOTTLENECK", "RATE", "SENT", "MOVED", "FAILED"}};
  for (const auto& [rate, row] : rows_by_rate) rows.push_back(row);
  rows.resize(std::min(rows.size(), kMaxRowCount + 1));
  return rows;
}

// The attempts with the longest blackout or peer stall, after a header.
Table BuildLongestWaitTable(std::vector<MigrationTimeline> timelines) {
  std::ranges::stable_sort(timelines, std::greater(), [](const MigrationTimeline& timeline) {
    return std::max(timeline.blackout_ms, timeline.stall_ms);
  });
  timelines.resize(std::min(timelines.size(), kMaxRowCount));
  Table rows = {{"VM", "FROM", "TO", "OUTCOME", "BLACKOUT_MS", "PEER_STALL_MS"}};
  for (const MigrationTimeline& timeline : timelines) {
    rows.push_back({timeline.vm, timeline.source, timeline.destination, timeline.outcome,
                    FormatFigure(timeline.blackout_ms),
                    timeline.stall_ms > 0 ? FormatFigure(timeline.stall_ms) : "-"});
  }
  return rows;
}

// One row for each host, those with lost or remaining VMs first, after a header.
Table BuildHostTable(const v1::DrainStatus& status) {
  std::vector<v1::HostDrainStatus> hosts(status.hosts().begin(), status.hosts().end());
  std::ranges::stable_sort(hosts, std::greater(), [](const v1::HostDrainStatus& host) {
    return std::pair(host.progress().lost_vm_count(), host.progress().remaining_vm_count());
  });
  Table rows = {{"host", "state", "moved", "left", "lost"}};
  for (const v1::HostDrainStatus& host : hosts) {
    const v1::DrainProgress& progress = host.progress();
    rows.push_back({host.name(), GetEnumName(host.state()), FormatCount(progress.moved_vm_count()),
                    FormatCount(progress.remaining_vm_count()),
                    FormatCount(progress.lost_vm_count())});
  }
  return rows;
}

// Turns a terminal's column name, such as PEER_STALL_MS, into a page's.
std::string FormatHtmlHeader(const std::string& name) {
  if (name == "VM") return name;
  return absl::StrReplaceAll(absl::AsciiStrToLower(name), {{"_ms", " (ms)"}, {"_", " "}});
}

nlohmann::ordered_json ConvertDistribution(const Distribution& values) {
  return {{"count", values.count}, {"p50", values.p50}, {"p99", values.p99}, {"max", values.max}};
}

std::string DescribeDistribution(const Distribution& values) {
  if (values.count == 0) return "no samples";
  return fmt::format("p50 {} ms, p99 {} ms, max {} ms, of {} attempts", FormatFigure(values.p50),
                     FormatFigure(values.p99), FormatFigure(values.max), values.count);
}

void PrintAsJson(const v1::DrainReport& drain, const Report& report) {
  nlohmann::ordered_json json = ConvertToJson(drain.status());
  json["drain_seconds"] = report.drain_seconds;
  json["wire_bytes"] = report.transfer.wire_bytes;
  json["blackout_ms"] = ConvertDistribution(report.blackout_ms);
  json["peer_stall_ms"] = ConvertDistribution(report.switchover_stall_ms);
  json.update(ConvertBreakdownToJson(drain.time_breakdown()));
  json["attempts"] = nlohmann::ordered_json::array();
  for (const v1::AttemptSummary& attempt : drain.attempts())
    json["attempts"].push_back(FormatAttempt(attempt));
  PrintJson(json);
}

void PrintAsText(const v1::DrainReport& drain, const Report& report,
                 const std::vector<TitledTable>& tables) {
  PrintStatus(drain.status());
  if (drain.attempts().empty()) return;
  std::cout << fmt::format(
      "\n{} attempts sent {} in {} s\nblackout: {}\npeer stall: {}\n", drain.attempts_size(),
      FormatSize(report.transfer.wire_bytes), FormatFigure(report.drain_seconds),
      DescribeDistribution(report.blackout_ms), DescribeDistribution(report.switchover_stall_ms));
  std::cout << RenderBreakdownText(drain.time_breakdown());
  for (const TitledTable& table : tables) {
    std::cout << fmt::format("\n{}:\n", table.title);
    PrintTable(table.rows);
  }
}

}  // namespace

absl::Status PrintDrainReport(const v1::DrainReport& drain, bool is_json,
                              const std::string& html_file) {
  const Report report = SummarizeDrain(drain);
  std::vector<TitledTable> tables = {{"Longest waits", BuildLongestWaitTable(report.timelines), 4},
                                     {"Slowest destinations", BuildDestinationTable(drain), 2}};
  is_json ? PrintAsJson(drain, report) : PrintAsText(drain, report, tables);
  if (html_file.empty()) return absl::OkStatus();
  for (TitledTable& table : tables) {
    for (std::string& name : table.rows.front()) name = FormatHtmlHeader(name);
  }
  tables.push_back({"Hosts", BuildHostTable(drain.status()), 2});
  return WriteHtmlFile(html_file, RenderDrainHtml(report, FormatSummary(drain.status()), tables));
}

}  // namespace cutover

#include <fmt/core.h>

#include <algorithm>

#include "report/render.h"
#include "report/summary.h"
#include "report/time_tables.h"
#include "report/verdict.h"

namespace cutover {
namespace {

constexpr std::string_view kBold = "1";
constexpr std::string_view kRed = "1;31";
constexpr std::string_view kGreen = "1;32";
constexpr std::string_view kYellow = "1;33";

// The first `text_column_count` columns are aligned left, and the others right.
std::vector<std::string> AlignColumns(const std::vector<TextRow>& rows, size_t text_column_count) {
  std::vector<size_t> widths(rows.front().size());
  for (const TextRow& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::vector<std::string> lines;
  for (const TextRow& row : rows) {
    std::string& line = lines.emplace_back();
    for (size_t column = 0; column < row.size(); ++column) {
      line += column < text_column_count ? fmt::format("  {:<{}}", row[column], widths[column])
                                         : fmt::format("  {:>{}}", row[column], widths[column]);
    }
    line.erase(line.find_last_not_of(' ') + 1);
  }
  return lines;
}

class TextWriter {
 public:
  explicit TextWriter(bool use_color) : use_color_(use_color) {}

  std::string Colorize(std::string_view color, std::string_view text) const {
    return use_color_ ? fmt::format("\x1b[{}m{}\x1b[0m", color, text) : std::string(text);
  }

  void AddLine(std::string_view line) { text_ += fmt::format("{}\n", line); }

  // Adds nothing if there are no lines.
  void AddSection(std::string_view title, const std::vector<std::string>& lines,
                  std::string_view indent = "") {
    if (lines.empty()) return;
    AddLine("\n" + Colorize(kBold, title));
    for (const std::string& line : lines) AddLine(fmt::format("{}{}", indent, line));
  }

  void AddTable(std::string_view title, const std::vector<TextRow>& rows,
                size_t text_column_count) {
    if (rows.size() > 1) AddSection(title, AlignColumns(rows, text_column_count));
  }

  const std::string& GetText() const { return text_; }

 private:
  bool use_color_;
  std::string text_;
};

std::vector<std::string> ListPromises(const Report& report, const TextWriter& writer) {
  std::vector<std::string> lines;
  for (const PromiseVerdict& verdict : JudgePromises(report)) {
    lines.push_back(fmt::format(
        "{}  {}  {:<39}  {}",
        verdict.is_kept ? writer.Colorize(kGreen, "kept  ") : writer.Colorize(kRed, "BROKEN"),
        verdict.id, verdict.statement, verdict.evidence));
  }
  return lines;
}

std::vector<std::string> ListTargets(const Report& report, const TextWriter& writer) {
  std::vector<std::string> lines;
  for (const TargetResult& result : EvaluateTargets(report)) {
    lines.push_back(fmt::format(
        "{}  {}",
        result.is_met ? writer.Colorize(kGreen, "met   ") : writer.Colorize(kYellow, "missed"),
        DescribeTargetResult(result)));
  }
  return lines;
}

void AddBreakdown(const v1::TimeBreakdown& breakdown, TextWriter& writer) {
  const std::vector<TitledTable> tables = BuildTimeTables(breakdown);
  if (tables.empty()) return;
  writer.AddSection("Drain time", {DescribeDrainTime(breakdown)}, "  ");
  for (const TitledTable& table : tables)
    writer.AddTable(table.title, table.rows, table.text_column_count);
}

}  // namespace

std::string RenderBreakdownText(const v1::TimeBreakdown& breakdown) {
  TextWriter writer(/*use_color=*/false);
  AddBreakdown(breakdown, writer);
  return writer.GetText();
}

std::string RenderText(const Report& report, bool use_color) {
  TextWriter writer(use_color);
  writer.AddLine(
      fmt::format("{} ({})", writer.Colorize(kBold, report.scenario), DescribeRun(report)));
  writer.AddTable("Totals", BuildTotalsTable(report), 2);
  AddBreakdown(report.time_breakdown, writer);
  writer.AddTable("Latency", BuildLatencyTable(report), 1);
  writer.AddTable("Longest stalls (ms)", BuildWorstMigrationTable(report, Ranking::kByStall), 3);
  writer.AddSection("Notes", report.notes, "  ");
  writer.AddSection("Targets", ListTargets(report, writer), "  ");
  writer.AddSection("First violations", report.violation_details, "  ");
  writer.AddSection("Errors", ListRunFailures(report), "  ");
  writer.AddSection("Promises", ListPromises(report, writer), "  ");
  writer.AddLine(
      "\n" + writer.Colorize(GetExitStatus(report) == 0 ? kGreen : kRed, DescribeOutcome(report)));
  return writer.GetText();
}

}  // namespace cutover

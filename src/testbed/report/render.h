#pragma once

#include <string>
#include <vector>

#include "report/report.h"

namespace cutover {

// One JSON object and a line end.
std::string RenderJson(const Report& report);

// For a terminal: the verdict on each promise, the main figures and the targets.
std::string RenderText(const Report& report, bool use_color);

// The part of that text that shows where the time of a drain went.
std::string RenderBreakdownText(const v1::TimeBreakdown& breakdown);

// One page that needs no network and no script.
std::string RenderHtml(const Report& report);

struct TitledTable {
  std::string title;
  // The first is the header.
  std::vector<std::vector<std::string>> rows;
  // The columns after these hold numbers.
  size_t text_column_count = 0;
};

// The page of an operator's drain, whose `blackout_ms` are the pauses that the sources recorded. It
// also reads `scenario`, `drain_seconds`, `transfer.wire_bytes`, `errors`, `timelines` and
// `time_breakdown`.
std::string RenderDrainHtml(const Report& report, const std::string& outcome,
                            const std::vector<TitledTable>& tables);

struct RolloutPage {
  std::string name;
  std::string outcome;
  std::vector<std::string> errors;
  // From DrawRolloutTimeline.
  std::string timeline_svg;
  std::vector<TitledTable> tables;
};

std::string RenderRolloutHtml(const RolloutPage& page);

}  // namespace cutover

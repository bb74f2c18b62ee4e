#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "report/report.h"
#include "report/targets.h"

// What the renderers share, so that they agree in wording and in figures.

namespace cutover {

enum class Ranking : uint8_t { kByStall, kByBlackout, kByProgress };

// At most five attempts, worst first. They point into `report`.
std::vector<const MigrationTimeline*> FindWorstMigrations(const Report& report, Ranking ranking);

using TextRow = std::vector<std::string>;

// Each starts with its header row. A table with no other row has nothing to show.
std::vector<TextRow> BuildLatencyTable(const Report& report);
std::vector<TextRow> BuildWorstMigrationTable(const Report& report, Ranking ranking);

// Rows of a label and a sentence.
std::vector<TextRow> BuildTotalsTable(const Report& report);

// "bench, unaligned cut, seed 1".
std::string DescribeRun(const Report& report);

// Explains the exit status.
std::string DescribeOutcome(const Report& report);

// "blackout_ms.p99 is 0.42, target at most 2".
std::string DescribeTargetResult(const TargetResult& result);

// At least three significant digits, and no exponent.
std::string FormatFigure(double value);

}  // namespace cutover

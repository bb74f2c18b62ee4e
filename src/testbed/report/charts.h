#pragma once

#include <string>
#include <vector>

#include "report/report.h"

// The charts of the HTML page, as inline SVG.

namespace cutover {

// These share one time axis. Each needs at least one element in its series.
std::string DrawRemainingBytes(const Report& report);
std::string DrawLinkUse(const Report& report);
std::string DrawTimeline(const Report& report);
std::string DrawLatencySeries(const Report& report);

struct HistogramMarker {
  std::string label;
  double value_ms = 0;
};

// `values_ms` is not empty, and has one value per migration.
std::string DrawHistogram(const std::vector<double>& values_ms,
                          const std::vector<HistogramMarker>& markers);

}  // namespace cutover

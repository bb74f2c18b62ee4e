#include "report/charts.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/units.h"
#include "report/summary.h"
#include "report/svg.h"
#include "report/verdict.h"

namespace cutover {
namespace {

constexpr double kChartWidth = 1080;
constexpr double kLeftMargin = 68;
constexpr double kRightMargin = 24;
constexpr double kTopMargin = 22;
constexpr double kBottomMargin = 24;
constexpr double kPlotRight = kChartWidth - kRightMargin;

// Migrations that do not overlap in time.
using Lane = std::vector<const MigrationTimeline*>;

struct HostRow {
  std::string name;
  std::vector<Lane> lanes;
};

double GetEndSeconds(const MigrationTimeline& timeline) {
  return timeline.start_seconds + (timeline.GetTotalMilliseconds() / 1e3);
}

Axis CreateTimeAxis(const Report& report) {
  Axis axis = {0, std::max(report.drain_seconds, 1e-3), kLeftMargin, kPlotRight};
  for (const LatencySample& sample : report.latency_series) {
    axis.min = std::min(axis.min, sample.start_seconds);
    axis.max = std::max(axis.max, sample.start_seconds);
  }
  for (const MigrationTimeline& timeline : report.timelines) {
    axis.max = std::max(axis.max, GetEndSeconds(timeline));
  }
  return axis;
}

// Each fault is numbered as in the page's list.
void AddFaults(const Report& report, const Axis& time_axis, double bottom, SvgImage& image) {
  double last_label_x = 0;
  for (size_t index = 0; index < report.fault_intervals.size(); ++index) {
    const FaultInterval& fault = report.fault_intervals[index];
    const double start = time_axis.GetCoordinate(fault.start_seconds);
    image.BeginGroup(fault.description);
    image.AddRectangle("fault", {start, kTopMargin},
                       {time_axis.GetCoordinate(fault.end_seconds), bottom});
    image.AddLine("fault-start", {{start, kTopMargin - 4}, {start, bottom}});
    if (std::abs(start - last_label_x) >= 22) {
      image.AddText("fault-label middle", {start, kTopMargin - 12}, fmt::format("F{}", index + 1));
      last_label_x = start;
    }
    image.EndGroup();
  }
}

std::vector<Lane> AssignLanes(Lane timelines) {
  // A drain's records round each attempt's time to this.
  constexpr double kResolutionSeconds = 0.001;
  const auto get_end_seconds = [](const Lane& lane) { return GetEndSeconds(*lane.back()); };
  std::ranges::sort(timelines, {}, &MigrationTimeline::start_seconds);
  std::vector<Lane> lanes;
  for (const MigrationTimeline* timeline : timelines) {
    const auto free_lane = std::ranges::find_if(lanes, [&](const Lane& lane) {
      return get_end_seconds(lane) <= timeline->start_seconds + kResolutionSeconds;
    });
    (free_lane == lanes.end() ? lanes.emplace_back() : *free_lane).push_back(timeline);
  }
  std::ranges::sort(lanes, {}, get_end_seconds);
  return lanes;
}

// Pads each number with zeros, so that r0h2 sorts before r0h10.
std::string GetSortKey(std::string_view name) {
  std::string key;
  while (!name.empty()) {
    const size_t length = std::clamp<size_t>(name.find_first_not_of("0123456789"), 1, name.size());
    key += fmt::format("{:0>8}", name.substr(0, length));
    name.remove_prefix(length);
  }
  return key;
}

std::vector<HostRow> GroupBySource(const Report& report) {
  std::map<std::string, Lane> by_source;
  for (const MigrationTimeline& timeline : report.timelines) {
    by_source[GetSortKey(timeline.source)].push_back(&timeline);
  }
  std::vector<HostRow> rows;
  for (const auto& [key, timelines] : by_source) {
    rows.push_back({timelines.front()->source, AssignLanes(timelines)});
  }
  return rows;
}

struct MigrationBar {
  const MigrationTimeline* timeline;
  double top;
  double height;
};

std::string DescribeMigration(const MigrationTimeline& timeline) {
  return fmt::format(
      "{} to {}: {} after {} ms{}", timeline.vm, timeline.destination, timeline.outcome,
      FormatFigure(timeline.GetTotalMilliseconds()),
      timeline.stall_ms > 0 ? fmt::format(", stall {} ms", FormatFigure(timeline.stall_ms)) : "");
}

// A lane can be thinner than a pixel, so aborts and switchovers are enlarged and drawn last.
void AddMigrations(std::vector<MigrationBar> bars, const Axis& time_axis, SvgImage& image) {
  constexpr double kMinMarkSize = 2;
  const auto is_completed = [](const MigrationBar& bar) {
    return bar.timeline->outcome == "completed";
  };
  std::ranges::partition(bars, is_completed);
  for (const MigrationBar& bar : bars) {
    const double start = time_axis.GetCoordinate(bar.timeline->start_seconds);
    const double end = time_axis.GetCoordinate(GetEndSeconds(*bar.timeline));
    const double height = is_completed(bar) ? bar.height : std::max(bar.height, kMinMarkSize);
    image.BeginGroup(DescribeMigration(*bar.timeline));
    image.AddRectangle(is_completed(bar) ? "copy" : "aborted", {start, bar.top},
                       {std::max(end, start + kMinMarkSize), bar.top + height});
    image.EndGroup();
  }
  for (const auto& [timeline, top, height] : bars) {
    if (!timeline->was_cut) continue;
    const double pause = time_axis.GetCoordinate(
        timeline->start_seconds + ((timeline->precopy_ms + timeline->prepared_ms) / 1e3));
    const double end = time_axis.GetCoordinate(GetEndSeconds(*timeline));
    image.AddRectangle("switchover", {std::min(pause, end - kMinMarkSize), top},
                       {end, top + std::max(height, kMinMarkSize)});
  }
}

// The frame of a chart of the time breakdown: its grid, the faults and the limit.
SvgImage CreateBreakdownChart(const Report& report, const Axis& value_axis, std::string_view unit,
                              std::string_view description) {
  const double bottom = value_axis.start;
  const Axis time_axis = CreateTimeAxis(report);
  SvgImage image(kChartWidth, bottom + kBottomMargin, description);
  image.AddVerticalGrid(time_axis, kTopMargin, bottom, "s");
  image.AddHorizontalGrid(value_axis, kLeftMargin, kPlotRight, unit);
  AddFaults(report, time_axis, bottom, image);
  const v1::TimeBreakdown& breakdown = report.time_breakdown;
  if (breakdown.has_limit_seconds() && breakdown.limit_seconds() <= time_axis.max) {
    const double x = time_axis.GetCoordinate(breakdown.limit_seconds());
    image.AddLine("marker", {{x, kTopMargin - 16}, {x, bottom}});
    image.AddText("marker-label end", {x - 5, kTopMargin - 10}, "limit");
  }
  return image;
}

}  // namespace

std::string DrawRemainingBytes(const Report& report) {
  const v1::TimeBreakdown& breakdown = report.time_breakdown;
  double max_bytes = 1;
  for (const auto& series : breakdown.remaining_bytes())
    max_bytes = std::max<double>(max_bytes, series.values(0));
  const double unit_bytes = max_bytes >= 2 * kGiB ? kGiB : kMiB;
  const Axis time_axis = CreateTimeAxis(report);
  const Axis size_axis = {0, max_bytes / unit_bytes, 290, kTopMargin};
  SvgImage image = CreateBreakdownChart(report, size_axis, unit_bytes == kGiB ? "GiB" : "MiB",
                                        "Guest memory left to copy, by source");
  // The last sources are first in the list, and are drawn on top.
  for (int rank = breakdown.remaining_bytes_size() - 1; rank >= 0; --rank) {
    const v1::TimeBreakdown::Series& series = breakdown.remaining_bytes(rank);
    std::vector<Point> points;
    for (int index = 0; index < series.values_size(); ++index) {
      points.push_back(
          {time_axis.GetCoordinate(breakdown.end_seconds() * index / (series.values_size() - 1)),
           size_axis.GetCoordinate(series.values(index) / unit_bytes)});
      if (series.values(index) == 0) break;
    }
    image.BeginGroup(series.name());
    image.AddLine(rank < breakdown.last_hosts_size() ? "max" : "copy", points);
    image.EndGroup();
  }
  return image.Finish();
}

std::string DrawLinkUse(const Report& report) {
  const auto& uses = report.time_breakdown.tightest_link_series();
  const Axis time_axis = CreateTimeAxis(report);
  const Axis use_axis = {0, std::max(100.0, 100.0 * std::ranges::max(uses)), 170, kTopMargin};
  SvgImage image = CreateBreakdownChart(report, use_axis, "%", "Use of the tightest link");
  const double interval_seconds = report.time_breakdown.end_seconds() / uses.size();
  std::vector<Point> points;
  for (int index = 0; index < uses.size(); ++index) {
    const double y = use_axis.GetCoordinate(100.0 * uses[index]);
    points.push_back({time_axis.GetCoordinate(index * interval_seconds), y});
    points.push_back({time_axis.GetCoordinate((index + 1) * interval_seconds), y});
  }
  image.AddLine("p99", points);
  return image.Finish();
}

std::string DrawTimeline(const Report& report) {
  constexpr double kRowGap = 6;
  const std::vector<HostRow> rows = GroupBySource(report);
  const double row_height = std::clamp(480.0 / rows.size(), 16.0, 160.0);
  const double bottom = kTopMargin + (rows.size() * (row_height + kRowGap));
  const Axis time_axis = CreateTimeAxis(report);
  SvgImage image(kChartWidth, bottom + kBottomMargin, "Migrations over time, by source host");
  image.AddVerticalGrid(time_axis, kTopMargin, bottom, "s");
  AddFaults(report, time_axis, bottom, image);

  std::vector<MigrationBar> bars;
  double top = kTopMargin;
  for (const HostRow& row : rows) {
    image.AddText("end", {kLeftMargin - 8, top + (row_height / 2)}, row.name);
    const double lane_height = std::min(row_height / row.lanes.size(), 24.0);
    // A gap between lanes that are thinner than this would only blur them.
    const double bar_height = lane_height >= 3 ? lane_height - 1 : std::max(lane_height, 1.0);
    double lane_top = top + ((row_height - lane_height * row.lanes.size()) / 2);
    for (const Lane& lane : row.lanes) {
      for (const MigrationTimeline* timeline : lane) {
        bars.push_back({timeline, lane_top, bar_height});
      }
      lane_top += lane_height;
    }
    top += row_height + kRowGap;
    image.AddLine("grid", {{0, top - (kRowGap / 2)}, {kPlotRight, top - (kRowGap / 2)}});
  }
  AddMigrations(std::move(bars), time_axis, image);
  return image.Finish();
}

std::string DrawLatencySeries(const Report& report) {
  constexpr double kBottom = 290;
  std::vector<LatencySample> samples = report.latency_series;
  std::erase_if(samples, [](const LatencySample& sample) { return sample.latency_ms.count == 0; });
  double min_ms = 1;
  double max_ms = 1;
  for (const LatencySample& sample : samples) {
    min_ms = std::min(min_ms, sample.latency_ms.p50);
    max_ms = std::max(max_ms, sample.latency_ms.max);
  }
  const Axis time_axis = CreateTimeAxis(report);
  const Axis latency_axis = Axis::CreateLogarithmic(min_ms, max_ms, kBottom, kTopMargin);
  SvgImage image(kChartWidth, kBottom + kBottomMargin, "Peer latency over time");
  image.AddRectangle("steps", {time_axis.GetCoordinate(0), kTopMargin},
                     {time_axis.GetCoordinate(report.drain_seconds), kBottom});
  image.AddVerticalGrid(time_axis, kTopMargin, kBottom, "s");
  image.AddHorizontalGrid(latency_axis, kLeftMargin, kPlotRight, "ms");
  AddFaults(report, time_axis, kBottom, image);
  if (latency_axis.max > kMaxHealthyLatencyMs) {
    const double y = latency_axis.GetCoordinate(kMaxHealthyLatencyMs);
    image.AddLine("marker", {{kLeftMargin, y}, {kPlotRight, y}});
    image.AddText("marker-label", {kLeftMargin + 6, y - 9}, "P5 bound, unless an owner is faulted");
  }
  for (const auto& [style, quantile] :
       {std::pair("max", &Distribution::max), std::pair("p99", &Distribution::p99),
        std::pair("p50", &Distribution::p50)}) {
    std::vector<Point> points;
    for (const LatencySample& sample : samples) {
      points.push_back({time_axis.GetCoordinate(sample.start_seconds),
                        latency_axis.GetCoordinate(sample.latency_ms.*quantile)});
    }
    image.AddLine(style, points);
  }
  return image.Finish();
}

std::string DrawHistogram(const std::vector<double>& values_ms,
                          const std::vector<HistogramMarker>& markers) {
  constexpr double kWidth = 530;
  constexpr double kLeft = 44;
  constexpr double kRight = kWidth - 30;
  constexpr double kBottom = 220;
  constexpr size_t kBinCount = 48;
  constexpr double kBinWidth = (kRight - kLeft) / kBinCount;
  constexpr double kMarkerSpacing = 16;
  constexpr double kTop = (2 * kMarkerSpacing) + 8;

  auto [min_ms, max_ms] = std::ranges::minmax(values_ms);
  for (const HistogramMarker& marker : markers) {
    min_ms = std::min(min_ms, marker.value_ms);
    max_ms = std::max(max_ms, marker.value_ms);
  }
  const Axis x_axis = Axis::CreateLogarithmic(min_ms, max_ms, kLeft, kRight);
  std::vector<double> counts(kBinCount);
  for (const double value : values_ms) {
    const auto index = static_cast<size_t>((x_axis.GetCoordinate(value) - kLeft) / kBinWidth);
    ++counts[std::min(index, kBinCount - 1)];
  }
  const Axis y_axis = {0, std::max(std::ranges::max(counts), 7.0), kBottom, kTop};

  SvgImage image(kWidth, kBottom + kBottomMargin, "Number of migrations by duration");
  image.AddVerticalGrid(x_axis, kTop, kBottom, "ms");
  image.AddHorizontalGrid(y_axis, kLeft, kRight, "");
  for (size_t index = 0; index < kBinCount; ++index) {
    if (counts[index] == 0) continue;
    const double left = kLeft + (index * kBinWidth);
    // A lone outlier must stay visible beside a bin of thousands.
    const double top = std::min(y_axis.GetCoordinate(counts[index]), kBottom - 3);
    image.BeginGroup(fmt::format("migrations: {}", counts[index]));
    image.AddRectangle("bin", {left, top}, {left + kBinWidth - 1, kBottom});
    image.EndGroup();
  }
  double label_y = kMarkerSpacing / 2;
  for (const HistogramMarker& marker : markers) {
    const double x = x_axis.GetCoordinate(marker.value_ms);
    const bool is_on_right = x > kWidth * 0.4;
    image.AddLine("marker", {{x, label_y - 6}, {x, kBottom}});
    image.AddText(is_on_right ? "marker-label end" : "marker-label",
                  {x + (is_on_right ? -5 : 5), label_y},
                  fmt::format("{} {} ms", marker.label, FormatFigure(marker.value_ms)));
    label_y += kMarkerSpacing;
  }
  return image.Finish();
}

}  // namespace cutover

#include "report/svg.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "absl/strings/str_replace.h"

namespace cutover {
namespace {

// Values below a microsecond share the lowest coordinate.
constexpr double kMinLogarithmicValue = 1e-3;

// The series ..., 0.5, 1, 2, 5, 10, ..., in which 1 has index 0.
double GetRoundValue(int index) {
  const int power = static_cast<int>(std::floor(index / 3.0));
  return std::array{1, 2, 5}.at(index - (3 * power)) * std::pow(10, power);
}

// The index of the first round value that is at least `value`, which is positive.
int FindRoundIndex(double value) {
  int index = 3 * static_cast<int>(std::floor(std::log10(value)));
  while (GetRoundValue(index) < value) ++index;
  return index;
}

}  // namespace

std::string EscapeHtml(std::string_view text) {
  return absl::StrReplaceAll(
      std::string(text),
      {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

Axis Axis::CreateLogarithmic(double min_value, double max_value, double start, double end) {
  const int min_index = FindRoundIndex(std::max(min_value, kMinLogarithmicValue));
  const int first = GetRoundValue(min_index) > min_value ? min_index - 1 : min_index;
  const int last = std::max(FindRoundIndex(std::max(max_value, kMinLogarithmicValue)), first + 1);
  return {GetRoundValue(first), GetRoundValue(last), start, end, true};
}

double Axis::GetCoordinate(double value) const {
  value = std::clamp(value, min, max);
  const double fraction =
      is_logarithmic ? std::log(value / min) / std::log(max / min) : (value - min) / (max - min);
  return std::lerp(start, end, fraction);
}

std::vector<double> Axis::GetTicks(int max_count) const {
  std::vector<double> ticks;
  if (is_logarithmic) {
    const int first = FindRoundIndex(min);
    const int last = FindRoundIndex(max);
    for (int index = first; index <= last; ++index) {
      if (last - first <= max_count || index % 3 == 0) ticks.push_back(GetRoundValue(index));
    }
    return ticks;
  }
  const double step = GetRoundValue(FindRoundIndex((max - min) / max_count));
  for (auto index = std::lround(std::ceil(min / step)); index * step <= max; ++index) {
    ticks.push_back(index * step);
  }
  return ticks;
}

SvgImage::SvgImage(double width, double height, std::string_view description)
    : markup_(fmt::format(R"(<svg viewBox="0 0 {:.0f} {:.0f}" role="img" aria-label="{}">)", width,
                          height, EscapeHtml(description))) {}

void SvgImage::AddRectangle(std::string_view style, Point corner, Point opposite_corner) {
  markup_ += fmt::format(
      R"(<rect class="{}" x="{:.1f}" y="{:.2f}" width="{:.1f}" height="{:.2f}"/>)", style,
      std::min(corner.x, opposite_corner.x), std::min(corner.y, opposite_corner.y),
      std::abs(corner.x - opposite_corner.x), std::abs(corner.y - opposite_corner.y));
}

void SvgImage::AddLine(std::string_view style, const std::vector<Point>& points) {
  markup_ += fmt::format(R"(<polyline class="{}" points=")", style);
  for (const Point& point : points) markup_ += fmt::format("{:.1f},{:.1f} ", point.x, point.y);
  markup_ += "\"/>\n";
}

void SvgImage::AddText(std::string_view style, Point anchor, std::string_view text) {
  markup_ += fmt::format("<text class=\"{}\" x=\"{:.1f}\" y=\"{:.1f}\">{}</text>\n", style,
                         anchor.x, anchor.y, EscapeHtml(text));
}

void SvgImage::BeginGroup(std::string_view tooltip) {
  markup_ += fmt::format("<g><title>{}</title>", EscapeHtml(tooltip));
}

void SvgImage::EndGroup() { markup_ += "</g>\n"; }

void SvgImage::AddVerticalGrid(const Axis& x_axis, double top, double bottom,
                               std::string_view unit) {
  for (const double tick : x_axis.GetTicks(static_cast<int>((x_axis.end - x_axis.start) / 64))) {
    const double x = x_axis.GetCoordinate(tick);
    AddLine("grid", {{x, top}, {x, bottom}});
    AddText("middle", {x, bottom + 12}, fmt::format("{:g} {}", tick, unit));
  }
}

void SvgImage::AddHorizontalGrid(const Axis& y_axis, double left, double right,
                                 std::string_view unit) {
  for (const double tick : y_axis.GetTicks(7)) {
    const double y = y_axis.GetCoordinate(tick);
    AddLine("grid", {{left, y}, {right, y}});
    AddText("end", {left - 8, y}, fmt::format("{:g} {}", tick, unit));
  }
}

}  // namespace cutover

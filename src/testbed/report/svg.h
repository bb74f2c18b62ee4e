#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace cutover {

// Makes `text` safe as an element's content or a quoted attribute's value.
std::string EscapeHtml(std::string_view text);

// Maps the values from `min` to `max` onto the coordinates from `start` to `end`.
struct Axis {
  double min = 0;
  double max = 1;
  double start = 0;
  double end = 1;
  bool is_logarithmic = false;

  // A logarithmic axis that encloses the values, with ends such as 0.2, 5 or 100.
  static Axis CreateLogarithmic(double min_value, double max_value, double start, double end);

  // Clamps to the axis.
  double GetCoordinate(double value) const;

  // Round values, for grid lines.
  std::vector<double> GetTicks(int max_count) const;
};

struct Point {
  double x = 0;
  double y = 0;
};

// Builds an inline SVG image. Each `style` lists classes of the page's style sheet; all other text
// is escaped.
class SvgImage {
 public:
  SvgImage(double width, double height, std::string_view description);

  void AddRectangle(std::string_view style, Point corner, Point opposite_corner);
  void AddLine(std::string_view style, const std::vector<Point>& points);
  void AddText(std::string_view style, Point anchor, std::string_view text);

  // The shapes between these two calls share a tooltip.
  void BeginGroup(std::string_view tooltip);
  void EndGroup();

  // Grid lines across the plot, each labelled with its value and `unit`.
  void AddVerticalGrid(const Axis& x_axis, double top, double bottom, std::string_view unit);
  void AddHorizontalGrid(const Axis& y_axis, double left, double right, std::string_view unit);

  std::string Finish() const { return markup_ + "</svg>\n"; }

 private:
  std::string markup_;
};

}  // namespace cutover

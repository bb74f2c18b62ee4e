#include "report/targets.h"

#include "report/figures.h"

namespace cutover {
namespace {

using Json = nlohmann::ordered_json;

struct Figure {
  const Json* parent = nullptr;
  // Null unless the key names a number, whose value is JSON's null if it is unknown.
  const Json* number = nullptr;
};

Figure FindFigure(const Json& figures, std::string_view key) {
  const size_t period = key.find('.');
  const auto member = figures.find(key.substr(0, period));
  if (member == figures.end()) return {};
  if (period != std::string_view::npos) return FindFigure(*member, key.substr(period + 1));
  return member->is_number() || member->is_null() ? Figure{&figures, &*member} : Figure{};
}

}  // namespace

bool IsTargetKey(std::string_view key) {
  return FindFigure(ConvertFiguresToJson({}), key).number != nullptr;
}

std::vector<TargetResult> EvaluateTargets(const Report& report) {
  const Json figures = ConvertFiguresToJson(report);
  std::vector<TargetResult> results;
  for (const Target& target : report.targets) {
    TargetResult& result = results.emplace_back(TargetResult{target});
    const Figure figure = FindFigure(figures, target.key);
    if (figure.number == nullptr || figure.number->is_null()) continue;
    result.actual = figure.number->get<double>();
    result.was_measured =
        target.key.ends_with(".count") || figure.parent->value("count", uint64_t{1}) > 0;
    result.is_met = result.was_measured &&
                    (target.bound == TargetBound::kAtMost ? result.actual <= target.limit
                                                          : result.actual >= target.limit);
  }
  return results;
}

}  // namespace cutover

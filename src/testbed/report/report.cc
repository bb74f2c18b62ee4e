#include "report/report.h"

#include <algorithm>

namespace cutover {

Distribution SummarizeNanoseconds(const Histogram& histogram) {
  const auto get_quantile_ms = [&](double fraction) {
    return static_cast<double>(histogram.GetQuantile(fraction)) / 1e6;
  };
  return {histogram.GetCount(), get_quantile_ms(0.5), get_quantile_ms(0.99), get_quantile_ms(0.999),
          get_quantile_ms(1)};
}

Distribution SummarizeMilliseconds(std::vector<double> values_ms) {
  if (values_ms.empty()) return {};
  std::ranges::sort(values_ms);
  const auto get_quantile = [&](size_t per_mille) {
    return values_ms[(values_ms.size() * per_mille - 1) / 1000];
  };
  return {values_ms.size(), get_quantile(500), get_quantile(990), get_quantile(999),
          values_ms.back()};
}

}  // namespace cutover

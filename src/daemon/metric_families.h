#pragma once

#include <prometheus/metric_family.h>

#include <string_view>
#include <vector>

#include "base/histogram.h"

namespace cutover {

// The bounds of every histogram, in seconds. The alert rules name 0.2.
inline const std::vector<double> kHistogramBounds = {
    0.0001, 0.0002, 0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 1, 5};

// The result of one scrape. Each name gets the prefix "cutover_". The samples of one name must be
// added consecutively.
class MetricFamilies {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  void AddGauge(std::string_view name, std::string_view help, double value, Labels labels = {});
  // Appends "_total" to the name.
  void AddCounter(std::string_view name, std::string_view help, double value);
  // Converts `nanoseconds` to seconds.
  void AddHistogram(std::string_view name, std::string_view help, const Histogram& nanoseconds);

  std::vector<prometheus::MetricFamily> Release() && { return std::move(families_); }

 private:
  prometheus::ClientMetric& AddSample(prometheus::MetricType type, std::string_view name,
                                      std::string_view help);

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace cutover

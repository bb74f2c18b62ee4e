#include "daemon/metric_families.h"

#include <fmt/format.h>

#include <limits>

namespace cutover {

using prometheus::MetricType;

prometheus::ClientMetric& MetricFamilies::AddSample(MetricType type, std::string_view name,
                                                    std::string_view help) {
  const std::string full_name =
      fmt::format("cutover_{}{}", name, type == MetricType::Counter ? "_total" : "");
  if (families_.empty() || families_.back().name != full_name) {
    families_.push_back({full_name, std::string(help), type});
  }
  return families_.back().metric.emplace_back();
}

void MetricFamilies::AddGauge(std::string_view name, std::string_view help, double value,
                              Labels labels) {
  prometheus::ClientMetric& metric = AddSample(MetricType::Gauge, name, help);
  metric.label = std::move(labels);
  metric.gauge.value = value;
}

void MetricFamilies::AddCounter(std::string_view name, std::string_view help, double value) {
  AddSample(MetricType::Counter, name, help).counter.value = value;
}

void MetricFamilies::AddHistogram(std::string_view name, std::string_view help,
                                  const Histogram& nanoseconds) {
  prometheus::ClientMetric::Histogram& histogram =
      AddSample(MetricType::Histogram, name, help).histogram;
  histogram.sample_count = nanoseconds.GetCount();
  histogram.sample_sum = static_cast<double>(nanoseconds.GetSum()) / 1e9;
  for (const double bound : kHistogramBounds) {
    histogram.bucket.push_back({nanoseconds.CountAtMost(FromSeconds(bound).count()), bound});
  }
  histogram.bucket.push_back({histogram.sample_count, std::numeric_limits<double>::infinity()});
}

}  // namespace cutover

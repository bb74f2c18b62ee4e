#include "drain/report/time_breakdown.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "drain/report/straggler_cause.h"

namespace cutover {
namespace {

using Sources = std::vector<SourceHistory>;

constexpr double kNotEnded = std::numeric_limits<double>::infinity();
constexpr size_t kMaxLastHostCount = 5;
constexpr size_t kMaxSeriesCount = 200;
constexpr int kIntervalCount = 100;

double GetStartSeconds(const SourceHistory& source) {
  if (source.attempts.empty()) return kNotEnded;
  return std::max(std::ranges::min_element(source.attempts, {}, &TimedAttempt::start)->start, 0.0);
}

double GetFirstCopySeconds(const SourceHistory& source) {
  if (source.remaining_bytes > 0) return kNotEnded;
  double seconds = 0;
  for (const TimedAttempt& attempt : source.attempts) {
    seconds = std::max(seconds, attempt.first_round_end);
  }
  return seconds;
}

// Quantiles are nearest ranks.
v1::TimeBreakdown::Phase SummarizePhase(
    const Sources& sources, absl::FunctionRef<double(const SourceHistory&)> get_seconds) {
  std::vector<double> times(sources.size());
  std::ranges::transform(sources, times.begin(), get_seconds);
  std::ranges::sort(times);
  const auto get_quantile = [&](size_t percent) {
    return times[(times.size() * percent - 1) / 100];
  };
  v1::TimeBreakdown::Phase phase;
  if (std::isfinite(get_quantile(50))) phase.set_p50(get_quantile(50));
  if (std::isfinite(get_quantile(90))) phase.set_p90(get_quantile(90));
  if (!std::isfinite(times.back())) return phase;
  phase.set_max(times.back());
  phase.set_mean(std::reduce(times.begin(), times.end()) / static_cast<double>(times.size()));
  return phase;
}

std::string GetShareName(v1::Bottleneck bottleneck) {
  if (bottleneck == v1::BOTTLENECK_UNSPECIFIED) return "none";
  const std::string& name = v1::Bottleneck_Name(bottleneck);
  return absl::AsciiStrToLower(name.substr(name.find('_') + 1));
}

void AddShares(const Sources& sources, v1::TimeBreakdown& breakdown) {
  SourceActivity total;
  for (const SourceHistory& source : sources) {
    const SourceActivity activity = MeasureActivity(source, breakdown.measured_seconds());
    std::ranges::transform(total.seconds, activity.seconds, total.seconds.begin(), std::plus());
    std::ranges::transform(total.bottleneck_seconds, activity.bottleneck_seconds,
                           total.bottleneck_seconds.begin(), std::plus());
  }
  const auto set_share = [&](std::string_view name, double seconds,
                             v1::TimeBreakdown::Share& share) {
    share.set_name(std::string(name));
    share.set_fraction(seconds / (breakdown.measured_seconds() * breakdown.source_count()));
  };
  for (size_t index = 0; index < total.seconds.size(); ++index) {
    set_share(kActivityNames[index], total.seconds[index],
              IsSending(static_cast<Activity>(index)) ? *breakdown.add_sending()
                                                      : *breakdown.add_waiting());
  }
  for (int index = 0; index < v1::Bottleneck_ARRAYSIZE; ++index) {
    if (!v1::Bottleneck_IsValid(index)) continue;
    set_share(GetShareName(static_cast<v1::Bottleneck>(index)), total.bottleneck_seconds[index],
              *breakdown.add_bottlenecks());
  }
}

// `sources` has the latest first.
void AddLastHosts(const Sources& sources, v1::TimeBreakdown& breakdown) {
  std::vector<SourceActivity> activities;
  for (const SourceHistory& source : sources) {
    activities.push_back(
        MeasureActivity(source, std::min(source.GetFinishSeconds(), breakdown.end_seconds())));
  }
  const MedianSource median(activities);
  for (size_t index = 0; index < std::min(sources.size(), kMaxLastHostCount); ++index) {
    const double finish_seconds = sources[index].GetFinishSeconds();
    if (finish_seconds < breakdown.measured_seconds()) break;
    v1::TimeBreakdown::LastHost& host = *breakdown.add_last_hosts();
    host.set_host(sources[index].name);
    if (std::isfinite(finish_seconds)) host.set_finish_seconds(finish_seconds);
    host.set_remaining_vm_count(sources[index].remaining_vm_count);
    ExplainStraggler(activities[index], median, host);
  }
}

double GetSampleSeconds(const v1::TimeBreakdown& breakdown, int index) {
  return breakdown.end_seconds() * index / kIntervalCount;
}

void AddRemainingBytes(const SourceHistory& source, v1::TimeBreakdown& breakdown) {
  v1::TimeBreakdown::Series& series = *breakdown.add_remaining_bytes();
  series.set_name(source.name);
  const std::vector<AttemptSegment> segments = ListSegments(source);
  for (int index = 0; index <= kIntervalCount; ++index) {
    auto size_bytes = static_cast<double>(source.remaining_bytes);
    for (const AttemptSegment& segment : segments) {
      if (segment.activity != Activity::kFirstCopy) continue;
      size_bytes += static_cast<double>(segment.attempt->guest_bytes) *
                    (1 - segment.GetProgress(GetSampleSeconds(breakdown, index)));
    }
    series.add_values(static_cast<float>(size_bytes));
  }
}

void AddLinkUse(const Sources& sources, const DrainLimit& limit, v1::TimeBreakdown& breakdown) {
  std::vector<AttemptSegment> segments;
  for (const SourceHistory& source : sources) {
    if (!limit.sources.contains(source.name)) continue;
    std::ranges::copy_if(
        ListSegments(source), std::back_inserter(segments), [&](const AttemptSegment& segment) {
          return segment.wire_bytes > 0 &&
                 !limit.bypassed_destinations.contains(segment.attempt->destination);
        });
  }
  const auto measure_use = [&](double start, double end) {
    double size_bytes = 0;
    for (const AttemptSegment& segment : segments) {
      size_bytes += segment.wire_bytes * (segment.GetProgress(end) - segment.GetProgress(start));
    }
    return size_bytes / (limit.bytes_per_second * (end - start));
  };
  breakdown.set_tightest_link_use(measure_use(0, breakdown.measured_seconds()));
  for (int index = 0; index < kIntervalCount; ++index) {
    breakdown.add_tightest_link_series(static_cast<float>(
        measure_use(GetSampleSeconds(breakdown, index), GetSampleSeconds(breakdown, index + 1))));
  }
}

}  // namespace

v1::TimeBreakdown ComputeTimeBreakdown(Sources sources, const std::optional<DrainLimit>& limit,
                                       double end_seconds) {
  v1::TimeBreakdown breakdown;
  if (limit.has_value()) {
    breakdown.set_limit_seconds(limit->seconds);
    breakdown.set_limit_method(limit->method);
  }
  breakdown.set_end_seconds(end_seconds);
  std::erase_if(sources, [](const SourceHistory& source) {
    return source.attempts.empty() && source.remaining_vm_count == 0;
  });
  if (sources.empty()) return breakdown;
  std::ranges::stable_sort(sources, std::greater(), [](const SourceHistory& source) {
    return std::pair(source.GetFinishSeconds(), source.remaining_bytes);
  });
  breakdown.set_source_count(sources.size());
  *breakdown.mutable_start() =
      SummarizePhase(sources, [](const auto& source) { return GetStartSeconds(source); });
  *breakdown.mutable_first_copy() =
      SummarizePhase(sources, [](const auto& source) { return GetFirstCopySeconds(source); });
  *breakdown.mutable_finish() =
      SummarizePhase(sources, [](const auto& source) { return source.GetFinishSeconds(); });
  breakdown.set_measured_seconds(breakdown.finish().has_p90() ? breakdown.finish().p90()
                                                              : end_seconds);
  if (breakdown.measured_seconds() <= 0 || end_seconds <= 0) return breakdown;

  AddShares(sources, breakdown);
  AddLastHosts(sources, breakdown);
  for (size_t index = 0; index < std::min(sources.size(), kMaxSeriesCount); ++index) {
    AddRemainingBytes(sources[index], breakdown);
  }
  if (limit.has_value()) AddLinkUse(sources, *limit, breakdown);
  return breakdown;
}

}  // namespace cutover

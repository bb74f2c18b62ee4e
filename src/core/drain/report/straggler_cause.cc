#include "drain/report/straggler_cause.h"

#include <absl/functional/function_ref.h>
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/units.h"

namespace cutover {
namespace {

// A source that takes at most this many times the median's time is no straggler.
constexpr double kStragglerFactor = 1.1;
// A destination is the slow part if the same source sent this many times faster to its others, and
// so did the median source. A source that outlasts the others on a shared uplink shows only the
// former.
constexpr double kSlowDestinationFactor = 2;

struct Term {
  double excess_seconds = 0;
  std::string cause;
  std::string detail;
};

struct ActivityText {
  Activity activity;
  std::string_view cause;
  std::string_view description;
};

constexpr std::array<ActivityText, 7> kActivityTexts = {{
    {Activity::kLaterRounds, "dirty_pages", "sending dirty pages again"},
    {Activity::kFailedAttempts, "failed_attempts", "sending for attempts that failed"},
    {Activity::kHandoff, "handoffs", "waiting for handoffs"},
    {Activity::kPeers, "peers", "waiting for peers to prepare"},
    {Activity::kAdmission, "admission", "waiting for admission or for its turn to send"},
    {Activity::kPlacement, "no_attempt", "holding VMs with no attempt in flight"},
    {Activity::kStart, "late_start", "before its first attempt"},
}};

double GetTotalSeconds(const SourceActivity& source) {
  return std::reduce(source.seconds.begin(), source.seconds.end());
}

double GetRate(double size_bytes, double seconds) { return seconds > 0 ? size_bytes / seconds : 0; }

double GetRate(const SourceActivity::Transfer& transfer) {
  return GetRate(transfer.wire_bytes, transfer.seconds);
}

double GetCopyRate(const SourceActivity& source) {
  return GetRate(source.guest_bytes, source.GetSeconds(Activity::kFirstCopy));
}

double GetWireRate(const SourceActivity& source) {
  SourceActivity::Transfer total;
  for (const auto& [name, transfer] : source.destinations) {
    total.seconds += transfer.seconds;
    total.wire_bytes += transfer.wire_bytes;
  }
  return GetRate(total);
}

double FindMedian(const std::vector<SourceActivity>& sources,
                  absl::FunctionRef<double(const SourceActivity&)> get_value) {
  std::vector<double> values(sources.size());
  std::ranges::transform(sources, values.begin(), get_value);
  const auto middle = values.begin() + std::ssize(values) / 2 - (values.size() % 2 == 0 ? 1 : 0);
  std::ranges::nth_element(values, middle);
  return *middle;
}

// A lone transfer cannot tell its source's link from the rest of its path.
std::string FindSlowPart(const SourceActivity& source, const MedianSource& median,
                         const std::string& destination) {
  const auto& times = source.bottleneck_seconds;
  const auto bottleneck = std::ranges::max_element(times) - times.begin();
  const SourceActivity::Transfer& main = source.destinations.at(destination);
  const auto get_excess_seconds = [&](const SourceActivity::Transfer& transfer) {
    return std::max(transfer.seconds - (transfer.wire_bytes / median.wire_rate), 0.0);
  };
  SourceActivity::Transfer others;
  double other_excess_seconds = 0;
  for (const auto& [name, transfer] : source.destinations) {
    if (name == destination || transfer.wire_bytes == 0) continue;
    others.seconds += transfer.seconds;
    others.wire_bytes += transfer.wire_bytes;
    other_excess_seconds += get_excess_seconds(transfer);
  }
  // A source that was slow for only a part of the drain also has fast destinations.
  if (kSlowDestinationFactor * other_excess_seconds > get_excess_seconds(main))
    return "slow_source";
  if (std::min(GetRate(others), median.wire_rate) > kSlowDestinationFactor * GetRate(main) ||
      bottleneck == v1::BOTTLENECK_DESTINATION) {
    return "slow_destination";
  }
  const bool is_own = bottleneck != v1::BOTTLENECK_UNSPECIFIED && bottleneck != v1::BOTTLENECK_PATH;
  return is_own || others.wire_bytes > 0 ? "slow_source" : "slow_path";
}

std::vector<Term> ListTerms(const SourceActivity& source, const MedianSource& median,
                            const std::string& destination) {
  std::vector<Term> terms;
  for (const auto& [activity, cause, description] : kActivityTexts) {
    const double seconds = source.GetSeconds(activity);
    const double median_seconds = median.activity.GetSeconds(activity);
    terms.push_back(
        {seconds - median_seconds, std::string(cause),
         fmt::format("{:.2f} s {}, against {:.2f} s", seconds, description, median_seconds)});
  }
  if (median.copy_rate == 0 || median.wire_rate == 0 || destination.empty()) return terms;
  terms.push_back(
      {(source.guest_bytes - median.activity.guest_bytes) / median.copy_rate, "more_work",
       fmt::format("copied {}, against {}", FormatSize(std::llround(source.guest_bytes)),
                   FormatSize(std::llround(median.activity.guest_bytes)))});
  const SourceActivity::Transfer& transfer = source.destinations.at(destination);
  terms.push_back(
      {source.GetSeconds(Activity::kFirstCopy) - (source.guest_bytes / median.copy_rate),
       FindSlowPart(source, median, destination),
       fmt::format("copied at {}, against {}; it sent to {} for {:.2f} s at {}",
                   FormatRate(std::llround(GetCopyRate(source))),
                   FormatRate(std::llround(median.copy_rate)), destination, transfer.seconds,
                   FormatRate(std::llround(GetRate(transfer))))});
  return terms;
}

}  // namespace

MedianSource::MedianSource(const std::vector<SourceActivity>& activities)
    : total_seconds(
          FindMedian(activities, [](const auto& source) { return GetTotalSeconds(source); })),
      copy_rate(FindMedian(activities, [](const auto& source) { return GetCopyRate(source); })),
      wire_rate(FindMedian(activities, [](const auto& source) { return GetWireRate(source); })) {
  activity.guest_bytes =
      FindMedian(activities, [](const auto& source) { return source.guest_bytes; });
  for (size_t index = 0; index < activity.seconds.size(); ++index) {
    activity.seconds[index] =
        FindMedian(activities, [index](const auto& source) { return source.seconds[index]; });
  }
}

void ExplainStraggler(const SourceActivity& source, const MedianSource& median,
                      v1::TimeBreakdown::LastHost& host) {
  const auto main = std::ranges::max_element(
      source.destinations, {}, [](const auto& entry) { return entry.second.seconds; });
  if (main != source.destinations.end()) host.set_destination(main->first);
  const double excess_seconds = GetTotalSeconds(source) - median.total_seconds;
  if (GetTotalSeconds(source) <= kStragglerFactor * median.total_seconds) {
    // No source is much later than the others, so what matters is what they all did.
    const ActivityText longest = std::ranges::max(
        kActivityTexts, {},
        [&](const ActivityText& text) { return source.GetSeconds(text.activity); });
    const bool was_copying =
        source.GetSeconds(Activity::kFirstCopy) > source.GetSeconds(longest.activity);
    host.set_cause(host.has_finish_seconds()
                       ? "none"
                       : std::string(was_copying ? "first_copy" : longest.cause));
    host.set_detail(
        fmt::format("within 10% of the median source: {:.2f} s on the first copy, and {:.2f} s {}",
                    source.GetSeconds(Activity::kFirstCopy), source.GetSeconds(longest.activity),
                    longest.description));
    return;
  }
  const Term largest =
      std::ranges::max(ListTerms(source, median, host.destination()), {}, &Term::excess_seconds);
  host.set_cause(largest.cause);
  host.set_detail(
      fmt::format("{:.2f} s behind the median source: {}", excess_seconds, largest.detail));
}

}  // namespace cutover

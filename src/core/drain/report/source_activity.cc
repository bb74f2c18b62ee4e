#include "drain/report/source_activity.h"

#include <algorithm>
#include <limits>

namespace cutover {
namespace {

// The floor lets a round that sends nothing count while it is the only one.
double GetWeight(const AttemptSegment& segment) {
  return IsSending(segment.activity)
             ? std::max(segment.wire_bytes / (segment.end - segment.start), 1.0)
             : 0;
}

// Adds an interval in which all of `active`, which is not empty, are under way.
void AddInterval(const std::vector<const AttemptSegment*>& active, double seconds,
                 SourceActivity& result) {
  double total_weight = 0;
  for (const AttemptSegment* segment : active) total_weight += GetWeight(*segment);
  if (total_weight == 0) {
    const Activity activity = std::ranges::min(active, {}, &AttemptSegment::activity)->activity;
    result.seconds.at(static_cast<size_t>(activity)) += seconds;
    return;
  }
  for (const AttemptSegment* segment : active) {
    if (!IsSending(segment->activity)) continue;
    const double share = seconds * GetWeight(*segment) / total_weight;
    const v1::Bottleneck bottleneck = segment->attempt->bottleneck;
    result.seconds.at(static_cast<size_t>(segment->activity)) += share;
    result.bottleneck_seconds.at(v1::Bottleneck_IsValid(bottleneck) ? bottleneck : 0) += share;
    result.destinations[segment->attempt->destination].seconds += share;
  }
}

}  // namespace

double SourceHistory::GetFinishSeconds() const {
  if (remaining_vm_count > 0) return std::numeric_limits<double>::infinity();
  double seconds = 0;
  for (const TimedAttempt& attempt : attempts) seconds = std::max(seconds, attempt.end);
  return seconds;
}

double AttemptSegment::GetProgress(double seconds) const {
  if (seconds >= end) return 1;
  return seconds <= start ? 0 : (seconds - start) / (end - start);
}

std::vector<AttemptSegment> ListSegments(const SourceHistory& source) {
  std::vector<AttemptSegment> segments;
  for (const TimedAttempt& attempt : source.attempts) {
    double start = std::max(attempt.start, 0.0);
    const auto add_segment = [&](Activity activity, double end, uint64_t wire_bytes = 0) {
      if (IsSending(activity) && attempt.result == TimedAttempt::Result::kFailed) {
        activity = Activity::kFailedAttempts;
      }
      end = std::max(start, end);
      segments.push_back({&attempt, activity, start, end, static_cast<double>(wire_bytes)});
      start = end;
    };
    const uint64_t first_bytes = std::min(attempt.first_round_bytes, attempt.wire_bytes);
    add_segment(Activity::kAdmission, attempt.first_page);
    add_segment(Activity::kFirstCopy, attempt.first_round_end, first_bytes);
    add_segment(Activity::kPeers, attempt.prepared);
    add_segment(Activity::kLaterRounds, attempt.pause, attempt.wire_bytes - first_bytes);
    add_segment(Activity::kHandoff, attempt.end);
  }
  return segments;
}

SourceActivity MeasureActivity(const SourceHistory& source, double end_seconds) {
  SourceActivity result;
  std::vector<AttemptSegment> segments = ListSegments(source);
  std::ranges::stable_sort(segments, {}, &AttemptSegment::start);
  for (const AttemptSegment& segment : segments) {
    const double progress = segment.GetProgress(end_seconds);
    if (segment.wire_bytes > 0) {
      result.destinations[segment.attempt->destination].wire_bytes += progress * segment.wire_bytes;
    }
    if (segment.activity == Activity::kFirstCopy) {
      result.guest_bytes += progress * static_cast<double>(segment.attempt->guest_bytes);
    }
  }

  const double finish_seconds = source.GetFinishSeconds();
  std::vector<const AttemptSegment*> active;
  auto next = segments.begin();
  for (double now = 0; now < end_seconds;) {
    for (; next != segments.end() && next->start <= now; ++next) active.push_back(&*next);
    std::erase_if(active, [now](const AttemptSegment* segment) { return segment->end <= now; });
    double until = next == segments.end() ? end_seconds : std::min(next->start, end_seconds);
    for (const AttemptSegment* segment : active) until = std::min(until, segment->end);
    if (active.empty()) {
      Activity activity = next == segments.begin() ? Activity::kStart : Activity::kPlacement;
      if (now >= finish_seconds) activity = Activity::kOtherSources;
      result.seconds.at(static_cast<size_t>(activity)) += until - now;
    } else {
      AddInterval(active, until - now, result);
    }
    now = until;
  }
  return result;
}

}  // namespace cutover

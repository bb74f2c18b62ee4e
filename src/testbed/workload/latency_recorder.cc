#include "workload/latency_recorder.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/prefetch.h"

namespace cutover {
namespace {

constexpr int64_t kSliceNanoseconds = kSliceDuration.count();
// Past this, slow operations count as healthy, which can only overstate healthy_latency_ms.
constexpr uint64_t kMaxSlowRecordCount = 2'000'000;
// An unplanned fault is an outage of seconds, on a network whose ordinary latency is unknown. A
// lower threshold could log most operations, so it ends after kMaxShortRecordCount records.
constexpr Duration kUnplannedFaultThreshold = 100ms;
constexpr uint64_t kMaxShortRecordCount = 20'000;

// A track's header and its first suffix maxima, which are all that most calls touch.
constexpr size_t kTrackPrefetchBytes = 72;

constexpr size_t kMinLongRunLength = 8;

// Faster operations count as healthy without a look at the faults.
Duration GetSlowThreshold(const Scenario& scenario) {
  const bool has_restart = std::ranges::any_of(
      scenario.steps, [](const ScenarioStep& step) { return step.action == StepAction::kRestart; });
  if (scenario.faults.empty() && !has_restart) {
    return scenario.has_unplanned_faults ? kUnplannedFaultThreshold : Duration::zero();
  }
  Duration excess = 10ms;
  for (const ScenarioFault& fault : scenario.faults) {
    if (fault.action == FaultAction::kDelay) excess = std::min(excess, fault.delay);
    // Many losses are repaired before the timeout.
    if (fault.action == FaultAction::kLoss) excess = std::min<Duration>(excess, 5ms);
  }
  return scenario.cluster.round_trip + std::max<Duration>(excess, 1ms);
}

uint32_t DivideRoundingUp(uint64_t value, uint64_t divisor) {
  return static_cast<uint32_t>(std::min<uint64_t>((value + divisor - 1) / divisor, UINT32_MAX));
}

uint64_t GetLatency(const AcknowledgedCall& call) {
  return std::max<int64_t>(call.end_time - call.scheduled_time, 0);
}

uint32_t GetLatencyMicroseconds(const AcknowledgedCall& call) {
  return DivideRoundingUp(GetLatency(call), 1000);
}

bool IsSameRun(const AcknowledgedCall& first, const AcknowledgedCall& second) {
  return first.sender == second.sender && first.target == second.target &&
         first.target_epoch == second.target_epoch && first.end_time == second.end_time;
}

// Records each call in the slice in which it was scheduled. `initialize` completes a new slice.
template <typename Slice, typename Initialize>
void RecordInSlices(CallRun calls, uint64_t max_slice, std::vector<Slice*>& slices, Ledger& ledger,
                    const Initialize& initialize) {
  for (const int64_t time : calls.scheduled_times) {
    const uint64_t index = static_cast<uint64_t>(time) / kSliceNanoseconds;
    if (index >= slices.size() || slices[index] == nullptr) [[unlikely]] {
      if (index > max_slice) continue;
      slices.resize(std::max(slices.size(), index + 1));
      slices[index] = ledger.AppendZeroed<Slice>(1).data();
      slices[index]->slice = static_cast<uint32_t>(index);
      initialize(*slices[index]);
    }
    slices[index]->latency.Record(GetLatencyMicroseconds(calls.GetCall(time)));
  }
}

// Returns false if the interval that they share would no longer be nearly all of each operation.
bool JoinSlowGroup(SlowOperations& group, const AcknowledgedCall& call) {
  const int64_t latest_start = std::max(group.latest_start, call.scheduled_time);
  const int64_t max_latency = std::max(group.max_latency, call.end_time - call.scheduled_time);
  if (group.sender != call.sender ||
      group.earliest_end - latest_start < max_latency - (max_latency / 16)) {
    return false;
  }
  group.latest_start = latest_start;
  group.max_latency = max_latency;
  ++group.count;
  return true;
}

// Two neighbours become one that is as long as the first and as late as the second. A window that
// starts between them is then overstated, so it takes the two whose distance is least for their
// age.
void MergeClosestMaxima(std::span<LatencyPoint> maxima, uint32_t now_tick) {
  size_t closest = 0;
  double least_distance = 1;
  for (size_t index = 0; index + 1 < maxima.size(); ++index) {
    const double distance =
        static_cast<double>(maxima[index + 1].end_tick - maxima[index].end_tick) /
        (static_cast<double>(now_tick - maxima[index].end_tick) + 1);
    if (distance < least_distance) {
      least_distance = distance;
      closest = index;
    }
  }
  maxima[closest + 1].latency_us = maxima[closest].latency_us;
  std::shift_left(maxima.begin() + closest, maxima.end(), 1);
}

void PushSuffixMaximum(TargetTrack& track, LatencyPoint point) {
  auto& maxima = track.suffix_maxima;
  uint32_t depth = track.depth;
  while (depth > 0 && maxima[depth - 1].latency_us <= point.latency_us) --depth;
  // Of the calls that one acknowledgment completes, only the longest matters.
  if (depth > 0 && maxima[depth - 1].end_tick >= point.end_tick) return;
  if (depth == maxima.size()) {
    MergeClosestMaxima(maxima, point.end_tick);
    --depth;
  }
  maxima[depth] = point;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  track.depth = depth + 1;
}

}  // namespace

LatencyRecorder::LatencyRecorder(const Topology& topology, Ledger& ledger)
    : topology_(topology),
      ledger_(ledger),
      recent_(ledger.AppendZeroed<RecentCalls>(1).front()),
      warmup_(topology.GetScenario().traffic.warmup.count()),
      baseline_start_(warmup_ / 2),
      baseline_window_count_(
          static_cast<uint32_t>(std::max<int64_t>(warmup_ / 2 / kSliceNanoseconds, 1))),
      max_slice_((warmup_ + topology.GetScenario().timeout.count() +
                  topology.GetScenario().traffic.cooldown.count()) /
                 kSliceNanoseconds),
      slow_threshold_(GetSlowThreshold(topology.GetScenario()).count()) {}

void LatencyRecorder::RecordCalls(const CallRun& calls) {
  if (calls.scheduled_times.size() < kMinLongRunLength) {
    for (const int64_t time : calls.scheduled_times) RecordCall(calls.GetCall(time));
    return;
  }
  // A target's calls are aggregated in the order of their end times.
  if (recent_.count > 0) AggregateRecentCalls();
  AggregateRun(calls);
}

void LatencyRecorder::AggregateRecentCalls() {
  constexpr size_t kMaxCallCount = std::tuple_size_v<decltype(recent_.calls)>;
  absl::InlinedVector<CallRun, kMaxCallCount> runs;
  std::array<int64_t, kMaxCallCount> scheduled_times;
  for (size_t index = 0; index < recent_.count;) {
    const AcknowledgedCall& first = recent_.calls[index];
    const size_t start = index;
    for (; index < recent_.count && IsSameRun(first, recent_.calls[index]); ++index) {
      scheduled_times[index] = recent_.calls[index].scheduled_time;
    }
    targets_.prefetch(first.target);
    runs.push_back({first.sender, first.target, first.target_epoch, first.end_time,
                    std::span(scheduled_times).subspan(start, index - start)});
  }
  for (const CallRun& calls : runs) {
    if (const auto entry = targets_.find(calls.target); entry != targets_.end()) {
      Prefetch(entry->second.track, kTrackPrefetchBytes);
    }
  }
  for (const CallRun& calls : runs) AggregateRun(calls);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  recent_.count = 0;
}

void LatencyRecorder::AggregateRun(const CallRun& calls) {
  RecordInSlices(calls, max_slice_, slices_, ledger_, [](TimeSlice& /*slice*/) {});
  const AcknowledgedCall longest = calls.GetCall(std::ranges::min(calls.scheduled_times));
  if (longest.scheduled_time < warmup_ && longest.end_time >= baseline_start_) {
    RecordBaseline(calls);
    RecordBaselineWindows(longest);
  }
  const bool may_target_migrate = topology_.MayMigrate(longest.target);
  if (may_target_migrate) RecordStallCandidate(longest);
  if (longest.end_time < warmup_) return;

  const bool is_involved = may_target_migrate || topology_.MayMigrate(longest.sender);
  Histogram& histogram =
      GetHistogram(is_involved ? LatencyClass::kInvolved : LatencyClass::kBystander);
  for (const int64_t time : calls.scheduled_times)
    histogram.Record(Duration(longest.end_time - time));
  if (!is_involved) RecordBystanders(calls);
  if (slow_threshold_ > 0) RecordExemptibleCalls(calls);
}

void LatencyRecorder::RecordInterval(LatencyClass latency_class, int64_t start_time,
                                     int64_t end_time) {
  if (end_time >= warmup_) GetHistogram(latency_class).Record(Duration(end_time - start_time));
}

// Of a pair's overlapping intervals only the longest is kept, so a fault costs one record a pair.
void LatencyRecorder::RecordSlowInterval(const SlowOperations& interval) {
  if (interval.latest_start < warmup_) return;
  SlowOperations*& latest = slow_intervals_[{interval.sender, interval.target}];
  if (latest == nullptr || latest->earliest_end < interval.latest_start) {
    latest = &ledger_.Append(SlowInterval{interval}).interval;
  } else if (interval.max_latency > latest->max_latency) {
    *latest = interval;
  }
}

Histogram& LatencyRecorder::GetHistogram(LatencyClass latency_class) {
  Histogram*& histogram = histograms_[static_cast<size_t>(latency_class)];
  if (histogram == nullptr) {
    LatencyHistogram& record = ledger_.AppendZeroed<LatencyHistogram>(1).front();
    record.latency_class = latency_class;
    histogram = &record.nanoseconds;
  }
  return *histogram;
}

LatencyRecorder::Target& LatencyRecorder::GetTarget(VmIndex vm) {
  Target& target = targets_[vm];
  if (target.track == nullptr) target.track = &ledger_.Append(TargetTrack{.baseline{.target = vm}});
  return target;
}

LatencyRecorder::Backend& LatencyRecorder::GetBackend(VmIndex vm) {
  const auto [entry, is_new] = backends_.try_emplace(vm);
  if (is_new) {
    entry->second.has_migrating_guest = std::ranges::any_of(
        topology_.GetBackendGuests(vm), [&](VmIndex guest) { return topology_.MayMigrate(guest); });
  }
  return entry->second;
}

void LatencyRecorder::RecordBaseline(const CallRun& calls) {
  const auto is_in_baseline = [this](int64_t time) {
    return time >= baseline_start_ && time < warmup_;
  };
  if (std::ranges::none_of(calls.scheduled_times, is_in_baseline)) return;
  const auto record_calls = [&](Histogram& histogram) {
    for (const int64_t time : calls.scheduled_times) {
      if (is_in_baseline(time)) histogram.Record(Duration(calls.end_time - time));
    }
  };
  record_calls(GetHistogram(LatencyClass::kBaseline));
  if (!topology_.IsBackend(calls.sender)) return;
  Backend& backend = GetBackend(calls.sender);
  if (backend.baseline == nullptr) {
    LatencyHistogram& record = ledger_.AppendZeroed<LatencyHistogram>(1).front();
    record.latency_class = LatencyClass::kBackendBaseline;
    record.backend = calls.sender;
    backend.baseline = &record.nanoseconds;
  }
  record_calls(*backend.baseline);
}

// An operation counts in every window in which it was outstanding, so a run's longest covers all.
void LatencyRecorder::RecordBaselineWindows(const AcknowledgedCall& call) {
  const uint32_t latency_us = GetLatencyMicroseconds(call);
  Target& target = GetTarget(call.target);
  BaselineWindow& open = target.track->baseline;
  const int64_t first =
      std::max<int64_t>(call.scheduled_time - baseline_start_, 0) / kSliceNanoseconds;
  const int64_t last = std::min<int64_t>((call.end_time - baseline_start_) / kSliceNanoseconds,
                                         baseline_window_count_ - 1);
  for (auto window = static_cast<uint32_t>(first); window <= last; ++window) {
    if (window < open.window) {
      RecordClosedWindow(target, {call.target, window, latency_us});
      continue;
    }
    if (window > open.window) {
      if (open.latency_us > 0) RecordClosedWindow(target, open);
      open = {call.target, window, 0};
    }
    open.latency_us = std::max({open.latency_us, latency_us, 1U});
  }
}

// Behind a backlog, each operation spans windows that have closed, so a window has one record.
void LatencyRecorder::RecordClosedWindow(Target& target, const BaselineWindow& window) {
  target.closed_windows.resize(std::max<size_t>(target.closed_windows.size(), window.window + 1));
  BaselineWindow*& record = target.closed_windows[window.window];
  if (record == nullptr) record = &ledger_.Append(window);
  record->latency_us = std::max(record->latency_us, window.latency_us);
}

void LatencyRecorder::RecordBystanders(const CallRun& calls) {
  const VmIndex sender = calls.sender;
  if (!topology_.IsBackend(sender)) return;
  Backend& backend = GetBackend(sender);
  if (!backend.has_migrating_guest) return;
  RecordInSlices(calls, max_slice_, backend.slices, ledger_,
                 [&](BackendSlice& slice) { slice.backend = sender; });
}

void LatencyRecorder::RecordStallCandidate(const AcknowledgedCall& call) {
  const uint32_t latency_us = GetLatencyMicroseconds(call);
  Target& target = GetTarget(call.target);
  TargetTrack& track = *target.track;
  const auto epoch = static_cast<uint32_t>(call.target_epoch);
  if (epoch > track.epoch) {
    for (uint32_t index = 0; index < track.depth; ++index) {
      ledger_.Append(StallSample{call.target, track.suffix_maxima[index]});
    }
    track.depth = 0;
    track.max_latency_us = 0;
    track.epoch = epoch;
    target.sample_limit_us = 0;
  }
  const LatencyPoint point{DivideRoundingUp(call.end_time, kTickDuration.count()), latency_us};
  if (latency_us > track.max_latency_us && track.epoch > 1) {
    track.max_latency_us = latency_us;
    // Sharing a sample within 0.4% bounds them while a backlog makes each operation the longest.
    if (latency_us <= target.sample_limit_us) {
      target.prefix_sample->point.latency_us = latency_us;
    } else {
      target.prefix_sample = &ledger_.Append(StallSample{call.target, point});
      target.sample_limit_us = latency_us + (latency_us >> 8);
    }
  }
  PushSuffixMaximum(track, point);
}

void LatencyRecorder::RecordExemptibleCalls(const CallRun& calls) {
  SlowOperations** group = nullptr;
  for (const int64_t time : calls.scheduled_times) {
    const AcknowledgedCall call = calls.GetCall(time);
    if (call.end_time - call.scheduled_time >= slow_threshold_) {
      if (group == nullptr) group = &GetTarget(call.target).slow_operations;
      if ((*group != nullptr && JoinSlowGroup(**group, call)) || StartSlowGroup(call, *group))
        continue;
    }
    GetHistogram(LatencyClass::kUnlogged).Record(GetLatency(call));
  }
}

bool LatencyRecorder::StartSlowGroup(const AcknowledgedCall& call, SlowOperations*& group) {
  const int64_t latency = call.end_time - call.scheduled_time;
  if (slow_record_count_ == kMaxSlowRecordCount) return false;
  if (latency < kUnplannedFaultThreshold.count() && topology_.GetScenario().has_unplanned_faults) {
    if (short_record_count_ == kMaxShortRecordCount) return false;
    ++short_record_count_;
  }
  ++slow_record_count_;
  group = &ledger_.Append(
      SlowOperations{call.sender, call.target, 1, latency, call.scheduled_time, call.end_time});
  return true;
}

}  // namespace cutover

#include "workload/latency_recorder.h"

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
  }
  return scenario.cluster.round_trip + std::max<Duration>(excess, 1ms);
}

uint32_t DivideRoundingUp(int64_t value, int64_t divisor) {
  return static_cast<uint32_t>(std::min<int64_t>((value + divisor - 1) / divisor, UINT32_MAX));
}

template <typename Slice>
Slice& GetSlice(std::vector<Slice*>& slices, int64_t time, Ledger& ledger) {
  const auto index = static_cast<uint32_t>(time / kSliceNanoseconds);
  if (index >= slices.size()) slices.resize(index + 1);
  if (slices[index] == nullptr) {
    slices[index] = ledger.AppendZeroed<Slice>(1).data();
    slices[index]->slice = index;
  }
  return *slices[index];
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

void LatencyRecorder::AggregateRecentCalls() {
  const std::span<const AcknowledgedCall> calls = std::span(recent_.calls).first(recent_.count);
  for (const AcknowledgedCall& call : calls) targets_.prefetch(call.target);
  VmIndex last_target = kMaxVmCount;
  for (const AcknowledgedCall& call : calls) {
    if (std::exchange(last_target, call.target) == call.target) continue;
    if (const auto entry = targets_.find(call.target); entry != targets_.end()) {
      Prefetch(entry->second.track, kTrackPrefetchBytes);
    }
  }
  for (const AcknowledgedCall& call : calls) AggregateCall(call);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  recent_.count = 0;
}

void LatencyRecorder::AggregateCall(const AcknowledgedCall& call) {
  const int64_t latency = std::max<int64_t>(call.end_time - call.scheduled_time, 0);
  const uint32_t latency_us = DivideRoundingUp(latency, 1000);
  RecordSlice(call.scheduled_time, latency_us);
  if (call.scheduled_time < warmup_) RecordBaseline(call, latency_us);
  const bool may_target_migrate = topology_.MayMigrate(call.target);
  if (may_target_migrate) RecordStallCandidate(call, latency_us);
  if (call.end_time < warmup_) return;

  if (may_target_migrate || topology_.MayMigrate(call.sender)) {
    GetHistogram(LatencyClass::kInvolved).Record(latency);
  } else {
    RecordBystander(call, latency_us);
  }
  if (slow_threshold_ > 0 && (latency < slow_threshold_ || !LogSlowOperation(call))) {
    GetHistogram(LatencyClass::kUnlogged).Record(latency);
  }
}

void LatencyRecorder::RecordInterval(LatencyClass latency_class, int64_t start_time,
                                     int64_t end_time) {
  if (end_time >= warmup_) GetHistogram(latency_class).Record(Duration(end_time - start_time));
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
  if (last_target_.second != nullptr && last_target_.first == vm) return *last_target_.second;
  Target& target = targets_[vm];
  last_target_ = {vm, &target};
  if (target.track == nullptr) target.track = &ledger_.Append(TargetTrack{.baseline{.target = vm}});
  return target;
}

LatencyRecorder::Backend& LatencyRecorder::GetBackend(VmIndex vm) {
  if (last_backend_.second != nullptr && last_backend_.first == vm) return *last_backend_.second;
  const auto [entry, is_new] = backends_.try_emplace(vm);
  last_backend_ = {vm, &entry->second};
  if (is_new) {
    entry->second.has_migrating_guest = std::ranges::any_of(
        topology_.GetBackendGuests(vm), [&](VmIndex guest) { return topology_.MayMigrate(guest); });
  }
  return entry->second;
}

void LatencyRecorder::RecordSlice(int64_t scheduled_time, uint32_t latency_us) {
  if (scheduled_time / kSliceNanoseconds > max_slice_) return;
  GetSlice(slices_, scheduled_time, ledger_).latency.Record(latency_us);
}

void LatencyRecorder::RecordBaseline(const AcknowledgedCall& call, uint32_t latency_us) {
  if (call.end_time < baseline_start_) return;
  if (call.scheduled_time >= baseline_start_) {
    const Duration latency(call.end_time - call.scheduled_time);
    GetHistogram(LatencyClass::kBaseline).Record(latency);
    if (topology_.IsBackend(call.sender)) {
      Backend& backend = GetBackend(call.sender);
      if (backend.baseline == nullptr) {
        LatencyHistogram& record = ledger_.AppendZeroed<LatencyHistogram>(1).front();
        record.latency_class = LatencyClass::kBackendBaseline;
        record.backend = call.sender;
        backend.baseline = &record.nanoseconds;
      }
      backend.baseline->Record(latency);
    }
  }

  // An operation counts in every window in which it was outstanding.
  BaselineWindow& open = GetTarget(call.target).track->baseline;
  const int64_t first =
      std::max<int64_t>(call.scheduled_time - baseline_start_, 0) / kSliceNanoseconds;
  const int64_t last = std::min<int64_t>((call.end_time - baseline_start_) / kSliceNanoseconds,
                                         baseline_window_count_ - 1);
  for (auto window = static_cast<uint32_t>(first); window <= last; ++window) {
    if (window < open.window) {
      ledger_.Append(BaselineWindow{call.target, window, latency_us});
      continue;
    }
    if (window > open.window) {
      if (open.latency_us > 0) ledger_.Append(open);
      open = {call.target, window, 0};
    }
    open.latency_us = std::max({open.latency_us, latency_us, 1U});
  }
}

void LatencyRecorder::RecordBystander(const AcknowledgedCall& call, uint32_t latency_us) {
  GetHistogram(LatencyClass::kBystander).Record(Duration(call.end_time - call.scheduled_time));
  if (!topology_.IsBackend(call.sender) || call.scheduled_time / kSliceNanoseconds > max_slice_) {
    return;
  }
  Backend& backend = GetBackend(call.sender);
  if (!backend.has_migrating_guest) return;
  BackendSlice& slice = GetSlice(backend.slices, call.scheduled_time, ledger_);
  slice.backend = call.sender;
  slice.latency.Record(latency_us);
}

void LatencyRecorder::RecordStallCandidate(const AcknowledgedCall& call, uint32_t latency_us) {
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

bool LatencyRecorder::LogSlowOperation(const AcknowledgedCall& call) {
  SlowOperations*& group = GetTarget(call.target).slow_operations;
  const int64_t latency = call.end_time - call.scheduled_time;
  if (group != nullptr && group->sender == call.sender) {
    const int64_t latest_start = std::max(group->latest_start, call.scheduled_time);
    const int64_t max_latency = std::max(group->max_latency, latency);
    // The shared interval must remain nearly all of each operation.
    if (group->earliest_end - latest_start >= max_latency - (max_latency / 16)) {
      group->latest_start = latest_start;
      group->max_latency = max_latency;
      ++group->count;
      return true;
    }
  }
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

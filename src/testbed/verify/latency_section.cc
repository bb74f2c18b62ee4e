#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

#include "report/verdict.h"
#include "verify/healthy_latency.h"
#include "verify/report_sections.h"

namespace cutover {
namespace {

constexpr int64_t kSecond = Duration(1s).count();

template <typename Key>
Histogram GetHistogram(const std::map<Key, Histogram>& histograms, Key key) {
  const auto entry = histograms.find(key);
  return entry == histograms.end() ? Histogram() : entry->second;
}

Distribution SummarizeBaselineStalls(const MergedRecords& records) {
  std::vector<double> stalls_ms;
  for (const std::vector<uint32_t>& windows : records.baseline_windows_us) {
    for (const uint32_t latency_us : windows) {
      if (latency_us > 0) stalls_ms.push_back(latency_us / 1e3);
    }
  }
  return SummarizeMilliseconds(std::move(stalls_ms));
}

// Summarizes the operations that none of `faults` exempts, and sets `slowest` to the slowest group.
Distribution SummarizeNonExempt(const ReportInput& input, const std::vector<FaultFact>& faults,
                                SlowOperations& slowest) {
  Histogram latency = GetHistogram(input.records.histograms, LatencyClass::kUnlogged);
  slowest = {};
  for (const SlowOperations& group : ListNonExemptOperations(
           input.records.slow_operations, input.record, faults, input.histories)) {
    latency.Record(group.max_latency, group.count);
    if (group.max_latency > slowest.max_latency) slowest = group;
  }
  return SummarizeNanoseconds(latency);
}

void AddHealthyLatency(const ReportInput& input, Report& report) {
  if (input.records.slow_operations.empty()) {
    report.healthy_latency_ms = report.untouched_latency_ms = report.peer_latency_ms;
    return;
  }
  SlowOperations slowest;
  // A fault's backlog outlasts it, and later operations of the same streams wait behind that.
  std::vector<FaultFact> endless_faults = input.facts.faults;
  for (FaultFact& fault : endless_faults) fault.end = kNever;
  report.untouched_latency_ms = SummarizeNonExempt(input, endless_faults, slowest);
  report.healthy_latency_ms = SummarizeNonExempt(input, input.facts.faults, slowest);
  if (ToMilliseconds(slowest.max_latency) < kMaxHealthyLatencyMs / 2) return;
  report.notes.push_back(fmt::format(
      "the slowest operation that no fault exempts, from {} to {}, took {:.1f} ms and ended at "
      "{:.3f} s",
      input.topology.GetVmName(slowest.sender), input.topology.GetVmName(slowest.target),
      ToMilliseconds(slowest.max_latency),
      input.GetStepSeconds(input.records.totals.origin + slowest.earliest_end)));
}

// Operations are classified as they end, before it is known whether a step will reach a VM.
void NoteUnmovedVms(const ReportInput& input, Report& report) {
  uint32_t count = 0;
  for (VmIndex vm = 0; vm < input.histories.size(); ++vm) {
    const VmHistory& history = input.histories[vm];
    if (input.topology.MayMigrate(vm) && history.attempts.empty() && !history.final_hosts.empty()) {
      ++count;
    }
  }
  if (count == 0) return;
  report.notes.push_back(fmt::format(
      "{} VMs that a step could have moved never migrated, and do not count as bystanders", count));
}

struct BusiestSecond {
  // In nanoseconds since the traffic started.
  int64_t begin = 0;
  uint64_t channel_count = 0;
};

BusiestSecond FindBusiestSecond(const ReportInput& input, VmIndex backend) {
  std::vector<std::pair<int64_t, uint32_t>> cuts;
  for (const VmIndex guest : input.topology.GetBackendGuests(backend)) {
    for (const AttemptHistory& attempt : input.histories[guest].attempts) {
      if (const std::optional<int64_t>& time = attempt.GetTime(MigrationPhase::kCut)) {
        cuts.emplace_back(*time - input.records.totals.origin,
                          input.topology.CountBackendChannels(backend, guest));
      }
    }
  }
  std::ranges::sort(cuts);
  BusiestSecond busiest;
  uint64_t channel_count = 0;
  auto end = cuts.begin();
  for (const auto& [time, count] : cuts) {
    for (; end != cuts.end() && end->first < time + kSecond; ++end) channel_count += end->second;
    if (channel_count > busiest.channel_count) busiest = {time, channel_count};
    channel_count -= count;
  }
  return busiest;
}

WorstBackend FindWorstBackend(const ReportInput& input) {
  std::vector<std::vector<const BackendSlice*>> slices(input.topology.GetScenario().backends.count);
  for (const BackendSlice& slice : input.records.backend_slices) {
    slices.at(slice.backend).push_back(&slice);
  }
  WorstBackend worst;
  for (VmIndex backend = 0; backend < slices.size(); ++backend) {
    const BusiestSecond second = FindBusiestSecond(input, backend);
    Histogram histogram;
    for (const BackendSlice* slice : slices[backend]) {
      const int64_t begin = slice->slice * kSliceDuration.count();
      if (second.channel_count > 0 && begin + kSliceDuration.count() > second.begin &&
          begin < second.begin + kSecond) {
        slice->latency.AddTo(histogram);
      }
    }
    const Distribution bystanders = SummarizeNanoseconds(histogram);
    if (backend > 0 && std::tie(bystanders.p99, second.channel_count) <=
                           std::tie(worst.bystander_p99_ms, worst.peak_channels_cut_per_second)) {
      continue;
    }
    worst = {input.topology.GetVmName(backend),
             SummarizeNanoseconds(GetHistogram(input.records.backend_baselines, backend)).p99,
             bystanders.p99, bystanders.max, second.channel_count};
  }
  return worst;
}

}  // namespace

void AddLatencySection(const ReportInput& input, Report& report) {
  const auto& histograms = input.records.histograms;
  const auto summarize = [&](LatencyClass latency_class) {
    return SummarizeNanoseconds(GetHistogram(histograms, latency_class));
  };
  report.baseline_stall_ms = SummarizeBaselineStalls(input.records);
  report.baseline_latency_ms = summarize(LatencyClass::kBaseline);
  report.delivery_latency_ms = summarize(LatencyClass::kDelivery);
  report.ring_latency_ms = summarize(LatencyClass::kRing);
  report.bystander_latency_ms = summarize(LatencyClass::kBystander);
  Histogram all = GetHistogram(histograms, LatencyClass::kBystander);
  all.Merge(GetHistogram(histograms, LatencyClass::kInvolved));
  report.peer_latency_ms = SummarizeNanoseconds(all);
  AddHealthyLatency(input, report);
  NoteUnmovedVms(input, report);
  report.worst_backend = FindWorstBackend(input);
  for (const auto& [slice, histogram] : input.records.time_slices) {
    report.latency_series.push_back(
        {input.GetStepSeconds(input.records.totals.origin + (slice * kSliceDuration.count())),
         SummarizeNanoseconds(histogram)});
  }
}

}  // namespace cutover

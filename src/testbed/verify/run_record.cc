#include "verify/run_record.h"

#include <algorithm>
#include <functional>
#include <set>

#include "workload/latency_recorder.h"

namespace cutover {
namespace {

template <typename Record>
void CopySourced(const LedgerReader& reader, bool did_host_survive,
                 std::vector<Sourced<Record>>& output) {
  reader.VisitRecords<Record>(
      [&](const Record& record) { output.push_back({record, did_host_survive}); });
}

void MergeClaim(ChannelClaim& merged, const ChannelClaim& claim) {
  if (claim.acknowledged_rebind_count > merged.acknowledged_rebind_count) merged.port = claim.port;
  merged.target = claim.target;
  merged.target_port = claim.target_port;
  for (const auto count :
       {&ChannelClaim::issued_write_count, &ChannelClaim::acknowledged_write_count,
        &ChannelClaim::acknowledged_stamp, &ChannelClaim::issued_rebind_count,
        &ChannelClaim::acknowledged_rebind_count}) {
    merged.*count = std::max(merged.*count, claim.*count);
  }
}

// Treats the calls that a host had not yet aggregated as those of one more host.
LedgerReader AggregateRecentCalls(const Topology& topology, const LedgerReader& reader) {
  Ledger ledger;
  LatencyRecorder recorder(topology, ledger);
  reader.VisitRecords<RecentCalls>([&](const RecentCalls& recent) {
    for (size_t index = 0; index < recent.count; ++index)
      recorder.RecordCall(recent.calls.at(index));
  });
  recorder.AggregateRecentCalls();
  return *LedgerReader::Parse(ledger.Export());
}

}  // namespace

RunRecord::RunRecord(const Topology& topology) : topology_(topology) {
  records_.is_ledger_missing.resize(topology.GetHosts().size());
  records_.claims.resize(topology.GetVmCount());
  records_.stall_points.resize(topology.GetVmCount());
  records_.baseline_windows_us.resize(topology.GetVmCount());
}

absl::Status RunRecord::AddLedger(std::string_view exported) {
  const absl::StatusOr<LedgerReader> reader = LedgerReader::Parse(exported);
  if (!reader.ok()) {
    ++records_.unreadable_ledger_count;
    return reader.status();
  }
  bool did_host_survive = false;
  reader->VisitRecords<HostTotals>([&](const HostTotals& totals) {
    did_host_survive = totals.is_closed != 0;
    HostTotals& sum = records_.totals;
    sum.origin = std::max(sum.origin, totals.origin);
    sum.notification_count += totals.notification_count;
    sum.write_count += totals.write_count;
    sum.rebind_count += totals.rebind_count;
    sum.warmup_operation_count += totals.warmup_operation_count;
  });
  if (did_host_survive) reader->CopyRecords(records_.surviving_vms);
  CopySourced(*reader, did_host_survive, records_.executions);
  CopySourced(*reader, did_host_survive, records_.phase_events);
  CopySourced(*reader, did_host_survive, records_.vcpu_events);
  reader->CopyRecords(records_.attempt_ends);
  reader->CopyRecords(records_.violations);
  reader->CopyRecords(records_.failures);
  reader->VisitRecords<ChannelClaim>([&](const ChannelClaim& claim) {
    if (claim.target_port != 0) records_.claims.at(claim.target).push_back(claim);
  });
  reader->VisitRecords<NotifyCount>([&](const NotifyCount& claim) {
    records_.acknowledged_notify_counts[{claim.sender, claim.target}] += claim.count;
  });
  reader->VisitRecords<SlowInterval>(
      [&](const SlowInterval& slow) { records_.slow_intervals.push_back(slow.interval); });
  AddLatencyRecords(*reader);
  AddLatencyRecords(AggregateRecentCalls(topology_, *reader));
  return absl::OkStatus();
}

void RunRecord::AddLatencyRecords(const LedgerReader& reader) {
  reader.VisitRecords<SlowOperations>(std::bind_front(&RunRecord::AddSlowOperations, this));
  reader.CopyRecords(records_.backend_slices);
  reader.VisitRecords<LatencyHistogram>([&](const LatencyHistogram& record) {
    Histogram& merged = record.latency_class == LatencyClass::kBackendBaseline
                            ? records_.backend_baselines[record.backend]
                            : records_.histograms[record.latency_class];
    merged.Merge(record.nanoseconds);
  });
  reader.VisitRecords<TimeSlice>(
      [&](const TimeSlice& slice) { slice.latency.AddTo(records_.time_slices[slice.slice]); });

  const auto add_window = [&](const BaselineWindow& window) {
    if (window.latency_us == 0) return;
    std::vector<uint32_t>& windows = records_.baseline_windows_us.at(window.target);
    if (window.window >= windows.size()) windows.resize(window.window + 1);
    windows[window.window] = std::max(windows[window.window], window.latency_us);
  };
  reader.VisitRecords<BaselineWindow>(add_window);
  reader.VisitRecords<StallSample>([&](const StallSample& sample) {
    records_.stall_points.at(sample.target).push_back(sample.point);
  });
  reader.VisitRecords<TargetTrack>([&](const TargetTrack& track) {
    add_window(track.baseline);
    for (uint32_t index = 0; index < track.depth; ++index) {
      records_.stall_points.at(track.baseline.target).push_back(track.suffix_maxima.at(index));
    }
  });
}

void RunRecord::AddSlowOperations(const SlowOperations& group) {
  if (TimePoint(Duration(records_.totals.origin + group.earliest_end)) < first_fault_time_) {
    if (group.max_latency <= max_unexcusable_latency_) {
      return records_.histograms[LatencyClass::kUnlogged].Record(group.max_latency, group.count);
    }
    // The report names the VMs of the slowest.
    max_unexcusable_latency_ = group.max_latency;
  }
  records_.slow_operations.push_back(group);
}

void RunRecord::AddMissingLedger(HostIndex host) { records_.is_ledger_missing.at(host) = true; }

void RunRecord::IndexVms() {
  const std::vector<bool>& is_missing = records_.is_ledger_missing;
  for (VmIndex vm = 0; vm < topology_.GetVmCount(); ++vm) {
    exemptions_.push_back(
        {.vm = vm, .is_lost = 1, .has_missing_claims = is_missing[topology_.GetStartHost(vm)]});
  }
  for (const auto& [event, did_host_survive] : records_.phase_events) {
    if (is_missing.at(event.attempt.source) || is_missing.at(event.attempt.destination)) {
      exemptions_.at(event.attempt.vm).has_missing_claims = 1;
    }
  }
  host_vms_.resize(topology_.GetHosts().size());
  for (const SurvivingVm& running : records_.surviving_vms) {
    host_vms_.at(running.host).push_back(running.vm);
    exemptions_.at(running.vm).is_lost = 0;
  }
  // A native VM's claims are lost with its memory.
  for (auto& peer : exemptions_) {
    if (peer.is_lost != 0 && topology_.IsNative(peer.vm)) peer.has_missing_claims = 1;
  }
}

std::string RunRecord::ExportClaims(HostIndex host) {
  if (host_vms_.empty()) IndexVms();
  Ledger exported;
  std::set<VmIndex> exempt_peers;
  // A ledger lists its running VMs in ascending order.
  for (const VmIndex vm : host_vms_.at(host)) {
    exported.Append(SurvivingVm{vm, host});
    const std::span<ChannelClaim> merged =
        exported.AppendZeroed<ChannelClaim>(topology_.GetInboundLayout(vm).GetCount());
    for (ChannelClaim& claim : merged) claim.target = vm;
    for (const ChannelClaim& claim : records_.claims[vm]) {
      if (claim.target_port <= merged.size()) MergeClaim(merged[claim.target_port - 1], claim);
    }
    for (const VmIndex peer : topology_.ListPeers(vm)) {
      if (!HasEveryResult(peer)) exempt_peers.insert(peer);
    }
  }
  for (const VmIndex peer : exempt_peers) exported.Append(exemptions_[peer]);
  return exported.Export();
}

absl::Status RunRecord::AddFindings(std::string_view findings) {
  const absl::StatusOr<LedgerReader> reader = LedgerReader::Parse(findings);
  if (!reader.ok()) return reader.status();
  reader->CopyRecords(records_.checked_vms);
  reader->CopyRecords(records_.taken_notifications);
  reader->CopyRecords(records_.violations);
  return absl::OkStatus();
}

}  // namespace cutover

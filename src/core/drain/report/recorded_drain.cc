#include "drain/report/recorded_drain.h"

#include <algorithm>
#include <map>

#include "drain/report/time_breakdown.h"

namespace cutover {
namespace {

using SourcesByName = std::map<std::string, SourceHistory>;

double ConvertToSeconds(uint64_t duration_us) { return static_cast<double>(duration_us) / 1e6; }

TimedAttempt ConvertAttempt(const v1::AttemptSummary& summary, int64_t start_unix_ms) {
  TimedAttempt attempt{.destination = summary.destination(),
                       .end = static_cast<double>(summary.end_unix_ms() - start_unix_ms) / 1e3,
                       .wire_bytes = summary.wire_bytes(),
                       .bottleneck = summary.bottleneck()};
  if (summary.outcome() != v1::MIGRATION_OUTCOME_COMPLETED)
    attempt.result = TimedAttempt::Result::kFailed;
  attempt.pause = attempt.end - ConvertToSeconds(summary.handoff_us() + summary.paused_us());
  attempt.prepared = attempt.pause - ConvertToSeconds(summary.prepared_us());
  attempt.first_page = attempt.prepared - ConvertToSeconds(summary.precopy_us());
  attempt.start = attempt.first_page - ConvertToSeconds(summary.queued_us());
  // A source of version 0.6.0 does not say when its first round ended.
  const bool has_round = summary.has_first_round_us();
  attempt.first_round_end =
      has_round ? attempt.first_page + ConvertToSeconds(summary.first_round_us()) : attempt.pause;
  attempt.first_round_bytes = has_round ? summary.first_round_bytes() : summary.wire_bytes();
  attempt.guest_bytes = std::max(attempt.first_round_bytes, summary.first_round_guest_bytes());
  return attempt;
}

SourcesByName ListSources(const v1::DrainReport& report) {
  SourcesByName sources;
  for (const v1::HostDrainStatus& host : report.status().hosts()) {
    sources[host.name()] = {.name = host.name(),
                            .remaining_vm_count = host.progress().remaining_vm_count(),
                            .remaining_bytes = host.progress().remaining_bytes()};
  }
  for (const v1::AttemptSummary& attempt : report.attempts()) {
    const auto source = sources.find(attempt.source());
    if (source == sources.end()) continue;
    source->second.attempts.push_back(ConvertAttempt(attempt, report.status().start_unix_ms()));
  }
  return sources;
}

// Only the VMs that have moved count, since nobody knows how much of the others is zero.
FleetLinks DescribeLinks(const v1::GetDrainReportRequest& request, const v1::DrainStatus& status,
                         const SourcesByName& sources, const DrainSnapshot& snapshot) {
  std::map<std::string, FleetLinks::Host> hosts;
  for (const auto& [name, source] : sources) {
    for (const TimedAttempt& attempt : source.attempts) {
      if (attempt.result != TimedAttempt::Result::kCompleted) continue;
      hosts[name].outgoing_bytes += attempt.guest_bytes;
      hosts[attempt.destination].free_bytes += attempt.guest_bytes;
    }
  }
  for (const v1::HostDrainStatus& host : status.hosts()) {
    hosts[host.name()].link_rate = host.settings().bandwidth_bytes_per_second();
  }
  FleetLinks fleet;
  for (const auto& [name, entry] : snapshot.hosts) {
    FleetLinks::Host& host = hosts[name];
    host.link_rate = GetLowerRate(host.link_rate, entry.usage.bandwidth_bytes_per_second());
    if (entry.view.record.has_rack()) {
      host.rack = entry.view.record.rack();
      fleet.uplink_rates[entry.view.record.rack()] = request.uplink_bytes_per_second();
    }
    const std::optional<Candidate> candidate = entry.ToCandidate({});
    if (candidate.has_value() && !sources.contains(name))
      host.free_bytes += candidate->capacity.GetFreeBytes();
  }
  for (auto& [name, host] : hosts) {
    host.name = name;
    host.link_rate = GetLowerRate(host.link_rate, request.host_bytes_per_second());
    fleet.hosts.push_back(std::move(host));
  }
  return fleet;
}

}  // namespace

v1::TimeBreakdown ComputeRecordedBreakdown(const v1::GetDrainReportRequest& request,
                                           const v1::DrainReport& report,
                                           const DrainSnapshot& snapshot, int64_t now_unix_ms) {
  const v1::DrainStatus& status = report.status();
  const bool is_active =
      status.state() == v1::DRAIN_STATE_RUNNING || status.state() == v1::DRAIN_STATE_PAUSED;
  int64_t end_unix_ms = is_active ? now_unix_ms : status.start_unix_ms();
  for (const v1::AttemptSummary& attempt : report.attempts())
    end_unix_ms = std::max(end_unix_ms, attempt.end_unix_ms());
  SourcesByName sources = ListSources(report);
  const std::optional<DrainLimit> limit =
      ComputeDrainLimit(DescribeLinks(request, status, sources, snapshot));
  std::vector<SourceHistory> list;
  for (auto& [name, source] : sources) list.push_back(std::move(source));
  return ComputeTimeBreakdown(std::move(list), limit,
                              static_cast<double>(end_unix_ms - status.start_unix_ms()) / 1e3);
}

}  // namespace cutover

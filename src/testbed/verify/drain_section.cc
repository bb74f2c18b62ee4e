#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "drain/report/time_breakdown.h"
#include "verify/report_sections.h"

namespace cutover {
namespace {

// A straggler's detail names a machine that had less than this share of its cores' time to spare.
constexpr double kMinIdleShare = 0.2;

std::set<HostIndex> ListStepHosts(const Topology& topology, StepAction action) {
  std::set<HostIndex> hosts;
  for (const ScenarioStep& step : topology.GetScenario().steps) {
    if (step.action != action) continue;
    for (const std::string& name : GetStepHosts(topology.GetScenario().cluster, step)) {
      hosts.insert(topology.FindHost(name).value_or(0));
    }
  }
  return hosts;
}

// The VMs that start on a drained host, and those that a "migrate" step or an operator tried to
// move.
std::vector<VmIndex> ListVmsToMove(const ReportInput& input, const std::set<HostIndex>& drained) {
  std::vector<VmIndex> vms;
  for (VmIndex vm = 0; vm < input.histories.size(); ++vm) {
    if (drained.contains(input.topology.GetStartHost(vm)) ||
        (input.topology.MayMigrate(vm) && !input.histories[vm].attempts.empty())) {
      vms.push_back(vm);
    }
  }
  return vms;
}

// It counts one move for each VM, and no fault.
FleetLinks DescribeLinks(const Topology& topology, const std::vector<VmIndex>& vms_to_move,
                         const std::set<HostIndex>& drained) {
  const ScenarioCluster& cluster = topology.GetScenario().cluster;
  const std::set<HostIndex> uncordoned = ListStepHosts(topology, StepAction::kUncordon);
  uint64_t min_vm_bytes = UINT64_MAX;
  for (const VmIndex vm : vms_to_move)
    min_vm_bytes = std::min(min_vm_bytes, topology.GetMemoryBytes(vm));
  const bool moves_backends = !vms_to_move.empty() && topology.IsBackend(vms_to_move.front());
  FleetLinks fleet;
  for (HostIndex index = 0; index < topology.GetHosts().size(); ++index) {
    const HostPlan& plan = topology.GetHosts()[index];
    const RackSettings settings = cluster.GetHostSettings(plan.name);
    FleetLinks::Host& host = fleet.hosts.emplace_back(FleetLinks::Host{
        .name = plan.name,
        .rack = plan.rack,
        .link_rate = GetLowerRate(settings.host_rate, settings.migration_bandwidth),
        .free_bytes = settings.host_memory_bytes});
    if (plan.rack.has_value()) fleet.uplink_rates[*plan.rack] = settings.uplink_rate;
    for (const VmIndex vm : plan.vms) {
      if (std::ranges::binary_search(vms_to_move, vm)) {
        host.outgoing_bytes += topology.GetResidentBytes(vm);
      } else {
        host.free_bytes -= topology.GetMemoryBytes(vm);
      }
    }
    const bool is_cordoned = drained.contains(index) && !uncordoned.contains(index);
    if (is_cordoned || host.free_bytes < min_vm_bytes || (!plan.pool.empty() && !moves_backends)) {
      host.free_bytes = 0;
    }
  }
  return fleet;
}

TimedAttempt ConvertAttempt(const ReportInput& input, const AttemptHistory& history) {
  TimedAttempt attempt{.destination = input.topology.GetHosts().at(history.key.destination).name,
                       .start = input.GetStepSeconds(history.start_time),
                       .end = input.GetStepSeconds(history.GetEndTime())};
  const auto get_seconds = [&](MigrationPhase phase) {
    return input.GetStepSeconds(history.GetTime(phase).value_or(history.GetEndTime()));
  };
  attempt.first_page = get_seconds(MigrationPhase::kPrecopy);
  attempt.prepared = get_seconds(MigrationPhase::kPrepared);
  attempt.pause = get_seconds(MigrationPhase::kPaused);
  attempt.first_round_end = attempt.pause;
  attempt.guest_bytes = input.topology.GetResidentBytes(history.key.vm);
  if (!history.HasCompleted()) {
    const bool was_abandoned =
        history.GetEndTime() >= input.facts.steps_end.time_since_epoch().count();
    attempt.result =
        was_abandoned ? TimedAttempt::Result::kUnfinished : TimedAttempt::Result::kFailed;
  }
  const AttemptEnd end = history.end.value_or(AttemptEnd());
  attempt.bottleneck = static_cast<v1::Bottleneck>(end.bottleneck);
  attempt.first_round_bytes = attempt.wire_bytes = end.wire_bytes;
  if (end.first_round_us >= 0) {
    attempt.first_round_end = attempt.first_page + (static_cast<double>(end.first_round_us) / 1e6);
    attempt.first_round_bytes = end.first_round_bytes;
  } else if (!history.HasCompleted()) {
    attempt.guest_bytes = std::min(attempt.guest_bytes, end.wire_bytes);
  }
  return attempt;
}

// The drained hosts, or without a drain each host that a VM left.
std::vector<SourceHistory> ListSources(const ReportInput& input,
                                       const std::set<HostIndex>& drained) {
  std::map<HostIndex, SourceHistory> sources;
  for (VmIndex vm = 0; vm < input.histories.size(); ++vm) {
    const VmHistory& history = input.histories[vm];
    uint64_t remaining_bytes = input.topology.GetResidentBytes(vm);
    for (const AttemptHistory& attempt : history.attempts) {
      if (!drained.empty() && !drained.contains(attempt.key.source)) continue;
      const TimedAttempt& added =
          sources[attempt.key.source].attempts.emplace_back(ConvertAttempt(input, attempt));
      if (added.result == TimedAttempt::Result::kUnfinished) {
        remaining_bytes -= std::min(remaining_bytes, added.guest_bytes);
      }
    }
    const HostIndex start_host = input.topology.GetStartHost(vm);
    if (drained.contains(start_host) && !history.final_hosts.empty() &&
        std::ranges::none_of(history.attempts, &AttemptHistory::HasCompleted)) {
      ++sources[start_host].remaining_vm_count;
      sources[start_host].remaining_bytes += remaining_bytes;
    }
  }
  std::vector<SourceHistory> list;
  for (auto& [host, source] : sources) {
    source.name = input.topology.GetHosts().at(host).name;
    list.push_back(std::move(source));
  }
  return list;
}

// The mean over `hosts`, from the first step to each one's first sample at or after `end_seconds`.
std::optional<v1::TimeBreakdown::Processors> MeasureProcessors(const RunFacts& facts,
                                                               const std::vector<HostIndex>& hosts,
                                                               double end_seconds) {
  CoreUsage total;
  for (const HostIndex host : hosts) {
    const auto samples = facts.core_usage.find(host);
    if (samples == facts.core_usage.end()) continue;
    const auto& [first_time, first] = *samples->second.begin();
    const auto found = samples->second.lower_bound(facts.steps_start + FromSeconds(end_seconds));
    const CoreUsage& last =
        (found == samples->second.end() ? *samples->second.rbegin() : *found).second;
    // The counters of a machine that has restarted begin at 0.
    if (last.core_seconds < first.core_seconds) continue;
    total.elapsed_seconds += last.elapsed_seconds - first.elapsed_seconds;
    total.daemon_seconds += std::max(last.daemon_seconds - first.daemon_seconds, 0.0);
    total.core_seconds += last.core_seconds - first.core_seconds;
    total.busy_seconds += last.busy_seconds - first.busy_seconds;
    total.disk_seconds += std::max(last.disk_seconds - first.disk_seconds, 0.0);
    total.stolen_seconds += last.stolen_seconds - first.stolen_seconds;
  }
  if (total.core_seconds <= 0) return std::nullopt;
  v1::TimeBreakdown::Processors processors;
  processors.set_computing(total.busy_seconds / total.core_seconds);
  processors.set_disk(total.disk_seconds / total.core_seconds);
  processors.set_stolen(total.stolen_seconds / total.core_seconds);
  processors.set_daemon_cores(DivideOrZero(total.daemon_seconds, total.elapsed_seconds));
  return processors;
}

// Adds what the attempts cannot show: faults and busy cores, of the host and its main destination.
void AddRunFacts(const ReportInput& input, double end_seconds, v1::TimeBreakdown::LastHost& last) {
  for (const std::string& name : {last.host(), last.destination()}) {
    const std::optional<HostIndex> host = input.topology.FindHost(name);
    if (!host.has_value()) continue;
    const auto fault = std::ranges::find_if(input.facts.faults, [&](const FaultFact& fact) {
      return (fact.host == host || fact.remote_host == host) &&
             ToSeconds(fact.start - input.facts.steps_start) < end_seconds;
    });
    if (fault != input.facts.faults.end()) {
      *last.mutable_detail() += fmt::format(
          "; {} had a fault ({})", name, kFaultActionNames.at(static_cast<size_t>(fault->action)));
    }
    const auto cores = MeasureProcessors(input.facts, {*host}, end_seconds);
    if (cores.has_value() && 1 - cores->computing() - cores->stolen() < kMinIdleShare) {
      *last.mutable_detail() +=
          fmt::format("; the cores of {} were {:.0f}% busy and {:.0f}% stolen", name,
                      100 * cores->computing(), 100 * cores->stolen());
    }
  }
}

PlacementSummary SummarizePlacement(const ReportInput& input) {
  PlacementSummary summary;
  uint64_t together_count = 0;
  for (VmIndex vm = 0; vm < input.histories.size(); ++vm) {
    const std::vector<HostIndex>& hosts = input.histories[vm].final_hosts;
    for (const VmIndex peer : input.topology.ListPeers(vm)) {
      if (peer <= vm || input.topology.GetStartHost(peer) != input.topology.GetStartHost(vm))
        continue;
      ++summary.colocated_pairs;
      if (!hosts.empty() && hosts == input.histories[peer].final_hosts) ++together_count;
    }
  }
  if (summary.colocated_pairs > 0) {
    summary.colocated_pair_ratio =
        static_cast<double>(together_count) / static_cast<double>(summary.colocated_pairs);
  }
  return summary;
}

}  // namespace

void AddDrainSection(const ReportInput& input, Report& report) {
  const std::set<HostIndex> drained = ListStepHosts(input.topology, StepAction::kDrain);
  const std::vector<SourceHistory> sources = ListSources(input, drained);
  v1::TimeBreakdown& breakdown = report.time_breakdown;
  breakdown = ComputeTimeBreakdown(
      sources,
      ComputeDrainLimit(DescribeLinks(input.topology, ListVmsToMove(input, drained), drained)),
      report.drain_seconds);
  std::vector<HostIndex> hosts;
  for (const SourceHistory& source : sources)
    hosts.push_back(input.topology.FindHost(source.name).value_or(0));
  if (const auto processors = MeasureProcessors(input.facts, hosts, breakdown.measured_seconds())) {
    *breakdown.mutable_processors() = *processors;
  }
  for (v1::TimeBreakdown::LastHost& last : *breakdown.mutable_last_hosts()) {
    AddRunFacts(input, last.has_finish_seconds() ? last.finish_seconds() : report.drain_seconds,
                last);
  }
  report.placement = SummarizePlacement(input);
}

}  // namespace cutover

#include "drain/scheduler/drain_estimate.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <set>
#include <utility>

#include "drain/commands/drain_edits.h"

namespace cutover {
namespace {

// What paced pages get of a link's raw rate (journal/page-pacing.md).
constexpr double kLinkEfficiency = 0.87;

struct LoadSurvey {
  DrainSnapshot snapshot;
  ResultCallback<DrainSnapshot> done;
  size_t pending_count = 0;
  // Of the next survey.
  RequestHandle request;
};

struct SourceLoad {
  // Of its VMs that are in flight or in the plan.
  double memory_bytes = 0;
  uint64_t link_rate = 0;
  // The bytes on the wire for each byte of memory.
  double wire_fraction = 1;
};

uint64_t GetPageRate(uint64_t raw_rate) {
  return static_cast<uint64_t>(std::ceil(kLinkEfficiency * static_cast<double>(raw_rate)));
}

// A guest's writes during its copy are sent again. They are at most about half of its size, since a
// faster guest is throttled (journal/convergence.md).
double GetWireFraction(const records::HostLoad& load, uint64_t bytes_per_second) {
  auto size_bytes = static_cast<double>(load.data_bytes());
  for (const records::HostLoad::Writer& writer : load.writers()) {
    size_bytes += std::min(static_cast<double>(writer.data_bytes()) / 2,
                           static_cast<double>(writer.dirty_bytes_per_second()) *
                               GetTransferSeconds(writer.data_bytes(), bytes_per_second));
  }
  return size_bytes / static_cast<double>(load.memory_bytes());
}

std::map<std::string, SourceLoad> DescribeSources(const DrainSnapshot& snapshot,
                                                  const v1::StartDrainRequest& request,
                                                  const HostLoads& loads,
                                                  const v1::DrainPlan& plan) {
  std::map<std::string, SourceLoad> sources;
  for (const auto* moves : {&plan.moves(), &plan.blockers()}) {
    for (const v1::PlannedMove& move : *moves)
      sources[move.source()].memory_bytes += static_cast<double>(move.memory_bytes());
  }
  std::map<std::optional<uint32_t>, uint64_t> rack_source_counts;
  for (const std::string& name : plan.hosts())
    ++rack_source_counts[snapshot.GetHost(name).GetRack()];
  for (const std::string& name : plan.hosts()) {
    const HostEntry& host = snapshot.GetHost(name);
    SourceLoad& source = sources[name];
    if (host.HasReported()) {
      source.memory_bytes = std::max(source.memory_bytes,
                                     static_cast<double>(host.report.progress().remaining_bytes()));
    }
    v1::DrainSettings settings = host.directive.settings();
    settings.MergeFrom(request.settings());
    source.link_rate = GetLowerLimit(GetLowerLimit(host.usage.bandwidth_bytes_per_second(),
                                                   settings.bandwidth_bytes_per_second()),
                                     GetPageRate(request.host_bytes_per_second()));
    const auto found = loads.find(name);
    if (found == loads.end() || found->second.memory_bytes() == 0) continue;
    records::HostLoad load = found->second;
    if (settings.urgent()) load.clear_writers();
    const uint64_t uplink_share =
        GetPageRate(request.uplink_bytes_per_second()) / rack_source_counts[host.GetRack()];
    source.wire_fraction = GetWireFraction(load, GetLowerLimit(source.link_rate, uplink_share));
  }
  return sources;
}

}  // namespace

SnapshotSurvey CreateLoadSurvey(const DrainEnvironment& environment,
                                const v1::StartDrainRequest& request,
                                const std::shared_ptr<HostLoads>& loads, SnapshotSurvey next) {
  if (!environment.query_load || !next) return next;
  return [=](DrainSnapshot snapshot, ResultCallback<DrainSnapshot> done) -> RequestHandle {
    const auto survey =
        std::make_shared<LoadSurvey>(LoadSurvey{std::move(snapshot), std::move(done)});
    const auto run_next = [next](LoadSurvey& finished) {
      finished.request = next(std::move(finished.snapshot), std::move(finished.done));
    };
    for (const std::string& name :
         ResolveHosts(survey->snapshot, request).value_or(std::set<std::string>())) {
      const HostEntry& host = survey->snapshot.GetHost(name);
      if (!host.usage.runs_scheduler() || host.usage.used_bytes() == 0 || host.IsDead()) continue;
      ++survey->pending_count;
      environment.query_load(host.view.GetRef(), [=, weak_survey = std::weak_ptr(survey)](
                                                     const records::HostLoad& load) {
        const std::shared_ptr<LoadSurvey> running = weak_survey.lock();
        if (running == nullptr) return;
        (*loads)[name] = load;
        if (--running->pending_count == 0) run_next(*running);
      });
    }
    if (survey->pending_count == 0) run_next(*survey);
    return survey;
  };
}

std::map<std::string, int64_t> EstimateDrain(const DrainSnapshot& snapshot,
                                             const v1::StartDrainRequest& request,
                                             const HostLoads& loads,
                                             std::span<const Candidate> candidates,
                                             v1::DrainPlan& plan) {
  const auto add_link = [&](std::string name, double size_bytes, uint64_t bytes_per_second) {
    const auto link_ms = static_cast<int64_t>(
        std::ceil(1e3 * GetTransferSeconds(static_cast<uint64_t>(size_bytes), bytes_per_second)));
    if (std::cmp_greater(link_ms, plan.estimated_ms())) {
      plan.set_estimated_ms(link_ms);
      plan.set_is_bandwidth_assumed(bytes_per_second == 0);
      plan.set_busiest_link(std::move(name));
    }
    return link_ms;
  };
  const std::map<std::string, SourceLoad> sources = DescribeSources(snapshot, request, loads, plan);
  std::map<std::string, int64_t> source_ms;
  for (const auto& [name, source] : sources) {
    const double size_bytes = source.memory_bytes * source.wire_fraction;
    plan.set_estimated_bytes(plan.estimated_bytes() + static_cast<uint64_t>(size_bytes));
    source_ms[name] = add_link("the link of " + name, size_bytes, source.link_rate);
  }

  // What each destination receives, less the memory that its candidate counts.
  std::map<std::string, double> excess_bytes;
  std::map<std::string, double> rack_link_bytes;
  for (const v1::PlannedMove& move : plan.moves()) {
    if (!sources.contains(move.source())) continue;
    const auto memory_bytes = static_cast<double>(move.memory_bytes());
    const double size_bytes = memory_bytes * sources.at(move.source()).wire_fraction;
    excess_bytes[move.destination()] += size_bytes - memory_bytes;
    const std::optional<uint32_t> from = snapshot.GetHost(move.source()).GetRack();
    const std::optional<uint32_t> to = snapshot.GetHost(move.destination()).GetRack();
    if (from == to || request.uplink_bytes_per_second() == 0) continue;
    if (from) rack_link_bytes[fmt::format("the uplink of rack {}", *from)] += size_bytes;
    if (to) rack_link_bytes[fmt::format("the downlink of rack {}", *to)] += size_bytes;
  }
  for (const Candidate& candidate : candidates) {
    const auto excess = excess_bytes.find(candidate.host.name);
    if (excess == excess_bytes.end()) continue;
    add_link("the link of " + candidate.host.name,
             std::max(static_cast<double>(candidate.inbound_bytes) + excess->second, 0.0),
             GetLowerLimit(candidate.bandwidth_bytes_per_second,
                           GetPageRate(request.host_bytes_per_second())));
  }
  for (const auto& [name, size_bytes] : rack_link_bytes)
    add_link(name, size_bytes, GetPageRate(request.uplink_bytes_per_second()));
  return source_ms;
}

}  // namespace cutover

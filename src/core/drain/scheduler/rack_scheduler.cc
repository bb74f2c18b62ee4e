#include "drain/scheduler/rack_scheduler.h"

#include <optional>
#include <utility>
#include <vector>

namespace cutover {
namespace {

// A destination publishes a reservation within this time of the attempt's start.
constexpr Duration kPublicationTime = 600ms;
// With that, and the time for the read itself, within kMaxUsageAge.
constexpr Duration kReadInterval = 1s;
// A drain that is paused for less keeps its measurements.
constexpr Duration kDrainLifetime = 60s;

}  // namespace

void ShareRunningSchedulers(const DrainSnapshot& snapshot,
                            const std::set<std::string>& drained_names,
                            std::map<std::string, records::EvacuationPlan>& plans) {
  // By the first scheduler's name.
  std::map<std::string, std::vector<const records::EvacuationPlan*>> running_plans;
  for (const auto& [name, host] : snapshot.hosts) {
    const records::EvacuationPlan& plan = host.directive.plan();
    if (host.IsDraining() && !plan.schedulers().empty())
      running_plans[plan.schedulers(0).name()].push_back(&plan);
  }
  for (const auto& [name, running] : running_plans) {
    const std::optional<Candidate> scheduler = snapshot.GetHost(name).ToCandidate({});
    const auto& schedulers = running.front()->schedulers();
    if (!scheduler || scheduler->host.incarnation != schedulers[0].incarnation() ||
        drained_names.contains(name) || running.size() + plans.size() > kMaxScheduledSourceCount) {
      continue;
    }
    for (auto& [source, plan] : plans) *plan.mutable_schedulers() = schedulers;
    return;
  }
}

RackScheduler::RackScheduler(StoreClient& store)
    : store_(store), cleanup_timer_(store.GetTimers(), [this] { RemoveIdleDrains(); }) {}

records::Assignment RackScheduler::AnswerReport(const std::string& source_name,
                                                records::SourceReport report) {
  const TimePoint now = store_.GetTimers().Now();
  Drain& drain = drains_.try_emplace(report.drain_id(), store_).first->second;
  drain.report_time = now;
  cleanup_timer_.StartNoLaterThan(now + kDrainLifetime);
  const PatchLevel source_level{report.version(), report.last_drained_id()};
  CandidateList candidates{.usage_time =
                               drain.cache.GetReadTime().value_or(now) - kPublicationTime};
  if (now - candidates.usage_time <= kMaxUsageAge) candidates.hosts = drain.cache.GetCandidates();
  records::Assignment assignment = solver_.Solve(source_name, std::move(report), candidates, now);
  if (solver_.NeedsCandidates() && now >= drain.next_read_time && !drain.cache.IsRefreshing()) {
    drain.next_read_time = now + kReadInterval;
    if (solver_.LacksRoom()) drain.cache.AdvancePage();
    drain.cache.Refresh(solver_.ListNamedHosts(), source_level, kNoTimeout,
                        [](const absl::Status& /*status*/) {});
  }
  return assignment;
}

void RackScheduler::RemoveIdleDrains() {
  const TimePoint now = store_.GetTimers().Now();
  std::erase_if(drains_, [&](const auto& entry) {
    const bool is_idle = now - entry.second.report_time >= kDrainLifetime;
    if (is_idle) solver_.RemoveDrain(entry.first);
    return is_idle;
  });
  if (!drains_.empty()) cleanup_timer_.StartAfter(kDrainLifetime);
}

}  // namespace cutover

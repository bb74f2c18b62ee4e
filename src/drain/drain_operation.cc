#include "drain/drain_operation.h"

#include <algorithm>
#include <iterator>
#include <memory>
#include <set>
#include <string>
#include <utility>

namespace cutover {
namespace {

constexpr Duration kHostTimeout = 1s;
constexpr Duration kFirstHostPollInterval = 2ms;

bool IsDirectivePending(const HostEntry& host) {
  return !host.view.is_fenced && !host.HasAppliedDirective();
}

// `step` holds the current round's request.
void ReadRounds(StoreClient& store, DrainQuery rounds, DrainSnapshot snapshot, Duration timeout,
                RequestHandle& step, ResultCallback<DrainSnapshot> done) {
  SnapshotQuery query;
  if (!rounds.empty()) {
    query = rounds.front()(snapshot);
    rounds.erase(rounds.begin());
  }
  step = ReadSnapshot(store, query, std::move(snapshot), timeout,
                      [&store, rounds = std::move(rounds), timeout, &step,
                       done = std::move(done)](absl::StatusOr<DrainSnapshot> result) {
                        if (!result.ok() || rounds.empty()) return done(std::move(result));
                        ReadRounds(store, rounds, *std::move(result), timeout, step, done);
                      });
}

class DrainCommandRun {
 public:
  DrainCommandRun(StoreClient& store, DrainCommand command, Duration timeout,
                  ResultCallback<std::string> done)
      : store_(store),
        command_(std::move(command)),
        timeout_(timeout),
        done_(std::move(done)),
        host_timer_(store.GetTimers(), [this] { Finish(); }) {
    step_ = RunCommand(
        store_, {command_.id, [this](auto on_plan) { return CreatePlan(std::move(on_plan)); }},
        timeout_, [this](const absl::StatusOr<CommandOutcome>& outcome) { WaitForHosts(outcome); });
  }

 private:
  RequestHandle CreatePlan(ResultCallback<CommandPlan> done) {
    return RunDrainQuery(
        store_, command_.query, timeout_,
        [this, done = std::move(done)](absl::StatusOr<DrainSnapshot> snapshot) {
          snapshot.ok() ? done(Apply(*snapshot)) : done(snapshot.status());
        },
        command_.survey);
  }

  CommandPlan Apply(DrainSnapshot& snapshot) {
    CommandPlan plan{.result = command_.apply(snapshot)};
    if (!plan.result.ok()) return plan;
    for (const auto& [name, host] : snapshot.hosts) {
      if (host.is_directive_changed) unconfirmed_hosts_.insert(name);
    }
    plan.writes = ListConditions(snapshot, command_.depends_on_unchanged_hosts);
    std::ranges::move(ListChanges(snapshot), std::back_inserter(plan.writes));
    return plan;
  }

  void WaitForHosts(const absl::StatusOr<CommandOutcome>& outcome) {
    result_ = outcome.ok() ? outcome->result : outcome.status();
    if (!result_.ok() || !command_.waits_for_hosts) return Finish();
    host_timer_.StartAfter(kHostTimeout);
    if (!outcome->is_from_log) return ScheduleHostPoll();
    // The log does not say which hosts the other copy changed.
    step_ = RunDrainQuery(store_, command_.query, timeout_,
                          [this](const auto& snapshot) { CheckHosts(snapshot); });
  }

  void ScheduleHostPoll() {
    if (unconfirmed_hosts_.empty()) return Finish();
    step_ = store_.Schedule(poll_interval_, [this] {
      SnapshotQuery query;
      for (const std::string& name : unconfirmed_hosts_) query.AddHost(name);
      step_ = ReadSnapshot(store_, query, {}, timeout_,
                           [this](const auto& snapshot) { CheckHosts(snapshot); });
    });
    poll_interval_ *= 2;
  }

  // The command has its result, so a failed read only ends the wait.
  void CheckHosts(const absl::StatusOr<DrainSnapshot>& snapshot) {
    if (!snapshot.ok()) return Finish();
    unconfirmed_hosts_.clear();
    for (const auto& [name, host] : snapshot->hosts) {
      if (IsDirectivePending(host)) unconfirmed_hosts_.insert(name);
    }
    ScheduleHostPoll();
  }

  // The callback may destroy this object.
  void Finish() {
    step_ = nullptr;
    host_timer_.Stop();
    std::exchange(done_, nullptr)(std::move(result_));
  }

  StoreClient& store_;
  DrainCommand command_;
  Duration timeout_;
  ResultCallback<std::string> done_;
  CommandResult result_;
  std::set<std::string> unconfirmed_hosts_;
  Duration poll_interval_ = kFirstHostPollInterval;
  Timer host_timer_;
  RequestHandle step_;
};

}  // namespace

RequestHandle RunDrainQuery(StoreClient& store, const DrainQuery& query, Duration timeout,
                            ResultCallback<DrainSnapshot> done, const SnapshotSurvey& survey) {
  const auto step = std::make_shared<RequestHandle>();
  ReadRounds(
      store, query, {}, timeout, *step,
      [survey, &handle = *step, done = std::move(done)](absl::StatusOr<DrainSnapshot> snapshot) {
        if (!snapshot.ok() || !survey) return done(std::move(snapshot));
        handle = survey(*std::move(snapshot), done);
      });
  return step;
}

RequestHandle RunDrainCommand(StoreClient& store, DrainCommand command, Duration timeout,
                              ResultCallback<std::string> done) {
  return std::make_shared<DrainCommandRun>(store, std::move(command), timeout, std::move(done));
}

}  // namespace cutover

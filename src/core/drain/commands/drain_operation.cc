#include "drain/commands/drain_operation.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <memory>
#include <set>
#include <string>
#include <utility>

#include "directory/records/names.h"

namespace cutover {
namespace {

constexpr Duration kHostTimeout = 1s;
constexpr Duration kFirstHostPollInterval = 2ms;
constexpr const char* kUnconfirmedPrefix = "the command is recorded, but ";

absl::Status CreateUnconfirmedError(const std::set<std::string>& hosts) {
  if (hosts.empty()) {
    return absl::UnavailableError(
        fmt::format("{}its hosts' confirmations cannot be read", kUnconfirmedPrefix));
  }
  return absl::UnavailableError(
      fmt::format("{}not yet confirmed by {}; a host enforces it once it reads it from etcd, so "
                  "repeat the command, or fence a host that is dead",
                  kUnconfirmedPrefix, JoinNames(hosts)));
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

// A client that has given up on a command may have sent others since, which it must not undo.
absl::Status ClaimDirectives(const DrainCommand& command, DrainSnapshot& snapshot) {
  for (auto& [name, host] : snapshot.hosts) {
    if (!host.IsDirectiveWritten()) continue;
    const bool is_own_write =
        command.id.request_id != 0 && host.directive.request_id() == command.id.request_id;
    if (command.issue_revision != 0 && host.directive_revision > command.issue_revision &&
        !is_own_write) {
      return absl::OutOfRangeError(
          fmt::format("another command changed host {} at revision {}, after issue_revision {}",
                      name, host.directive_revision, command.issue_revision));
    }
    host.directive.set_format_version(kRecordFormatVersion);
    host.directive.set_request_id(command.id.request_id);
    // A directive that may be a backup's must not overtake the one that its host enforces.
    if (!host.IsAwaited()) host.directive.set_directory_generation(host.generation.id);
  }
  return absl::OkStatus();
}

class DrainCommandRun {
 public:
  DrainCommandRun(StoreClient& store, DrainCommand command, Duration timeout,
                  ResultCallback<std::string> done)
      : store_(store), command_(std::move(command)), timeout_(timeout), done_(std::move(done)) {
    Start();
  }

 private:
  void Start() {
    step_ = RunCommand(
        store_,
        {command_.id, [this](auto on_plan) { return CreatePlan(std::move(on_plan)); },
         command_.guards, command_.needs_lease},
        timeout_, [this](const absl::StatusOr<CommandOutcome>& outcome) { WaitForHosts(outcome); });
  }

  RequestHandle CreatePlan(ResultCallback<CommandPlan> done) {
    return RunDrainQuery(
        store_, command_.query, timeout_,
        [this, done = std::move(done)](absl::StatusOr<DrainSnapshot> snapshot) {
          snapshot.ok() ? done(Apply(*snapshot)) : done(snapshot.status());
        },
        command_.survey);
  }

  absl::StatusOr<CommandPlan> Apply(DrainSnapshot& snapshot) {
    CommandPlan plan{.result = command_.apply(snapshot)};
    if (absl::IsUnavailable(plan.result.status())) return plan.result.status();
    if (!plan.result.ok()) return plan;
    if (absl::Status status = ClaimDirectives(command_, snapshot); !status.ok())
      return CommandPlan{status};
    if (command_.check_is_durable) plan.incompleteness = command_.check_is_durable(snapshot);
    if (command_.list_pending_hosts) pending_hosts_ = command_.list_pending_hosts(snapshot);
    has_changed_directive_ = std::ranges::any_of(
        snapshot.hosts, [](const auto& entry) { return entry.second.is_directive_changed; });
    if (!plan.incompleteness.ok()) {
      if (!has_changed_directive_) return plan.incompleteness;
      snapshot.is_interruption_written = false;
    }
    plan.writes = ListConditions(snapshot, command_.depends_on_unchanged_hosts);
    std::ranges::move(ListChanges(snapshot), std::back_inserter(plan.writes));
    return plan;
  }

  void WaitForHosts(const absl::StatusOr<CommandOutcome>& outcome) {
    result_ = outcome.ok() ? outcome->result : outcome.status();
    if (!result_.ok() || !command_.list_pending_hosts) return Finish(result_);
    // A host that was fenced in the plan's snapshot may have restarted before the write.
    if (!outcome->is_from_log && pending_hosts_.empty() && !has_changed_directive_)
      return Finish(result_);
    generation_ = store_.GetGenerationId();
    poll_interval_ = kFirstHostPollInterval;
    host_deadline_ = store_.GetTimers().Now() + kHostTimeout;
    ScheduleHostPoll();
  }

  void ScheduleHostPoll() {
    step_ = store_.Schedule(poll_interval_, [this] {
      step_ = RunDrainQuery(store_, RequireLog(command_.query), timeout_,
                            [this](const auto& snapshot) { CheckHosts(snapshot); });
    });
    poll_interval_ *= 2;
  }

  void CheckHosts(const absl::StatusOr<DrainSnapshot>& snapshot) {
    if (!snapshot.ok()) return Finish(CreateUnconfirmedError({}));
    // A restore may have erased the command, and its hosts would then confirm an earlier directive.
    if (store_.GetGenerationId() != generation_) return Start();
    pending_hosts_ = command_.list_pending_hosts(*snapshot);
    if (pending_hosts_.empty()) return Finish(result_);
    if (store_.GetTimers().Now() >= host_deadline_)
      return Finish(CreateUnconfirmedError(pending_hosts_));
    ScheduleHostPoll();
  }

  // The callback may destroy this object.
  void Finish(CommandResult result) {
    step_ = nullptr;
    std::exchange(done_, nullptr)(std::move(result));
  }

  StoreClient& store_;
  DrainCommand command_;
  Duration timeout_;
  ResultCallback<std::string> done_;
  CommandResult result_;
  std::set<std::string> pending_hosts_;
  bool has_changed_directive_ = false;
  Duration poll_interval_ = kFirstHostPollInterval;
  TimePoint host_deadline_;
  // In which the command's result was written or read.
  GenerationId generation_ = 0;
  RequestHandle step_;
};

}  // namespace

DrainQuery RequireLog(DrainQuery query) {
  for (auto& round : query) {
    round = [create_query = round](const DrainSnapshot& snapshot) {
      SnapshotQuery logged = create_query(snapshot);
      logged.is_logged = true;
      return logged;
    };
  }
  return query;
}

bool IsUnconfirmed(const absl::Status& status) {
  return absl::StartsWith(status.message(), kUnconfirmedPrefix);
}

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

RequestHandle ExtendSnapshot(StoreClient& store, DrainSnapshot snapshot, const DrainQuery& query,
                             Duration timeout, ResultCallback<DrainSnapshot> done) {
  const auto step = std::make_shared<RequestHandle>();
  ReadRounds(store, query, std::move(snapshot), timeout, *step, std::move(done));
  return step;
}

RequestHandle RunDrainCommand(StoreClient& store, DrainCommand command, Duration timeout,
                              ResultCallback<std::string> done) {
  return std::make_shared<DrainCommandRun>(store, std::move(command), timeout, std::move(done));
}

}  // namespace cutover

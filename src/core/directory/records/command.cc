#include "directory/records/command.h"

#include <fmt/format.h>

#include <memory>
#include <optional>
#include <ranges>
#include <utility>

#include "directory/records/planning_lease.h"

namespace cutover {
namespace {

constexpr Duration kMaxConflictDelay = 20ms;

// For the keys in a transaction's compares.
constexpr size_t kMaxCompareBytes = size_t{16} << 10;

// The writes of one transaction.
struct CommandPart {
  Transaction transaction;
  std::vector<ConditionalWrite> writes;
};

// Returns the parts in reverse order. The first one therefore has the append.
std::vector<CommandPart> PackWrites(std::vector<ConditionalWrite> writes,
                                    const std::vector<Compare>& guards,
                                    std::vector<StoreOperation> append,
                                    const StoreOperation& partial_mark) {
  std::vector<CommandPart> parts = {{{.compares = guards, .on_success = std::move(append)}}};
  size_t size_bytes = parts.back().transaction.CountBytes();
  for (ConditionalWrite& write : std::views::reverse(writes)) {
    const StoreOperation& operation = write.operation;
    const size_t write_bytes =
        operation.key.size() + operation.range_end.size() + operation.value.size();
    if (parts.back().writes.size() == kMaxBulkOperations - kMaxTransactionOperations ||
        size_bytes + write_bytes > kMaxTransactionBytes - kMaxCompareBytes) {
      parts.push_back({{.compares = guards, .on_success = {partial_mark}}});
      size_bytes = parts.back().transaction.CountBytes();
    }
    size_bytes += write_bytes;
    parts.back().writes.push_back(std::move(write));
  }
  return parts;
}

class CommandRun {
 public:
  CommandRun(StoreClient& store, Command command, Duration timeout,
             ResultCallback<CommandOutcome> done)
      : store_(store),
        command_(std::move(command)),
        timeout_(timeout),
        done_(std::move(done)),
        start_time_(store.GetTimers().Now()) {
    // StoreClient repeats transactions, so even a single copy must recognize its own write.
    if (command_.id.request_id == 0) command_.id.request_id = store.GetRandom().DrawBits();
    if (command_.needs_lease) lease_.emplace(store);
    ReadLog();
  }

 private:
  void ReadLog() {
    step_ =
        ReadCommandLog(store_, command_.id, timeout_, [this](absl::StatusOr<CommandLogView> log) {
          if (!log.ok()) return Finish(log.status());
          log_ = *std::move(log);
          if (log_.recorded_result) return Finish(CommandOutcome{*log_.recorded_result, true});
          lease_ && !lease_->IsHeld() ? AcquireLease() : CreatePlan();
        });
  }

  // The last holder may have run another copy of this command, so a wait ends with a new read.
  void AcquireLease() {
    lease_->Acquire({.compares = log_.GetGuards(), .generation = log_.generation},
                    start_time_ + timeout_, [this](const absl::StatusOr<bool>& is_held) {
                      if (!is_held.ok()) return Finish(is_held.status());
                      *is_held ? CreatePlan() : ReadLog();
                    });
  }

  void CreatePlan() {
    step_ = command_.create_plan([this](absl::StatusOr<CommandPlan> plan) {
      plan.ok() ? WritePlan(*std::move(plan)) : Finish(plan.status());
    });
  }

  void WritePlan(CommandPlan plan) {
    std::vector<Compare> guards = log_.GetGuards();
    guards.insert(guards.end(), command_.guards.begin(), command_.guards.end());
    result_ = std::move(plan.result);
    // A refusal says that nothing has changed, which a slower copy must not make untrue.
    if (!result_.ok() && log_.is_partly_applied) {
      result_ = MarkAsPartlyApplied(result_.status());
    } else if (!result_.ok()) {
      guards.push_back(log_.RequireNoPartialMark());
    }
    incompleteness_ = std::move(plan.incompleteness);
    const StoreOperation partial_mark = log_.BuildPartialMark();
    std::vector<StoreOperation> append =
        incompleteness_.ok() ? log_.BuildAppend(result_) : std::vector{partial_mark};
    if (lease_) append.push_back(PlanningLease::BuildRelease());
    unsent_parts_ = PackWrites(std::move(plan.writes), guards, std::move(append), partial_mark);
    SendNextPart();
  }

  void SendNextPart() {
    if (unsent_parts_.empty())
      return incompleteness_.ok() ? Finish(CommandOutcome{result_}) : Finish(incompleteness_);
    CommandPart& part = unsent_parts_.back();
    step_ = CommitConditionally(store_, std::move(part.transaction), std::move(part.writes),
                                timeout_, [this](const absl::StatusOr<bool>& is_written) {
                                  if (!is_written.ok()) return Finish(is_written.status());
                                  log_.is_partly_applied |= *is_written;
                                  *is_written ? SendNextPart() : RetryAfterConflict();
                                });
    unsent_parts_.pop_back();
  }

  void RetryAfterConflict() {
    if (store_.GetTimers().Now() - start_time_ >= timeout_) {
      return Finish(absl::UnavailableError(
          fmt::format("the command's writes conflicted for {:g} s", ToSeconds(timeout_))));
    }
    const Duration delay(store_.GetRandom().DrawBelow(kMaxConflictDelay.count()));
    step_ = store_.Schedule(delay, [this] { ReadLog(); });
  }

  // The callback may destroy this object.
  void Finish(absl::StatusOr<CommandOutcome> outcome) {
    if (lease_ && lease_->IsHeld() && absl::IsUnavailable(outcome.status()))
      return lease_->Release([this, outcome] { Finish(outcome); });
    lease_.reset();
    if (!outcome.ok() && log_.is_partly_applied) outcome = MarkAsPartlyApplied(outcome.status());
    std::exchange(done_, nullptr)(std::move(outcome));
  }

  StoreClient& store_;
  Command command_;
  Duration timeout_;
  ResultCallback<CommandOutcome> done_;
  TimePoint start_time_;
  CommandLogView log_;
  std::optional<PlanningLease> lease_;
  CommandResult result_;
  absl::Status incompleteness_;
  // The next one is last.
  std::vector<CommandPart> unsent_parts_;
  RequestHandle step_;
};

}  // namespace

RequestHandle RunCommand(StoreClient& store, Command command, Duration timeout,
                         ResultCallback<CommandOutcome> done) {
  return std::make_shared<CommandRun>(store, std::move(command), timeout, std::move(done));
}

}  // namespace cutover

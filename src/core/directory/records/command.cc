#include "directory/records/command.h"

#include <fmt/format.h>

#include <memory>
#include <ranges>
#include <utility>

namespace cutover {
namespace {

constexpr Duration kMaxConflictDelay = 20ms;

// Returns the transactions in reverse order. The first one therefore has the append.
std::vector<Transaction> PackWrites(std::vector<ConditionalWrite> writes,
                                    const std::vector<Compare>& guards,
                                    std::vector<StoreOperation> append,
                                    const StoreOperation& partial_mark) {
  std::vector<Transaction> transactions = {{.compares = guards, .on_success = std::move(append)}};
  size_t size_bytes = transactions.back().CountBytes();
  for (auto& [operation, expected_revision] : std::views::reverse(writes)) {
    const size_t write_bytes = (2 * operation.key.size()) + operation.value.size();
    if (transactions.back().GetLongestListSize() == kMaxTransactionOperations ||
        size_bytes + write_bytes > kMaxTransactionBytes) {
      transactions.push_back({.compares = guards, .on_success = {partial_mark}});
      size_bytes = transactions.back().CountBytes();
    }
    size_bytes += write_bytes;
    transactions.back().compares.push_back(
        Compare::RevisionEquals(operation.key, expected_revision));
    transactions.back().on_success.push_back(std::move(operation));
  }
  return transactions;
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
    ReadLog();
  }

 private:
  void ReadLog() {
    step_ =
        ReadCommandLog(store_, command_.id, timeout_, [this](absl::StatusOr<CommandLogView> log) {
          if (!log.ok()) return Finish(log.status());
          log_ = *std::move(log);
          if (log_.recorded_result) return Finish(CommandOutcome{*log_.recorded_result, true});
          step_ = command_.create_plan([this](absl::StatusOr<CommandPlan> plan) {
            plan.ok() ? WritePlan(*std::move(plan)) : Finish(plan.status());
          });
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
    unsent_transactions_ = PackWrites(
        std::move(plan.writes), guards,
        incompleteness_.ok() ? log_.BuildAppend(result_) : std::vector{partial_mark}, partial_mark);
    SendNextTransaction();
  }

  void SendNextTransaction() {
    if (unsent_transactions_.empty())
      return incompleteness_.ok() ? Finish(CommandOutcome{result_}) : Finish(incompleteness_);
    step_ = store_.Commit(std::move(unsent_transactions_.back()), timeout_,
                          [this](const absl::StatusOr<TransactionResult>& result) {
                            if (!result.ok()) return Finish(result.status());
                            log_.is_partly_applied |= result->succeeded;
                            result->succeeded ? SendNextTransaction() : RetryAfterConflict();
                          });
    unsent_transactions_.pop_back();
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
    if (!outcome.ok() && log_.is_partly_applied) outcome = MarkAsPartlyApplied(outcome.status());
    std::exchange(done_, nullptr)(std::move(outcome));
  }

  StoreClient& store_;
  Command command_;
  Duration timeout_;
  ResultCallback<CommandOutcome> done_;
  TimePoint start_time_;
  CommandLogView log_;
  CommandResult result_;
  absl::Status incompleteness_;
  // The next one is last.
  std::vector<Transaction> unsent_transactions_;
  RequestHandle step_;
};

}  // namespace

RequestHandle RunCommand(StoreClient& store, Command command, Duration timeout,
                         ResultCallback<CommandOutcome> done) {
  return std::make_shared<CommandRun>(store, std::move(command), timeout, std::move(done));
}

}  // namespace cutover

#include "directory/records/conditional_commit.h"

#include <algorithm>
#include <limits>
#include <map>
#include <memory>
#include <string>
#include <utility>

namespace cutover {
namespace {

// A range also conflicts with writes of other keys, so a few keys keep their own compares.
constexpr size_t kMaxExactComparesPerPrefix = 16;

// Returns compares that imply `conditions`, if those all held at or after `revision`.
std::vector<Compare> MergeConditions(const std::vector<Compare>& conditions, Revision revision) {
  std::map<std::string, std::vector<Compare>> groups;
  for (const Compare& condition : conditions)
    groups[condition.key.substr(0, condition.key.rfind('/') + 1)].push_back(condition);
  std::vector<Compare> compares;
  for (const auto& [prefix, group] : groups) {
    if (group.size() <= kMaxExactComparesPerPrefix) {
      compares.insert(compares.end(), group.begin(), group.end());
      continue;
    }
    const auto [first, last] = std::ranges::minmax_element(group, {}, &Compare::key);
    compares.push_back(Compare::NoPutAfter(first->key, last->key + '\0', revision));
  }
  return compares;
}

class BulkCommit {
 public:
  BulkCommit(StoreClient& store, Transaction transaction, std::vector<Compare> conditions,
             Duration timeout, ResultCallback<bool> done)
      : store_(store),
        transaction_(std::move(transaction)),
        conditions_(std::move(conditions)),
        timeout_(timeout),
        start_time_(store.GetTimers().Now()),
        done_(std::move(done)) {
    CheckConditions();
  }

 private:
  void CheckConditions() {
    std::vector<Transaction> checks = {{.compares = transaction_.compares}};
    for (const Compare& condition : conditions_) {
      if (checks.back().compares.size() == kMaxTransactionOperations) checks.emplace_back();
      checks.back().compares.push_back(condition);
    }
    checked_revision_ = std::numeric_limits<Revision>::max();
    pending_count_ = checks.size();
    for (Transaction& check : checks) {
      requests_.push_back(store_.Commit(std::move(check), timeout_,
                                        [this](const auto& result) { FinishCheck(result); }));
    }
  }

  void FinishCheck(const absl::StatusOr<TransactionResult>& result) {
    if (!result.ok()) return Finish(result.status());
    if (!result->succeeded) return Finish(false);
    checked_revision_ = std::min(checked_revision_, result->revision);
    if (--pending_count_ > 0) return;
    Transaction write = transaction_;
    for (Compare& compare : MergeConditions(conditions_, checked_revision_))
      write.compares.push_back(std::move(compare));
    requests_ = {store_.Commit(std::move(write), timeout_,
                               [this](const auto& write_result) { FinishWrite(write_result); })};
  }

  // A failure may be due to a key that is no condition, which needs no new plan.
  void FinishWrite(const absl::StatusOr<TransactionResult>& result) {
    if (!result.ok()) return Finish(result.status());
    if (result->succeeded || store_.GetTimers().Now() - start_time_ >= timeout_)
      return Finish(result->succeeded);
    CheckConditions();
  }

  // The callback may destroy this object.
  void Finish(absl::StatusOr<bool> result) {
    requests_.clear();
    std::exchange(done_, nullptr)(std::move(result));
  }

  StoreClient& store_;
  Transaction transaction_;
  std::vector<Compare> conditions_;
  Duration timeout_;
  TimePoint start_time_;
  ResultCallback<bool> done_;
  // Each condition held at this revision or a later one.
  Revision checked_revision_ = 0;
  size_t pending_count_ = 0;
  std::vector<RequestHandle> requests_;
};

}  // namespace

RequestHandle CommitConditionally(StoreClient& store, Transaction transaction,
                                  std::vector<ConditionalWrite> writes, Duration timeout,
                                  ResultCallback<bool> done) {
  std::vector<Compare> conditions;
  for (auto& [operation, expected_revision] : writes) {
    if (operation.range_end.empty())
      conditions.push_back(Compare::RevisionEquals(operation.key, expected_revision));
    if (operation.kind != StoreOperation::Kind::kGet)
      transaction.on_success.push_back(std::move(operation));
  }
  if (std::max(transaction.compares.size() + conditions.size(), transaction.on_success.size()) >
      kMaxTransactionOperations) {
    return std::make_shared<BulkCommit>(store, std::move(transaction), std::move(conditions),
                                        timeout, std::move(done));
  }
  transaction.compares.insert(transaction.compares.end(), conditions.begin(), conditions.end());
  return store.Commit(std::move(transaction), timeout,
                      [done = std::move(done)](const absl::StatusOr<TransactionResult>& result) {
                        result.ok() ? done(result->succeeded) : done(result.status());
                      });
}

}  // namespace cutover

#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/random.h"
#include "base/timer.h"
#include "directory/store/admission_queue.h"
#include "directory/store/key_value_store.h"

namespace cutover {

class ListingBudget;

template <typename T>
using ResultCallback = std::function<void(absl::StatusOr<T>)>;
using DirectoryStatusCallback = std::function<void(absl::Status)>;

// Retry until the result is known.
inline constexpr Duration kNoTimeout = Duration::max();

// Adds admission control and retries to a KeyValueStore, and tracks whether it answers.
// Transactions wait in an AdmissionQueue, and may overtake each other. An unanswered transaction is
// sent again while its earlier copies stay outstanding, and the first answer wins, so a dead member
// costs one short interval and a slow store still makes progress.
//
// It belongs to the thread of `timers` and must outlive its handles. Callbacks never run from
// within a call, and may drop their handle. Unavailable means that `timeout` passed with no answer.
class StoreClient {
 public:
  // What UpdateKey should do with the entry that it found.
  struct KeyUpdate {
    enum class Action : uint8_t { kKeep, kPut, kDelete };

    static KeyUpdate Keep() { return {}; }
    static KeyUpdate Put(std::string value) { return {Action::kPut, std::move(value)}; }
    static KeyUpdate Delete() { return {Action::kDelete, ""}; }

    Action action = Action::kKeep;
    std::string value;
  };
  using Updater = std::function<absl::StatusOr<KeyUpdate>(const std::optional<KeyValue>&)>;
  using AnswerCallback = std::function<void(const Transaction&, Duration latency)>;

  // `seed` drives the jitter, and should differ between clients.
  StoreClient(KeyValueStore& store, TimerQueue& timers, uint64_t seed);
  StoreClient(const StoreClient&) = delete;
  StoreClient& operator=(const StoreClient&) = delete;

  // Any number of copies may reach the store, even after `done`, so a write needs a compare that it
  // makes false for good. A failed compare may therefore mean that another copy applied.
  //
  // A transaction without a generation is bound to the present one, so that a chain of steps cannot
  // cross a restore, and fails with IsGenerationChange if it outlives it. The exceptions are reads
  // under kNoTimeout and reads while the store is detached, which run in any generation.
  [[nodiscard]] RequestHandle Commit(Transaction transaction, Duration timeout,
                                     ResultCallback<TransactionResult> done);

  // Reads every key with the prefix, in pages that are not one snapshot. `timeout` is per page.
  [[nodiscard]] RequestHandle ReadPrefix(const std::string& prefix, Duration timeout,
                                         ResultCallback<std::vector<KeyValue>> done);
  // The same, with Transaction::RequireLog.
  [[nodiscard]] RequestHandle ReadPrefixThroughLog(const std::string& prefix, Duration timeout,
                                                   ResultCallback<std::vector<KeyValue>> done);

  // Compare-and-swap loop on one key; `done` receives the resulting entry or the updater's error.
  // `update` runs once per entry found, and may find its own earlier write, so it must be
  // idempotent. FailedPrecondition if a guard is false. `timeout` is per transaction.
  [[nodiscard]] RequestHandle UpdateKey(std::string key, std::vector<Compare> guards,
                                        Updater update, Duration timeout,
                                        ResultCallback<std::optional<KeyValue>> done);

  // Runs `callback` from the timer queue after `delay`, unless the handle is dropped.
  [[nodiscard]] RequestHandle Schedule(Duration delay, std::function<void()> callback);

  // Runs `on_answer` before the callback of each transaction that the store answers, with the time
  // since that copy was sent. It may drop its handle, and must start no transaction.
  [[nodiscard]] RequestHandle WatchAnswers(AnswerCallback on_answer);

  // False while a request has gone unanswered for a while, or the store refuses writes. A probe
  // then runs until that ends. Also false while the store is detached.
  bool IsAvailable() const {
    return is_available_ && refusal_.ok() && store_.GetAttachment().is_attached;
  }
  // Unavailable, with the cause, while the store refuses writes.
  const absl::Status& GetRefusal() const { return refusal_; }
  // The store's own error for that.
  const absl::Status& GetRefusalCause() const { return refusal_cause_; }

  GenerationId GetGenerationId() const { return store_.GetAttachment().generation.id; }

  // Limits ReadPrefix, which may then fail with Unavailable. Null, the default, has no limit.
  void SetListingBudget(ListingBudget* budget) { listing_budget_ = budget; }
  ListingBudget* GetListingBudget() const { return listing_budget_; }

  KeyValueStore& GetStore() { return store_; }
  TimerQueue& GetTimers() { return timers_; }
  Random& GetRandom() { return random_; }

 private:
  class Call;

  Duration GetLatencyBound() const;
  Duration DrawRetryDelay(const Transaction& transaction, Duration age);
  bool AdmitCopy(TimePoint last_send_time, TimePoint interval_end);
  void RecordAnswer(const Transaction& transaction, TimePoint send_time);
  void RecordSilence(TimePoint since);
  void RecordRefusal(const absl::Status& error);

  KeyValueStore& store_;
  TimerQueue& timers_;
  ListingBudget* listing_budget_ = nullptr;
  Random random_;
  AdmissionQueue admission_;
  Duration smoothed_latency_{0};
  Duration latency_deviation_{0};
  TimePoint last_answer_time_;
  TimePoint latest_answered_send_time_;
  TimePoint next_shared_copy_time_;
  bool is_available_ = true;
  RequestHandle probe_;
  absl::Status refusal_;
  absl::Status refusal_cause_;
  RequestHandle write_probe_;
  std::vector<std::weak_ptr<AnswerCallback>> answer_watchers_;
};

}  // namespace cutover

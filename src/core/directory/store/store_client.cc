#include "directory/store/store_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <memory>
#include <utility>

#include "directory/records/schema.h"
#include "directory/recovery/generation.h"
#include "directory/store/listing_budget.h"

namespace cutover {
namespace {

// The least intervals between copies of a transaction; see journal/etcd-failover.md.
constexpr Duration kUrgentRetryInterval = 20ms;
constexpr Duration kRetryInterval = 250ms;
constexpr Duration kMaxRetryInterval = 1s;
// A failure is known at once, so its first few retries, each to another member, need not wait.
constexpr uint32_t kFastRetryCount = 2;
constexpr Duration kFastRetryDelay = 1ms;
// Longer than a leader election, so that one does not hold back any cut.
constexpr Duration kUnavailableAfter = 1s;
constexpr Duration kProbeDelay = 2s;
// etcd 3.4 walks the rest of the range for each page, so small pages cost quadratic time.
constexpr int64_t kPageKeyCount = 100000;

// Its caller expects the results of `on_success`. Only a damaged directory fails the
// compare that an AttachedStore adds to a write.
bool IsUnconditional(const Transaction& transaction) {
  return std::ranges::all_of(transaction.compares, [](const Compare& compare) {
    return compare.kind == Compare::Kind::kAlwaysTrue;
  });
}

}  // namespace

// One transaction and its outstanding copies.
class StoreClient::Call {
 public:
  Call(StoreClient& client, Transaction transaction, Duration timeout,
       ResultCallback<TransactionResult> done)
      : client_(client),
        transaction_(std::move(transaction)),
        done_(std::move(done)),
        timeout_(timeout),
        deadline_(timeout == kNoTimeout ? kNever : client.timers_.Now() + timeout),
        timer_(client.timers_, [this] { OnTimer(); }),
        ticket_(client.admission_, transaction_.priority,
                [this](bool is_followed) { Start(is_followed); }) {}

  void Enqueue() {
    timer_.StartNoLaterThan(deadline_);
    ticket_.Enqueue(transaction_.max_hold);
  }

  void Start(bool is_followed) {
    start_time_ = client_.timers_.Now();
    timer_.StartAt(std::min(deadline_, start_time_ + DrawDelay()));
    transaction_.is_followed = is_followed;
    SendCopy();
    transaction_.is_followed = false;
  }

  // The call that found the store silent still waits, and usually shows its return. A fleet's
  // probes would otherwise double the load of a store that is merely slow.
  void StartAsProbe() {
    start_time_ = client_.timers_.Now();
    timer_.StartAfter(kProbeDelay);
  }

 private:
  struct Copy {
    RequestHandle request;
    TimePoint send_time;
  };

  void SendCopy() {
    const TimePoint now = client_.timers_.Now();
    const uint32_t index = copy_count_++;
    last_send_time_ = now;
    transaction_.is_retry = index > 0;
    transaction_.outstanding_since =
        copies_.empty() ? std::nullopt : std::optional(copies_.rbegin()->second.send_time);
    copies_[index] = {
        client_.store_.Commit(transaction_,
                              [this, index, now](absl::StatusOr<TransactionResult> result) {
                                OnResult(index, now, std::move(result));
                              }),
        now};
  }

  Duration DrawDelay() const {
    return client_.DrawRetryDelay(transaction_, client_.timers_.Now() - start_time_);
  }

  void Retry() {
    const TimePoint next_time = client_.timers_.Now() + DrawDelay();
    timer_.StartAt(std::min(deadline_, next_time));
    // A range's longer interval must not hold back the other calls' copies after an outage.
    const TimePoint now = client_.timers_.Now();
    const TimePoint shared_time =
        transaction_.ReadsRange() ? now + client_.DrawRetryDelay({}, now - start_time_) : next_time;
    if (std::exchange(is_fast_retry_due_, false) || transaction_.IsUrgent() ||
        client_.AdmitCopy(last_send_time_, shared_time))
      SendCopy();
  }

  void OnTimer() {
    if (this == client_.probe_.get()) {
      if (client_.is_available_) return Finish(TransactionResult());
    } else if (copy_count_ > 0) {
      client_.RecordSilence(start_time_);
    }
    if (client_.timers_.Now() < deadline_) return Retry();
    if (!client_.refusal_.ok()) return Finish(client_.refusal_);
    Finish(absl::UnavailableError(
        fmt::format("the directory (etcd) did not answer within {:g} s{}{}", ToSeconds(timeout_),
                    last_error_.empty() ? "" : ": ", last_error_)));
  }

  void OnResult(uint32_t index, TimePoint send_time, absl::StatusOr<TransactionResult> result) {
    const TimePoint now = client_.timers_.Now();
    if (result.ok() && !result->succeeded && IsUnconditional(transaction_)) {
      result = absl::UnavailableError(
          fmt::format("the directory is damaged: key '{}' does not match '{}'", kGenerationIdKey,
                      kGenerationKey));
    }
    if (result.ok()) client_.RecordAnswer(transaction_, send_time);
    // A range's latency follows its size, and the probe has no ticket.
    if (result.ok() && !transaction_.ReadsRange() && this != client_.probe_.get()) {
      ticket_.RecordAnswer();
    }
    if (result.ok() || absl::IsInvalidArgument(result.status()) ||
        IsGenerationChange(result.status())) {
      return Finish(std::move(result));
    }
    if (absl::IsFailedPrecondition(result.status())) client_.RecordRefusal(result.status());
    last_error_ = std::string(result.status().message());
    if (copy_count_ <= kFastRetryCount && client_.IsAvailable()) {
      is_fast_retry_due_ = now - send_time < kUrgentRetryInterval;
      timer_.StartNoLaterThan(now + kFastRetryDelay);
    }
    copies_.erase(index);
  }

  void Finish(absl::StatusOr<TransactionResult> result) {
    timer_.Stop();
    copies_.clear();
    ticket_.Release();
    std::exchange(done_, nullptr)(std::move(result));
  }

  StoreClient& client_;
  Transaction transaction_;
  ResultCallback<TransactionResult> done_;
  Duration timeout_;
  TimePoint deadline_;
  TimePoint start_time_;
  TimePoint last_send_time_;
  Timer timer_;
  AdmissionQueue::Ticket ticket_;
  // Bounded, since the store ends each copy within a few seconds.
  std::map<uint32_t, Copy> copies_;
  uint32_t copy_count_ = 0;
  bool is_fast_retry_due_ = false;
  std::string last_error_;
};

namespace {

class PrefixRead {
 public:
  PrefixRead(StoreClient& client, const std::string& prefix, Duration timeout,
             ResultCallback<std::vector<KeyValue>> done, bool is_logged)
      : client_(client),
        range_end_(GetPrefixEnd(prefix)),
        timeout_(timeout),
        is_logged_(is_logged),
        done_(std::move(done)),
        reservation_(std::make_unique<ListingBudget::Reservation>(client.GetListingBudget())) {
    ReadPage(prefix);
  }

 private:
  void ReadPage(const std::string& first_key) {
    const absl::StatusOr<int64_t> key_count =
        reservation_->ReservePage(std::ssize(entries_), kPageKeyCount);
    if (!key_count.ok()) return Finish(key_count.status());
    Transaction transaction{
        .on_success = {StoreOperation::GetRange(first_key, range_end_, *key_count)},
        .generation = generation_};
    if (is_logged_) transaction.RequireLog();
    const Generation known = client_.GetStore().GetAttachment().generation;
    step_ = client_.Commit(std::move(transaction), timeout_,
                           [this, first_key, known](absl::StatusOr<TransactionResult> result) {
                             if (!result.ok()) return Finish(result.status());
                             // A page from before the opening may lack claims, which would read as
                             // losses.
                             if (result->generation.id == known.id &&
                                 result->generation.revision < known.revision &&
                                 !std::exchange(is_logged_, true)) {
                               return ReadPage(first_key);
                             }
                             generation_ = result->generation.id;
                             StoreOperationResult& page = result->results.front();
                             std::ranges::move(page.entries, std::back_inserter(entries_));
                             if (page.has_more && !entries_.empty())
                               return ReadPage(entries_.back().key + '\0');
                             reservation_->Resize(std::ssize(entries_));
                             Finish(std::move(entries_));
                           });
  }

  // `done_` decodes the entries, and may destroy this object.
  void Finish(absl::StatusOr<std::vector<KeyValue>> result) {
    const std::unique_ptr<ListingBudget::Reservation> reservation = std::move(reservation_);
    std::exchange(done_, nullptr)(std::move(result));
  }

  StoreClient& client_;
  std::string range_end_;
  Duration timeout_;
  bool is_logged_;
  GenerationId generation_ = 0;
  ResultCallback<std::vector<KeyValue>> done_;
  std::unique_ptr<ListingBudget::Reservation> reservation_;
  std::vector<KeyValue> entries_;
  RequestHandle step_;
};

class KeyUpdateLoop {
 public:
  KeyUpdateLoop(StoreClient& client, std::string key, std::vector<Compare> guards,
                StoreClient::Updater update, Duration timeout,
                ResultCallback<std::optional<KeyValue>> done)
      : client_(client),
        key_(std::move(key)),
        guards_(std::move(guards)),
        update_(std::move(update)),
        timeout_(timeout),
        done_(std::move(done)) {
    // The compare sends the read through the consensus log, since the updater decides from it.
    const StoreOperation get = StoreOperation::Get(key_);
    step_ = client_.Commit(
        {.compares = {Compare::RevisionEquals(key_, 0)}, .on_success = {get}, .on_failure = {get}},
        timeout_, [this](const absl::StatusOr<TransactionResult>& result) {
          result.ok() ? Update(result->GetEntry(0)) : Finish(result.status());
        });
  }

 private:
  void Update(const std::optional<KeyValue>& entry) {
    using Action = StoreClient::KeyUpdate::Action;
    const absl::StatusOr<StoreClient::KeyUpdate> update = update_(entry);
    if (!update.ok()) return Finish(update.status());
    if (update->action == Action::kKeep) return Finish(entry);
    if (update->action == Action::kDelete && !entry) return Finish(entry);
    Transaction transaction{
        .compares = guards_,
        .on_success = {update->action == Action::kPut ? StoreOperation::Put(key_, update->value)
                                                      : StoreOperation::Delete(key_),
                       StoreOperation::Get(key_)},
        .on_failure = {StoreOperation::Get(key_)}};
    transaction.compares.push_back(Compare::RevisionEquals(key_, entry ? entry->revision : 0));
    step_ = client_.Commit(
        std::move(transaction), timeout_,
        [this, entry](const absl::StatusOr<TransactionResult>& result) {
          if (!result.ok()) return Finish(result.status());
          if (result->succeeded) return Finish(result->GetEntry(1));
          if (result->GetEntry(0) != entry) return Update(result->GetEntry(0));
          Finish(absl::FailedPreconditionError(fmt::format(
              "cannot write '{}': a guard is false, so this host may be fenced", key_)));
        });
  }

  void Finish(absl::StatusOr<std::optional<KeyValue>> result) {
    std::exchange(done_, nullptr)(std::move(result));
  }

  StoreClient& client_;
  std::string key_;
  std::vector<Compare> guards_;
  StoreClient::Updater update_;
  Duration timeout_;
  ResultCallback<std::optional<KeyValue>> done_;
  RequestHandle step_;
};

}  // namespace

StoreClient::StoreClient(KeyValueStore& store, TimerQueue& timers, uint64_t seed)
    : store_(store), timers_(timers), random_(seed), admission_(timers, random_) {}

RequestHandle StoreClient::Commit(Transaction transaction, Duration timeout,
                                  ResultCallback<TransactionResult> done) {
  const Attachment attachment = store_.GetAttachment();
  if (transaction.generation == 0 &&
      (transaction.HasWrite() || (timeout != kNoTimeout && attachment.is_attached))) {
    transaction.generation = attachment.generation.id;
  }
  const auto call = std::make_shared<Call>(*this, std::move(transaction), timeout, std::move(done));
  call->Enqueue();
  return call;
}

RequestHandle StoreClient::ReadPrefix(const std::string& prefix, Duration timeout,
                                      ResultCallback<std::vector<KeyValue>> done) {
  return std::make_shared<PrefixRead>(*this, prefix, timeout, std::move(done), /*is_logged=*/false);
}

RequestHandle StoreClient::ReadPrefixThroughLog(const std::string& prefix, Duration timeout,
                                                ResultCallback<std::vector<KeyValue>> done) {
  return std::make_shared<PrefixRead>(*this, prefix, timeout, std::move(done), /*is_logged=*/true);
}

RequestHandle StoreClient::UpdateKey(std::string key, std::vector<Compare> guards, Updater update,
                                     Duration timeout,
                                     ResultCallback<std::optional<KeyValue>> done) {
  return std::make_shared<KeyUpdateLoop>(*this, std::move(key), std::move(guards),
                                         std::move(update), timeout, std::move(done));
}

RequestHandle StoreClient::Schedule(Duration delay, std::function<void()> callback) {
  auto timer = std::make_shared<Timer>(timers_, std::move(callback));
  timer->StartAfter(delay);
  return timer;
}

RequestHandle StoreClient::WatchAnswers(AnswerCallback on_answer) {
  std::erase_if(answer_watchers_, [](const auto& watcher) { return watcher.expired(); });
  const auto watcher = std::make_shared<AnswerCallback>(std::move(on_answer));
  answer_watchers_.push_back(watcher);
  return watcher;
}

Duration StoreClient::GetLatencyBound() const {
  return smoothed_latency_ + std::max(smoothed_latency_, 4 * latency_deviation_);
}

// A quarter of the call's age, so an outage is prolonged by at most that share. The latency term
// keeps a store that is merely slow from receiving every transaction twice.
Duration StoreClient::DrawRetryDelay(const Transaction& transaction, Duration age) {
  const Duration least = transaction.IsUrgent()     ? kUrgentRetryInterval
                         : transaction.ReadsRange() ? kMaxRetryInterval
                                                    : kRetryInterval;
  const Duration interval =
      std::min(kMaxRetryInterval, std::max({least, age / 4, GetLatencyBound()}));
  return interval * 3 / 4 + Duration(random_.DrawBelow(interval.count() / 2));
}

// A call that a later request has overtaken was probably lost. Any other may be waiting in a queue,
// which copies would only lengthen, so all such calls together send one copy per interval.
bool StoreClient::AdmitCopy(TimePoint last_send_time, TimePoint interval_end) {
  if (last_send_time < latest_answered_send_time_) return true;
  if (timers_.Now() < next_shared_copy_time_) return false;
  next_shared_copy_time_ = interval_end;
  return true;
}

void StoreClient::RecordAnswer(const Transaction& transaction, TimePoint send_time) {
  const Duration latency = timers_.Now() - send_time;
  for (const std::weak_ptr<AnswerCallback>& watcher : answer_watchers_) {
    if (const std::shared_ptr<AnswerCallback> on_answer = watcher.lock())
      (*on_answer)(transaction, latency);
  }
  latest_answered_send_time_ = std::max(latest_answered_send_time_, send_time);
  // The cap keeps one copy that waited out an election from slowing the next failover.
  const Duration sample = std::min(latency, 2 * smoothed_latency_ + kUrgentRetryInterval);
  latency_deviation_ += (std::chrono::abs(sample - smoothed_latency_) - latency_deviation_) / 4;
  smoothed_latency_ += (sample - smoothed_latency_) / 8;
  last_answer_time_ = timers_.Now();
  is_available_ = true;
}

void StoreClient::RecordRefusal(const absl::Status& error) {
  if (!refusal_.ok()) return;
  refusal_cause_ = error;
  refusal_ =
      absl::UnavailableError("the directory refuses writes: " + std::string(error.message()));
  // The key never exists. etcd checks quota and permissions for the branch that does not run too.
  const std::string key(kKeyPrefix);
  write_probe_ = Commit(
      {.compares = {Compare::ValueEquals(key, "")}, .on_success = {StoreOperation::Put(key, "")}},
      kNoTimeout, [this](const absl::StatusOr<TransactionResult>&) {
        refusal_ = refusal_cause_ = absl::OkStatus();
      });
}

void StoreClient::RecordSilence(TimePoint since) {
  if (!is_available_ || timers_.Now() - std::max(since, last_answer_time_) < kUnavailableAfter) {
    return;
  }
  is_available_ = false;
  const auto probe = std::make_shared<Call>(
      *this, Transaction{.on_success = {StoreOperation::Get(std::string(kKeyPrefix))}}, kNoTimeout,
      [](const absl::StatusOr<TransactionResult>&) {});
  probe_ = probe;
  probe->StartAsProbe();
}

}  // namespace cutover

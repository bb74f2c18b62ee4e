#include "etcd/transaction_queue.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "etcd/transaction_batch.h"

namespace cutover {
namespace {

constexpr Duration kMaxHoldTime = 10ms;

bool IsPaced(const PendingTransaction& pending) {
  return pending.transaction.is_retry && !pending.transaction.IsUrgent();
}

// Fails the transactions that `should_refuse` selects, and removes them from `queue`.
template <typename Predicate>
void RefuseIf(std::deque<PendingTransaction>& queue, const Predicate& should_refuse) {
  for (const PendingTransaction& pending : queue) {
    if (should_refuse(pending)) pending.done(absl::UnavailableError("no etcd member is answering"));
  }
  std::erase_if(queue, should_refuse);
}

}  // namespace

TransactionQueue::TransactionQueue(MemberSet& members, TimerQueue& timers,
                                   RequestCounters& counters, Options options)
    : members_(members),
      timers_(timers),
      counters_(counters),
      options_(options),
      flush_timer_(timers, [this] { Flush(); }) {}

// Even an urgent transaction goes through the timer, to share a request with those posted with it.
void TransactionQueue::Push(PendingTransaction pending) {
  const Transaction& transaction = pending.transaction;
  flush_timer_.StartNoLaterThan(transaction.IsUrgent()    ? timers_.Now()
                                : transaction.is_followed ? timers_.Now() + kMaxHoldTime
                                                          : hold_deadline_);
  queue_.push_back(std::move(pending));
}

void TransactionQueue::Flush() {
  std::erase_if(queue_, [](const PendingTransaction& pending) { return pending.handle.expired(); });
  RefuseIf(queue_, [this](const PendingTransaction& pending) {
    const std::optional<TimePoint>& send_time = pending.transaction.outstanding_since;
    return IsPaced(pending) && send_time.has_value() && !members_.MayHaveLostCall(*send_time);
  });
  if (std::ranges::any_of(queue_, IsPaced) && !members_.AdmitRetry()) RefuseIf(queue_, IsPaced);
  std::ranges::stable_partition(
      queue_, [](const PendingTransaction& pending) { return pending.transaction.IsUrgent(); });
  while (!queue_.empty()) SendBatch();
}

void TransactionQueue::SendBatch() {
  const auto batch = std::make_shared<TransactionBatch>(options_.is_plain_read);
  std::vector<KeyValueStore::CommitCallback> callbacks;
  std::vector<PendingTransaction> conflicting;
  while (!queue_.empty() && callbacks.size() < options_.max_batch_size &&
         conflicting.size() < options_.max_batch_size) {
    PendingTransaction& pending = queue_.front();
    const TransactionBatch::AddResult result = batch->Add(pending.transaction);
    if (result == TransactionBatch::AddResult::kFull) break;
    if (result == TransactionBatch::AddResult::kConflict) {
      conflicting.push_back(std::move(pending));
    } else {
      if (pending.transaction.is_retry && pending.transaction.IsUrgent())
        members_.LeaveSilentMember();
      callbacks.push_back(std::move(pending.done));
    }
    queue_.pop_front();
  }
  std::move(conflicting.rbegin(), conflicting.rend(), std::front_inserter(queue_));

  counters_.transaction_count += callbacks.size();
  ++counters_.request_count;
  hold_deadline_ = timers_.Now() + kMaxHoldTime;
  auto finish = [this, batch, callbacks = std::move(callbacks),
                 number = ++sent_batch_count_](absl::StatusOr<etcdserverpb::TxnResponse> response) {
    absl::StatusOr<std::vector<TransactionResult>> results =
        response.ok() ? batch->Decode(*std::move(response)) : response.status();
    if (!results.ok()) ++counters_.failed_request_count;
    for (size_t index = 0; index < callbacks.size(); ++index) {
      results.ok() ? callbacks[index](std::move((*results)[index]))
                   : callbacks[index](results.status());
    }
    if (number != sent_batch_count_) return;
    hold_deadline_ = timers_.Now();
    if (!queue_.empty()) flush_timer_.StartAt(hold_deadline_);
  };
  members_.Call<etcdserverpb::TxnResponse>(members_.GetCurrentMember(), "/etcdserverpb.KV/Txn",
                                           batch->TakeRequest(), options_.request_timeout,
                                           std::move(finish));
}

}  // namespace cutover

#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "base/timer.h"
#include "directory/store/key_value_store.h"
#include "etcd/member_set.h"

namespace cutover {

struct PendingTransaction {
  Transaction transaction;
  // Expires when the caller drops its handle. An unsent transaction is then skipped.
  std::weak_ptr<void> handle;
  KeyValueStore::CommitCallback done;
};

// Thread-safe.
struct RequestCounters {
  std::atomic<uint64_t> transaction_count = 0;
  std::atomic<uint64_t> request_count = 0;
  std::atomic<uint64_t> failed_request_count = 0;
};

// Sends transactions of one kind in batches. An idle queue sends at once. While its last request is
// unanswered it holds new transactions for a short time, so batches grow with the load and a
// stalled request blocks nothing. It belongs to the loop's thread.
class TransactionQueue {
 public:
  struct Options {
    bool is_plain_read = false;
    size_t max_batch_size = 1;
    Duration request_timeout{};
  };

  TransactionQueue(MemberSet& members, TimerQueue& timers, RequestCounters& counters,
                   Options options);

  void Push(PendingTransaction pending);

 private:
  void SendBatch();
  void Flush();

  MemberSet& members_;
  TimerQueue& timers_;
  RequestCounters& counters_;
  Options options_;
  std::deque<PendingTransaction> queue_;
  Timer flush_timer_;
  TimePoint hold_deadline_;
  uint64_t sent_batch_count_ = 0;
};

}  // namespace cutover
